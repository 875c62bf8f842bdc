package security_test

import (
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
