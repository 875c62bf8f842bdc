package bulk

import (
	"context"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/scanner"
)

// NewClusterSource returns the names in a cluster that begin with prefix, each read linearizably (R5).
func NewClusterSource(cluster *coordinator.Coordinator, prefix string) Source {
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		var fraction float64
		for page, err := range scanner.ReadPages(ctx, cluster, prefix) {
			if err != nil {
				return err
			}
			for _, entry := range page.Entries {
				if err := visit(entry.Record.Name(), entry.Record.Value()); err != nil {
					return err
				}
			}
			fraction += page.Fraction
			onProgress(fraction)
		}
		return nil
	}
}
