package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// runWithClient connects to the cluster, calls operation and disconnects.
func (f clientFlags) runWithClient(ctx context.Context, operation func(client *quoreg.Client) error) error {
	if f.Timeout <= 0 {
		return newUsageError("--timeout=%v: expected a positive duration", f.Timeout)
	}
	tlsConfig, err := f.loadClientTLS()
	if err != nil {
		return err
	}
	dialCtx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	client, err := quoreg.Dial(dialCtx, quoreg.Config{Seeds: f.Seeds, TLS: tlsConfig, Timeout: f.Timeout, Zone: f.Zone})
	switch seeds := strings.Join(f.Seeds, ","); {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w\nno node at --seeds=%.200s answered within --timeout=%v; a gateway or --http address is not a seed",
			err, seeds, f.Timeout)
	case err != nil && seeds == defaultSeeds:
		return fmt.Errorf("%w\nstart a local cluster with \"quoreg dev\", or set --seeds", err)
	case err != nil:
		return err
	}
	defer client.Close()
	return operation(client)
}

// nameArgument is embedded by the commands that operate on one name.
type nameArgument struct {
	Name rawArgument `arg:"" help:"Name of 1 to 1,024 bytes."`
}

// AfterApply is called by kong, so that an invalid name is reported even if no node answers.
func (a nameArgument) AfterApply() error { return register.ValidateNameLength(len(a.Name)) }

// jsonEntry is the JSON form of a name and its value. Exactly one of Value and ValueBase64 is set.
type jsonEntry struct {
	jsonName
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

func newJSONEntry(name string, value []byte) jsonEntry {
	if utf8.Valid(value) {
		return jsonEntry{jsonName: newJSONName(name), Value: new(string(value))}
	}
	return jsonEntry{jsonName: newJSONName(name), ValueBase64: value}
}
