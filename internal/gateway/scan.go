package gateway

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	defaultScanCount = 100
	// maxPatternBytes allows every byte of a name to be escaped, and bounds the cost of one match.
	maxPatternBytes = 2 * register.MaxNameBytes
)

type scanOptions struct {
	cursor          uint64
	pattern         string
	count           int
	includesStrings bool // Every value has the Redis type string.
}

func (c *connection) handleScan(arguments []string) ([]byte, error) {
	options, err := parseScanOptions(arguments)
	if err != nil {
		return nil, err
	}
	var page coordinator.ScanPage
	if options.includesStrings {
		ctx, cancel := context.WithTimeout(context.Background(), c.server.config.Timeout)
		defer cancel()
		page, err = c.server.config.Backend.ScanPage(ctx, coordinator.ScanRequest{
			Cursor: options.cursor, Prefix: getLiteralPrefix(options.pattern), OmitValues: true, MinEntryCount: options.count,
		})
		if err != nil {
			return nil, err
		}
	}
	var names []string
	for _, entry := range page.Entries {
		if matchGlob(options.pattern, entry.Name) {
			names = append(names, entry.Name)
		}
	}
	reply := resp.AppendBulk(resp.AppendArrayHeader(nil, 2), strconv.FormatUint(page.NextCursor, 10))
	return resp.AppendBulkArray(reply, names...), nil
}

func parseScanOptions(arguments []string) (options scanOptions, err error) {
	options = scanOptions{pattern: "*", count: defaultScanCount, includesStrings: true}
	if options.cursor, err = strconv.ParseUint(arguments[0], 10, 64); err != nil {
		return options, fmt.Errorf("invalid cursor %.64q, expected 0 or the cursor of the previous reply", arguments[0])
	}
	for remaining := arguments[1:]; len(remaining) > 0; remaining = remaining[2:] {
		switch option, hasValue := strings.ToUpper(remaining[0]), len(remaining) > 1; {
		case option == "MATCH" && hasValue:
			if options.pattern = remaining[1]; len(options.pattern) > maxPatternBytes {
				return options, fmt.Errorf("MATCH pattern has %d bytes, the limit is %d", len(options.pattern), maxPatternBytes)
			}
		case option == "COUNT" && hasValue:
			if options.count, err = strconv.Atoi(remaining[1]); err != nil || options.count < 1 {
				return options, fmt.Errorf("invalid COUNT %.64q, expected a positive integer", remaining[1])
			}
			options.count = min(options.count, register.MaxNamesPerRequest)
		case option == "TYPE" && hasValue:
			options.includesStrings = strings.EqualFold(remaining[1], "string")
		default:
			return options, fmt.Errorf("syntax error at %.64q, expected SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]",
				remaining[0])
		}
	}
	return options, nil
}
