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
	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/security"
)

// redisFlags are the flags of import that apply only to a URL.
type redisFlags struct {
	Skip    []keyword `placeholder:"KIND" enum:"expiring,hash,list,set,zset,stream,module,binary-hash,oversized,all" help:"Leave out the keys of these kinds: ${enum}. Only expiring omits keys that could be copied as they are."`
	Convert []keyword `placeholder:"KIND" enum:"expiring,hash" help:"Convert the keys of these kinds: expiring (drops the expiry, which is otherwise kept) and hash (to a JSON object)."`

	AllowReplicaLag     bool `env:"-" help:"Read from a replica without checking at its primary that it is current and that no key is evicted."`
	AllowIncompleteInfo bool `env:"-" help:"Read from a server whose INFO would not reveal a restart, a flush or an eviction."`

	Connection redisConnectionFlags `embed:"" prefix:"source-"`
}

// redisConnectionFlags is embedded with the prefix "source-" or "target-". The parameter role of its methods is that
// prefix without the hyphen.
type redisConnectionFlags struct {
	Password   string `help:"Password of Redis. Use the variable to keep it out of the process list."`
	CA         string `name:"ca" placeholder:"PATH" help:"PEM CA bundle for rediss:// (default: the system's)."`
	Cert       string `placeholder:"PATH" and:"redis-pair" help:"PEM client certificate for rediss://."`
	Key        string `placeholder:"PATH" and:"redis-pair" help:"PEM private key of the client certificate for rediss://."`
	ServerName string `placeholder:"NAME" help:"Name that the certificate of every Redis node must have (default: the host that is dialed)."`
}

func (f redisFlags) openSource(
	ctx context.Context, sourceURL, prefix string, timeout time.Duration,
) (*redissource.Source, error) {
	options := redissource.Options{
		Prefix: prefix, AllowReplicaLag: f.AllowReplicaLag, AllowIncompleteInfo: f.AllowIncompleteInfo,
		SkipsExpiring: slices.Contains(f.Skip, keyword(redissource.KindExpiring)),
	}
	for _, kind := range f.Convert {
		if slices.Contains(f.Skip, kind) {
			return nil, newUsageError("both --skip and --convert name the kind %s", kind)
		}
		options.ConvertedKinds = append(options.ConvertedKinds, redissource.Kind(kind))
	}
	return f.Connection.openRedis(ctx, "source", sourceURL, timeout, options)
}

func (f redisConnectionFlags) openRedis(
	ctx context.Context, role, url string, timeout time.Duration, options redissource.Options,
) (*redissource.Source, error) {
	connection, err := f.parseRedisURL(role, strings.TrimFunc(url, hostport.IsBlank))
	if err = cmp.Or(validateTimeout(timeout), err); err != nil {
		return nil, err
	}
	connection.DialTimeout, connection.ReadTimeout = timeout, timeout
	connection.DialerRetries, connection.MaxRetries = 1, 1
	source, err := redissource.Open(ctx, connection, options)
	// The password is sent as it is, because another server may have such a one.
	if redis.HasErrorPrefix(err, "WRONGPASS") && connection.Password != acl.TrimPassword(connection.Password) {
		err = fmt.Errorf("%w The password begins or ends with white space", err)
	}
	if err != nil {
		return nil, fmt.Errorf("connect to the %s at %s: %w", role, connection.Addr, err)
	}
	return source, nil
}

func (f redisConnectionFlags) parseRedisURL(role, url string) (*redis.Options, error) {
	connection, err := redis.ParseURL(url)
	if err != nil { // Its text can include the password.
		return nil, newUsageError("invalid URL: expected redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE] or the same "+
			"with rediss://; give a password with punctuation in QUOREG_%s_PASSWORD", strings.ToUpper(role))
	}
	connection.Password = cmp.Or(connection.Password, f.Password)
	if connection.TLSConfig != nil {
		connection.TLSConfig, err = f.loadRedisTLS(role)
	} else if f.CA != "" || f.Cert != "" || f.ServerName != "" {
		err = newUsageError("--%[1]s-ca, --%[1]s-cert and --%[1]s-server-name need a rediss:// URL", role)
	}
	return connection, err
}

// loadRedisTLS verifies each node of a cluster against ServerName, or without it against the host that is dialed.
func (f redisConnectionFlags) loadRedisTLS(role string) (*tls.Config, error) {
	config := &tls.Config{ServerName: strings.TrimSpace(f.ServerName)}
	if f.CA != "" {
		bundle, err := security.ReadPEMFile(f.CA)
		if err != nil {
			return nil, newUsageError("--%s-ca: %w", role, err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(bundle)) {
			return nil, newUsageError("--%s-ca=%q holds no PEM certificate", role, f.CA)
		}
	}
	if f.Cert != "" {
		pair, err := tls.LoadX509KeyPair(f.Cert, f.Key)
		if err != nil {
			return nil, newUsageError("--%s-cert, --%s-key: %w", role, role, err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}
