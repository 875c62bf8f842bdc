package main

import (
	"crypto/tls"
	"time"

	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Addresses of the cluster that the dev command starts.
const (
	defaultNodeAddress    = "127.0.0.1:7400"
	defaultGatewayAddress = "127.0.0.1:7379"
	defaultSeeds          = defaultNodeAddress + ",127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404"
)

// tlsFlags is embedded by every command that opens or accepts connections.
type tlsFlags struct {
	TLSCert string `name:"tls-cert" placeholder:"PATH" help:"PEM certificate with a role. Reloaded when it changes."`
	TLSKey  string `name:"tls-key" placeholder:"PATH" help:"PEM private key of --tls-cert."`
	TLSCA   string `name:"tls-ca" placeholder:"PATH" help:"PEM bundle of trusted CA certificates."`
}

func (f tlsFlags) getFiles() security.Files {
	return security.Files{Certificate: f.TLSCert, Key: f.TLSKey, CA: f.TLSCA}
}

// loadCredentials returns nil, whose configurations are nil too, if no TLS flag is set.
func (f tlsFlags) loadCredentials() (*security.Credentials, error) {
	if f == (tlsFlags{}) {
		return nil, nil
	}
	credentials, err := security.Load(f.getFiles())
	if err != nil {
		return nil, newUsageError("--tls-cert, --tls-key, --tls-ca: %w", err)
	}
	if _, err := credentials.Role(); err != nil {
		return nil, newUsageError("--tls-cert=%q: %w", f.TLSCert, err)
	}
	return credentials, nil
}

// loadClientTLS returns the configuration for connections to nodes, or nil if no TLS flag is set.
func (f tlsFlags) loadClientTLS() (*tls.Config, error) {
	credentials, err := f.loadCredentials()
	return credentials.ClientConfig(), err
}

// clusterFlags is embedded by every command that contacts an existing cluster.
type clusterFlags struct {
	Seeds addressList `default:"${default_seeds}" placeholder:"ADDR,..." help:"Addresses of some nodes; one that answers is enough. The default is the dev cluster."`
	tlsFlags
}

// clientFlags is embedded by every command that runs operations on names.
type clientFlags struct {
	clusterFlags
	Timeout time.Duration `default:"2s" help:"Timeout of each operation."`
	Zone    string        `help:"Zone of this process. Reads take their values from a replica in it."`
}

// bulkFlags is embedded by the backup, restore and import commands.
type bulkFlags struct {
	clusterFlags
	Timeout time.Duration `default:"10s" help:"Timeout of each batch of names."`
	outputFlags
}

// nameArgument is embedded by the commands that operate on one name.
type nameArgument struct {
	Name rawArgument `arg:"" help:"Name of 1 to 1,024 bytes."`
}

// AfterApply is called by kong, so that an invalid name is reported even if no node answers.
func (a nameArgument) AfterApply() error { return register.ValidateNameLength(len(a.Name)) }
