package bulk

import (
	"context"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/scanner"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// NewClusterSource returns the names in a cluster that begin with prefix, each read linearizably (R5).
func NewClusterSource(cluster *coordinator.Coordinator, prefix string) Source {
	return scanRecords(cluster, wire.TransferRequest{Prefix: []byte(prefix)}, convertValue)
}

// NewNameSource is NewClusterSource without the values.
func NewNameSource(cluster *coordinator.Coordinator, prefix string) Source {
	return scanRecords(cluster, wire.TransferRequest{Prefix: []byte(prefix), OmitValues: true}, convertValue)
}

func convertValue(record register.Record) (converted Record, exists bool) {
	return Record{Name: record.Name(), Value: record.Value(), Deadline: record.Deadline()}, !record.IsTombstone()
}

// NewBackupSource is NewClusterSource for all names, with their timestamps and with the tombstones that have one.
// If timestamps have expired, it ends with a record for Record.GetFloor.
func NewBackupSource(cluster *coordinator.Coordinator) Source {
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		err := scanRecords(cluster, wire.TransferRequest{}, NewBackupRecord)(ctx, visit, onProgress)
		// The directory has every floor under which the scan has read a shard (R9).
		if floor := cluster.Cluster().Directory().GetHighestFloor(); err == nil && floor > abd.MinTimestamp {
			return visit(NewFloorRecord(floor))
		}
		return err
	}
}

// NewBackupRecord converts record. isSaved is false for a tombstone without a timestamp, which a backup omits.
func NewBackupRecord(record register.Record) (converted Record, isSaved bool) {
	converted = Record{
		Name: record.Name(), Value: record.Value(), Deadline: record.Deadline(),
		Timestamp: abd.GetTimestamp(record), IsTombstone: record.IsTombstone(),
	}
	return converted, !converted.IsTombstone || converted.Timestamp != 0
}

func scanRecords(
	cluster *coordinator.Coordinator, listing wire.TransferRequest, convert func(register.Record) (Record, bool),
) Source {
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		var fraction float64
		for page, err := range scanner.ReadListing(ctx, cluster, listing) {
			if err != nil {
				return err
			}
			for _, entry := range page.Entries {
				record, isIncluded := convert(entry.Record)
				if !isIncluded {
					continue
				}
				if err := visit(record); err != nil {
					return err
				}
			}
			fraction += page.Fraction
			onProgress(fraction)
		}
		return nil
	}
}
