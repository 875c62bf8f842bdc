package certificates

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform"
)

const (
	// AuthorityName is the base name of the files of the CA.
	AuthorityName = "ca"

	authorityValidity = 10 * 365 * 24 * time.Hour
)

// GetFiles returns the paths in directory of the certificate called name, its key and the CA certificate.
func GetFiles(directory, name string) security.Files {
	return security.Files{
		Certificate: filepath.Join(directory, name+".crt"),
		Key:         filepath.Join(directory, name+".key"),
		CA:          filepath.Join(directory, AuthorityName+".crt"),
	}
}

// NewStandardRequests describes the certificates "node", "gateway", "admin" and "client". The first two are valid for
// loopback and for hosts. A gateway has the role client.
func NewStandardRequests(hosts []string, notAfter time.Time) []Request {
	hosts = slices.Concat([]string{"localhost", "127.0.0.1", "::1"}, hosts)
	return []Request{
		{Name: "node", Role: platform.RoleNode, Hosts: hosts, NotAfter: notAfter},
		{Name: "gateway", Role: platform.RoleClient, Hosts: hosts, NotAfter: notAfter},
		{Name: "admin", Role: platform.RoleAdmin, NotAfter: notAfter},
		{Name: "client", Role: platform.RoleClient, NotAfter: notAfter},
	}
}

// Generate writes a certificate and a key for each request to directory, replacing those with the same name. It signs
// with the CA in directory, which it creates if there is none and never replaces.
func Generate(directory string, requests ...Request) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := openAuthority(directory)
	if err != nil {
		return fmt.Errorf("open CA in %q: %w", directory, err)
	}
	requests = slices.Clone(requests)
	for index, request := range requests {
		requests[index].Hosts, err = inheritHosts(request.Hosts, GetFiles(directory, request.Name).Certificate)
		if err != nil {
			return err
		}
	}
	for _, request := range requests {
		keyPair, err := authority.Issue(request)
		if err != nil {
			return err
		}
		if err := keyPair.write(GetFiles(directory, request.Name)); err != nil {
			return err
		}
	}
	return nil
}

// inheritHosts returns the hosts of the certificate being renewed if hosts has only loopback names, so that a renewal
// without hosts does not break the clients of a gateway.
func inheritHosts(hosts []string, path string) ([]string, error) {
	isExplicit := func(host string) bool { return host != "localhost" && !net.ParseIP(host).IsLoopback() }
	if len(hosts) == 0 || slices.ContainsFunc(hosts, isExplicit) {
		return hosts, nil
	}
	text, err := security.ReadPEMFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return hosts, nil
	}
	chain, parseErr := security.ParseCertificates(text)
	if err := cmp.Or(err, parseErr); err != nil {
		return nil, fmt.Errorf("read the hosts of %q, which --hosts would replace: %w", path, err)
	}
	inherited := chain[0].DNSNames
	for _, address := range chain[0].IPAddresses {
		inherited = append(inherited, address.String())
	}
	if len(inherited) == 0 { // The previous certificate was not that of a server.
		return hosts, nil
	}
	return inherited, nil
}

func openAuthority(directory string) (*Authority, error) {
	files := GetFiles(directory, AuthorityName)
	certificate, certificateErr := security.ReadPEMFile(files.Certificate)
	key, keyErr := security.ReadPEMFile(files.Key)
	if errors.Is(certificateErr, fs.ErrNotExist) && errors.Is(keyErr, fs.ErrNotExist) {
		authority, err := NewAuthority(time.Now().Add(authorityValidity))
		if err != nil {
			return nil, err
		}
		return authority, authority.write(files)
	}
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, err
	}
	return parseAuthority(KeyPair{Certificate: []byte(certificate), Key: []byte(key)})
}

func (k KeyPair) write(files security.Files) error {
	// renameio.WriteFile would keep the mode of an existing key that others can read.
	pending, err := renameio.NewPendingFile(files.Key, renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }()
	if _, err := pending.Write(k.Key); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return renameio.WriteFile(files.Certificate, k.Certificate, 0o644)
}
