package security_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// issueNodeCertificate returns a certificate that is valid for a year, and a new CA that is valid for caValidity.
func issueNodeCertificate(t *testing.T, caValidity time.Duration) (certificates.KeyPair, []byte) {
	authority, err := certificates.NewAuthority(time.Now().Add(caValidity))
	testkit.RequireNoError(t, err)
	keyPair, err := authority.Issue(certificates.NewStandardRequests(nil, time.Now().AddDate(1, 0, 0))[0])
	testkit.RequireNoError(t, err)
	return keyPair, authority.Certificate
}

func writeFiles(t *testing.T, files security.Files, keyPair certificates.KeyPair, bundle ...[]byte) {
	testkit.RequireNoError(t, os.WriteFile(files.Certificate, keyPair.Certificate, 0o600))
	testkit.RequireNoError(t, os.WriteFile(files.Key, keyPair.Key, 0o600))
	testkit.RequireNoError(t, os.WriteFile(files.CA, slices.Concat(bundle...), 0o600))
}

func TestF119ServerKeepsTheCertificateThatItsBundleTrusts(t *testing.T) {
	files := certificates.GetFiles(t.TempDir(), "node")
	oldPair, oldCA := issueNodeCertificate(t, time.Hour)
	newPair, newCA := issueNodeCertificate(t, time.Hour)
	writeFiles(t, files, oldPair, oldCA)
	credentials, err := security.Load(files)
	testkit.RequireNoError(t, err)
	expectReloadError := func(expected string, keyPair certificates.KeyPair, bundle ...[]byte) {
		t.Helper()
		writeFiles(t, files, keyPair, bundle...)
		if actual := credentials.Status().ReloadError; !strings.Contains(fmt.Sprint(actual), expected) {
			t.Errorf("ReloadError = %v, expected %q", actual, expected)
		}
	}
	expectReloadError("no CA of the bundle", newPair, oldCA)
	expectReloadError("no CA of the bundle", oldPair, newCA)
	brokenChain := certificates.KeyPair{Certificate: slices.Concat(newPair.Certificate, oldCA), Key: newPair.Key}
	expectReloadError("no CA of the bundle", brokenChain, oldCA)
	expectReloadError("<nil>", newPair, newCA, oldCA)
	expectReloadError("<nil>", newPair, newCA)
}

func TestF119ValidityEndsWithTheIssuer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := certificates.GetFiles(t.TempDir(), "node")
		oldPair, oldCA := issueNodeCertificate(t, time.Hour)
		newPair, newCA := issueNodeCertificate(t, 24*time.Hour)
		writeFiles(t, files, oldPair, newCA, oldCA)
		credentials, err := security.Load(files)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, credentials.CheckValidity())
		time.Sleep(2 * time.Hour)
		if err := credentials.CheckValidity(); !strings.Contains(fmt.Sprint(err), "CA in use expired") {
			t.Errorf("CheckValidity = %v, expected the expiry of the CA", err)
		}
		writeFiles(t, files, oldPair, newCA)
		if credentials.CheckValidity() == nil {
			t.Error("CheckValidity = nil after the removal of the expired CA, expected an error")
		}
		writeFiles(t, files, newPair, newCA, oldCA)
		testkit.RequireNoError(t, credentials.CheckValidity())
	})
}

// reissueCertificate returns the certificate of keyPair after edit, with the same key and signed by authority.
func reissueCertificate(t *testing.T, keyPair, authority certificates.KeyPair, edit func(*x509.Certificate)) []byte {
	subject, subjectErr := tls.X509KeyPair(keyPair.Certificate, keyPair.Key)
	issuer, issuerErr := tls.X509KeyPair(authority.Certificate, authority.Key)
	testkit.RequireNoError(t, errors.Join(subjectErr, issuerErr))
	edit(subject.Leaf)
	if subject.Leaf.IsCA {
		issuer.Leaf = subject.Leaf
	}
	encoded, err := x509.CreateCertificate(rand.Reader, subject.Leaf, issuer.Leaf, subject.Leaf.PublicKey,
		issuer.PrivateKey)
	testkit.RequireNoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

func renameSubject(certificate *x509.Certificate) {
	certificate.RawSubject, certificate.Subject.CommonName = nil, "renamed"
}

func issueWithAuthority(t *testing.T) (node, ca certificates.KeyPair) {
	authority, err := certificates.NewAuthority(time.Now().AddDate(0, 1, 0))
	testkit.RequireNoError(t, err)
	node, err = authority.Issue(certificates.NewStandardRequests(nil, time.Now().AddDate(1, 0, 0))[0])
	testkit.RequireNoError(t, err)
	return node, authority.KeyPair
}

func TestFilesThatAHandshakeWouldRefuseAreNotLoaded(t *testing.T) {
	node, ca := issueWithAuthority(t)
	limitUsage := func(usage x509.ExtKeyUsage) func(*x509.Certificate) {
		return func(certificate *x509.Certificate) { certificate.ExtKeyUsage = []x509.ExtKeyUsage{usage} }
	}
	keep := func(*x509.Certificate) {}
	for name, testCase := range map[string]struct {
		editCA, editNode func(*x509.Certificate)
		isValid          bool
	}{
		"renewed CA":          {func(c *x509.Certificate) { c.NotAfter = c.NotAfter.AddDate(1, 0, 0) }, keep, true},
		"renamed CA":          {renameSubject, keep, false},
		"future CA":           {func(c *x509.Certificate) { c.NotBefore = time.Now().AddDate(0, 0, 1) }, keep, false},
		"CA only for clients": {limitUsage(x509.ExtKeyUsageClientAuth), keep, false},
		"CA for other names":  {func(c *x509.Certificate) { c.PermittedURIDomains = []string{"other"} }, keep, false},
		"no client usage":     {keep, limitUsage(x509.ExtKeyUsageServerAuth), false},
	} {
		files := certificates.GetFiles(t.TempDir(), "node")
		writeFiles(t, files, node, ca.Certificate)
		running, err := security.Load(files)
		testkit.RequireNoError(t, err)
		reissued := certificates.KeyPair{Certificate: reissueCertificate(t, node, ca, testCase.editNode), Key: node.Key}
		writeFiles(t, files, reissued, reissueCertificate(t, ca, ca, testCase.editCA))
		if err := running.Status().ReloadError; (err == nil) != testCase.isValid {
			t.Errorf("%s: ReloadError = %v, expected a successful reload: %v", name, err, testCase.isValid)
		}
		testkit.RequireNoError(t, running.CheckValidity())
		restarted, err := security.Load(files)
		testkit.RequireNoError(t, err)
		restarted.ServerConfig(tls.RequireAndVerifyClientCert)
		if err := restarted.CheckValidity(); (err == nil) != testCase.isValid {
			t.Errorf("%s: CheckValidity after a restart = %v, expected success: %v", name, err, testCase.isValid)
		}
	}
}

func TestRenamedCADoesNotExtendTheExpiry(t *testing.T) {
	node, ca := issueWithAuthority(t)
	files := certificates.GetFiles(t.TempDir(), "node")
	writeFiles(t, files, node, ca.Certificate, reissueCertificate(t, ca, ca, func(certificate *x509.Certificate) {
		renameSubject(certificate)
		certificate.NotAfter = time.Now().AddDate(5, 0, 0)
	}))
	credentials, err := security.Load(files)
	testkit.RequireNoError(t, err)
	if actual := credentials.Status().CAExpiry; actual.After(time.Now().AddDate(0, 2, 0)) {
		t.Errorf("CAExpiry = %v, expected that of the issuer, in a month", actual)
	}
}
