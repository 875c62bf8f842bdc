package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

type hotkeysCommand struct {
	Limit int `default:"20" help:"Maximum number of names, and of hash tags, to print."`
	diagnosisFlags
}

type hotkeysEntry struct {
	jsonName
	RatePerSecond int64             `json:"rate_per_second"`
	Shard         int               `json:"shard"`
	Group         directory.GroupID `json:"group"`
}

type hotkeysResult struct {
	Names []hotkeysEntry `json:"names"`
	admin.HashTagRanking
}

func (c *hotkeysCommand) Run(ctx context.Context) error {
	if c.Limit < 1 {
		return newUsageError("--limit is %d, expected at least 1", c.Limit)
	}
	var ranking admin.HashTagRanking
	names, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (names []admin.HotName, err error) {
		names, ranking, err = client.GetHotNames(ctx)
		return names, err
	})
	if err != nil {
		return err
	}
	names = names[:min(len(names), c.Limit)]
	entries := make([]hotkeysEntry, len(names))
	for index, name := range names {
		entries[index] = hotkeysEntry{newJSONName(name.Name), int64(name.RatePerSecond), name.Shard, name.Group}
	}
	ranking = ranking.Truncate(c.Limit)
	return c.printResult(hotkeysResult{Names: entries, HashTagRanking: ranking}, func(output io.Writer) {
		fmt.Fprintln(output, "OPERATIONS/S\tSHARD\tGROUP\tNAME")
		for _, name := range names {
			fmt.Fprintf(output, "%.0f\t%d\t%v\t%s\n",
				name.RatePerSecond, name.Shard, name.Group, quoteIfNeeded(name.Name))
		}
		if len(names) == 0 {
			fmt.Fprintln(output, "No name has enough samples, which takes about 500 operations per second.")
		}
		printHashTagRanking(output, ranking)
	})
}
