package replication

import (
	"bytes"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// rangeVisitor calls visit for the records from hashes.First to lastHash. Those before lastHash have far less than
// maxPageBytes.
type rangeVisitor func(hashes register.HashRange, visit func(register.Record)) (lastHash uint64)

// appendChunk appends the records that visitRange finds for request, and sets LastHash and LastName of the reply. Any
// writer can compute names with one hash, so their records are divided into pages if the request accepts that.
func appendChunk(
	records []byte, request wire.TransferRequest, visitRange rangeVisitor,
) (_ []byte, reply wire.TransferReply) {
	for hashes, startLength := request.Hashes, len(records); len(request.AfterName) == 0; {
		isOversized := false
		reply.LastHash = visitRange(hashes, func(record register.Record) {
			isOversized = isOversized || (request.AcceptsPages && len(records)+len(record) > maxPageBytes)
			if !isOversized {
				records = append(records, record...)
			}
		})
		if !isOversized {
			return records, reply
		}
		if records = records[:startLength]; reply.LastHash == hashes.First {
			break
		}
		hashes.Last = reply.LastHash - 1
	}
	return appendPage(records, request.Hashes.First, request.AfterName, visitRange)
}

// appendPage appends about maxPageBytes of the records of hash whose names follow afterName.
func appendPage(
	records []byte, hash uint64, afterName []byte, visitRange rangeVisitor,
) (_ []byte, reply wire.TransferReply) {
	type nameSize struct {
		name        []byte
		recordBytes int
	}
	var remaining []nameSize
	hashes := register.HashRange{First: hash, Last: hash}
	visitRange(hashes, func(record register.Record) {
		if bytes.Compare(record.Name(), afterName) > 0 {
			remaining = append(remaining, nameSize{bytes.Clone(record.Name()), len(record)})
		}
	})
	slices.SortFunc(remaining, func(left, right nameSize) int { return bytes.Compare(left.name, right.name) })
	pageBytes := 0
	for index, next := range remaining {
		if pageBytes += next.recordBytes; pageBytes > maxPageBytes {
			reply.LastName = remaining[index-1].name
			break
		}
	}
	reply.LastHash = visitRange(hashes, func(record register.Record) {
		name := record.Name()
		if bytes.Compare(name, afterName) > 0 && (reply.LastName == nil || bytes.Compare(name, reply.LastName) <= 0) {
			records = append(records, record...)
		}
	})
	return records, reply
}
