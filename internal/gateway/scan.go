package gateway

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/glob"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	defaultScanCount = 100
	// A cursor is the high cursorBits of a name hash, because some clients hold it in a float64.
	cursorBits  = 53
	cursorShift = 64 - cursorBits
	// maxPatternBytes allows every byte of a name to be escaped, and bounds the cost of one match.
	maxPatternBytes = 2 * register.MaxNameBytes
	// A reply has at most maxScanHeaderBytes before its names, and maxNameFramingBytes around each.
	maxScanHeaderBytes  = 40
	maxNameFramingBytes = len("$1024\r\n\r\n")
)

var scanCommand = acl.MustFindCommand("scan")

type scanOptions struct {
	cursor          uint64
	pattern         string
	count           int
	includesStrings bool // includesStrings is false if TYPE excludes strings, and therefore every value.
}

func handleScan(caller *session, arguments []string) ([]byte, error) {
	options, err := parseScanOptions(arguments)
	if err != nil {
		return nil, err
	}
	var page coordinator.ScanPage
	if options.includesStrings {
		page, err = readScanPage(caller, coordinator.ScanRequest{
			Cursor: options.cursor << cursorShift, CursorZeroBits: cursorShift,
			Prefix: glob.GetLiteralPrefix(options.pattern), OmitValues: true, MinEntryCount: options.count,
		})
		if err != nil {
			return nil, err
		}
	}
	entries, err := selectScanEntries(caller, options.pattern, page.Entries)
	if err != nil {
		return nil, err
	}
	replyBytes := maxScanHeaderBytes
	for _, entry := range entries {
		replyBytes += maxNameFramingBytes + len(entry.Record.Name())
	}
	reply := resp.AppendArrayHeader(make([]byte, 0, replyBytes), 2)
	reply = resp.AppendBulk(reply, strconv.FormatUint(page.NextCursor>>cursorShift, 10))
	reply = resp.AppendArrayHeader(reply, len(entries))
	for _, entry := range entries {
		reply = resp.AppendBulk(reply, entry.Record.Name())
	}
	return reply, nil
}

// readScanPage reserves the memory of a page and reads it. A scan keeps that memory while it waits for a quorum, so
// half of it is only for scans whose groups have just answered.
func readScanPage(caller *session, request coordinator.ScanRequest) (coordinator.ScanPage, error) {
	if !caller.listing.tryReserve(caller.server.budgets.scans, scanListingBytes) {
		if err := reserveProbedScan(caller, request); err != nil {
			return coordinator.ScanPage{}, err
		}
		request.StaysInGroups = true
	}
	ctx, cancel := context.WithTimeout(context.Background(), caller.server.config.Timeout)
	defer cancel()
	return caller.server.config.Backend.ScanPage(ctx, request)
}

func reserveProbedScan(caller *session, request coordinator.ScanRequest) error {
	ctx, cancel := context.WithTimeout(context.Background(), caller.server.config.Timeout)
	defer cancel()
	request.IsProbe = true
	if _, err := caller.server.config.Backend.ScanPage(ctx, request); err != nil {
		return err
	}
	return caller.listing.reserve(ctx, caller.server.budgets.probedScans, scanListingBytes)
}

// selectScanEntries returns the entries that match pattern and that caller may list. Its timeout is separate from that
// of the page, which may have been used up.
func selectScanEntries(caller *session, pattern string, entries []transfer.Entry) ([]transfer.Entry, error) {
	selected, startTime, timeout := entries[:0], time.Now(), caller.server.config.Timeout/2
	for _, entry := range entries {
		if time.Since(startTime) > timeout {
			return nil, fmt.Errorf("%w: matching %d names took over %v; use a simpler MATCH or a lower COUNT",
				register.ErrOverloaded, len(entries), timeout)
		}
		if name := string(entry.Record.Name()); glob.Match(pattern, name) && caller.user.CanAccess(scanCommand, name) {
			selected = append(selected, entry)
		}
	}
	return selected, nil
}

func parseScanOptions(arguments []string) (scanOptions, error) {
	cursor, err := strconv.ParseUint(arguments[0], 10, cursorBits)
	options := scanOptions{cursor: cursor, pattern: "*", count: defaultScanCount, includesStrings: true}
	if err != nil {
		return options, fmt.Errorf("invalid cursor %.64q, expected 0 or the cursor of the previous reply", arguments[0])
	}
	for option := range slices.Chunk(arguments[1:], 2) {
		if err := options.applyOption(option); err != nil {
			return options, err
		}
	}
	return options, nil
}

func (o *scanOptions) applyOption(option []string) error {
	switch name, hasValue := strings.ToUpper(option[0]), len(option) == 2; {
	case name == "MATCH" && hasValue:
		o.pattern = option[1]
		if len(o.pattern) > maxPatternBytes {
			return fmt.Errorf("MATCH pattern has %d bytes, the limit is %d", len(o.pattern), maxPatternBytes)
		}
	case name == "COUNT" && hasValue:
		count, err := strconv.Atoi(option[1])
		if err != nil || count < 1 {
			return fmt.Errorf("invalid COUNT %.64q, expected a positive integer", option[1])
		}
		o.count = min(count, register.MaxNamesPerRequest)
	case name == "TYPE" && hasValue:
		o.includesStrings = strings.EqualFold(option[1], "string")
	default:
		return fmt.Errorf("syntax error at %.64q, expected SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]",
			option[0])
	}
	return nil
}
