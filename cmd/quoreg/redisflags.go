package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/admin/redissource"
	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/security"
)

// redisFlags are the flags of import that apply only to a URL.
type redisFlags struct {
	Skip    []keyword `placeholder:"KIND" enum:"expiring,hash,list,set,zset,stream,module,binary-hash,oversized,all" help:"Leave out the keys of these kinds: ${enum}."`
	Convert []keyword `placeholder:"KIND" enum:"expiring,hash" help:"Convert the keys of these kinds: expiring (drops the expiry) and hash (to a JSON object)."`

	SourcePassword string `help:"Password of the source. Use the variable to keep it out of the process list."`
	SourceCA       string `name:"source-ca" placeholder:"PATH" help:"PEM CA bundle for rediss:// (default: the system's)."`
	SourceCert     string `placeholder:"PATH" and:"source-pair" help:"PEM client certificate for rediss://."`
	SourceKey      string `placeholder:"PATH" and:"source-pair" help:"PEM private key of --source-cert."`
}

func (f redisFlags) openRedis(
	ctx context.Context, sourceURL, prefix string, timeout time.Duration,
) (*redissource.Source, error) {
	connection, err := f.parseRedisURL(strings.TrimFunc(sourceURL, hostport.IsBlank))
	if err = cmp.Or(validateTimeout(timeout), err); err != nil {
		return nil, err
	}
	connection.DialTimeout, connection.ReadTimeout = timeout, timeout
	connection.DialerRetries, connection.MaxRetries = 1, 1
	options := redissource.Options{Prefix: prefix}
	for _, kind := range f.Convert {
		if slices.Contains(f.Skip, kind) {
			return nil, newUsageError("both --skip and --convert name the kind %s", kind)
		}
		options.ConvertedKinds = append(options.ConvertedKinds, redissource.Kind(kind))
	}
	source, err := redissource.Open(ctx, connection, options)
	if err != nil {
		return nil, fmt.Errorf("connect to the source at %s: %w", connection.Addr, err)
	}
	return source, nil
}

func (f redisFlags) parseRedisURL(sourceURL string) (*redis.Options, error) {
	connection, err := redis.ParseURL(sourceURL)
	if err != nil { // Its text can include the password.
		return nil, newUsageError("invalid URL: expected redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE] or the same " +
			"with rediss://; give a password with punctuation in QUOREG_SOURCE_PASSWORD")
	}
	connection.Password = cmp.Or(connection.Password, f.SourcePassword)
	if connection.TLSConfig != nil {
		connection.TLSConfig, err = f.loadSourceTLS()
	} else if f.SourceCA != "" || f.SourceCert != "" {
		err = newUsageError("--source-ca and --source-cert need a rediss:// URL")
	}
	return connection, err
}

// loadSourceTLS sets no server name, so that each node of a cluster is verified against the host that is dialed.
func (f redisFlags) loadSourceTLS() (*tls.Config, error) {
	config := &tls.Config{}
	if f.SourceCA != "" {
		bundle, err := security.ReadPEMFile(f.SourceCA)
		if err != nil {
			return nil, newUsageError("--source-ca: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(bundle)) {
			return nil, newUsageError("--source-ca=%q holds no PEM certificate", f.SourceCA)
		}
	}
	if f.SourceCert != "" {
		pair, err := tls.LoadX509KeyPair(f.SourceCert, f.SourceKey)
		if err != nil {
			return nil, newUsageError("--source-cert, --source-key: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}
