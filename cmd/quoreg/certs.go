package main

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/hostport"
)

const maxCertificateDays = 3650

var certificateNamePattern = regexp.MustCompile(`^(node|gateway|admin|client)(-[a-z0-9_.-]{1,56})?$`)

type certsCommand struct {
	Names     []keyword `arg:"" optional:"" help:"Certificates to create or renew: node, gateway, admin or client, with an optional suffix as in node-7. The default is one of each."`
	OutputDir string    `default:"certs" placeholder:"DIR" help:"Directory of the files (default: ${default}). A CA that is already there is reused."`
	Hosts     []keyword `placeholder:"HOST" help:"DNS names and IP addresses of the servers, besides loopback. Redis clients verify those of a gateway."`
	ValidDays int       `default:"365" help:"Validity of the certificates. A new CA is valid for 10 years."`
	outputFlags
}

type issuedCertificate struct {
	Role        string    `json:"role"`
	Certificate string    `json:"certificate"`
	Key         string    `json:"key"`
	CA          string    `json:"ca"`
	Expiry      time.Time `json:"expiry"`
}

func (c *certsCommand) Run() error {
	requests, err := c.buildRequests()
	if err != nil {
		return err
	}
	if err := certificates.Generate(c.OutputDir, requests...); err != nil {
		return err
	}
	var issued []issuedCertificate
	for _, request := range requests {
		files := certificates.GetFiles(c.OutputDir, request.Name)
		issued = append(issued, issuedCertificate{request.Role.String(), files.Certificate, files.Key, files.CA, request.NotAfter})
	}
	return c.printResult(map[string][]issuedCertificate{"certificates": issued}, func(output io.Writer) {
		fmt.Fprintln(output, "ROLE\t--tls-cert\t--tls-key\t--tls-ca\tEXPIRY")
		for _, row := range issued {
			fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", row.Role, quoteIfNeeded(row.Certificate), quoteIfNeeded(row.Key),
				quoteIfNeeded(row.CA), row.Expiry.Format(time.DateOnly))
		}
	})
}

func (c *certsCommand) buildRequests() ([]certificates.Request, error) {
	if c.ValidDays < 1 || c.ValidDays > maxCertificateDays {
		return nil, newUsageError("--valid-days=%d: expected 1 to %d", c.ValidDays, maxCertificateDays)
	}
	var hosts []string
	for _, entry := range c.Hosts {
		host := string(entry)
		if host == "" || net.ParseIP(host) == nil && !hostport.IsHostName(strings.TrimPrefix(host, "*.")) {
			return nil, newUsageError("--hosts: %q is not an IP address or a DNS name without a port", host)
		}
		hosts = append(hosts, host)
	}
	standard := certificates.NewStandardRequests(hosts, time.Now().UTC().Truncate(time.Second).AddDate(0, 0, c.ValidDays))
	if len(c.Names) == 0 {
		return standard, nil
	}
	var requests []certificates.Request
	for _, name := range c.Names {
		match := certificateNamePattern.FindStringSubmatch(string(name))
		if match == nil {
			return nil, newUsageError("invalid certificate name %q: expected node, gateway, admin or client, with an optional suffix as in node-7", name)
		}
		request := standard[slices.IndexFunc(standard, func(r certificates.Request) bool { return r.Name == match[1] })]
		request.Name = string(name)
		requests = append(requests, request)
	}
	return requests, nil
}
