package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/hostport"
)

const (
	maxCertificateDays  = 3650
	userCertificateKind = "user"
)

var certificateNamePattern = regexp.MustCompile(`^([A-Za-z]+)(?:-([\w.@-]{1,56}))?$`)

type certsCommand struct {
	Names     []string  `arg:"" optional:"" help:"Certificates to create or renew: node, gateway, admin or client, with an optional suffix as in node-7. The default is one of each. user-NAME authenticates as that user at gateways."`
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

func (*certsCommand) Help() string {
	return "Repeat the command to renew the certificates. It keeps the CA and, without --hosts, the hosts of each " +
		"certificate. It lists the certificates that it has not renewed; pass those as arguments."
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
		role := request.Role.String()
		if request.Username != "" {
			role = userCertificateKind
		}
		issued = append(issued, issuedCertificate{role, files.Certificate, files.Key, files.CA, request.NotAfter})
	}
	if err := c.reportOmittedCertificates(requests); err != nil {
		return err
	}
	return c.printResult(map[string][]issuedCertificate{"certificates": issued}, func(output io.Writer) {
		fmt.Fprintln(output, "ROLE\t--tls-cert\t--tls-key\t--tls-ca\tEXPIRY")
		for _, row := range issued {
			fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n",
				row.Role, quoteIfNeeded(row.Certificate), quoteIfNeeded(row.Key),
				quoteIfNeeded(row.CA), row.Expiry.Format(time.DateOnly))
		}
	})
}

// reportOmittedCertificates names the certificates that a run without arguments has not renewed. Renewing them
// unasked would extend the access of former users, and give every server the same hosts.
func (c *certsCommand) reportOmittedCertificates(requests []certificates.Request) error {
	if len(c.Names) > 0 {
		return nil
	}
	entries, err := os.ReadDir(c.OutputDir)
	if err != nil {
		return err
	}
	var omittedNames []string
	for _, entry := range entries {
		name, isCertificate := strings.CutSuffix(entry.Name(), ".crt")
		request, err := buildNamedRequest(name, requests)
		if isCertificate && err == nil && strings.Contains(request.Name, "-") {
			omittedNames = append(omittedNames, request.Name)
		}
	}
	if len(omittedNames) > 0 {
		fmt.Fprintf(os.Stderr, "Not renewed: %s\nTo renew them, repeat the command with these names as arguments.\n",
			strings.Join(omittedNames, " "))
	}
	return nil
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
	expiry := time.Now().UTC().Truncate(time.Second).AddDate(0, 0, c.ValidDays)
	standard := certificates.NewStandardRequests(hosts, expiry)
	if len(c.Names) == 0 {
		return standard, nil
	}
	var requests []certificates.Request
	for _, name := range c.Names {
		request, err := buildNamedRequest(strings.TrimSpace(name), standard)
		if err != nil {
			return nil, err
		}
		requests = append(requests, request)
	}
	return requests, nil
}

// buildNamedRequest ignores the case of name, except in a username, which the users file matches exactly.
func buildNamedRequest(name string, standard []certificates.Request) (certificates.Request, error) {
	var kind, suffix string
	if match := certificateNamePattern.FindStringSubmatch(name); match != nil {
		kind, suffix = strings.ToLower(match[1]), match[2]
	}
	if kind == userCertificateKind && suffix != "" {
		return certificates.Request{Name: kind + "-" + suffix, Username: suffix, NotAfter: standard[0].NotAfter}, nil
	}
	for _, request := range standard {
		if request.Name == kind {
			request.Name = strings.ToLower(name)
			return request, nil
		}
	}
	return certificates.Request{}, newUsageError("invalid certificate name %q: expected node, gateway, admin or "+
		"client, with an optional suffix as in node-7, or user-NAME", name)
}
