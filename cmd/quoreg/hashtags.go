package main

import (
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
)

func printHashTagStatus(output io.Writer, status admin.Status) {
	if !status.UsesHashTags {
		fmt.Fprintln(output, "\nHash tags are off.")
		return
	}
	fmt.Fprintln(output, "\nHash tags are on.")
	printHashTagRanking(output, status.HashTagRanking)
}

func printHashTagRanking(output io.Writer, ranking admin.HashTagRanking) {
	printList := func(header string, reports []admin.HashTagReport) {
		if len(reports) > 0 {
			fmt.Fprintln(output, "\n"+header)
		}
		for _, report := range reports {
			fmt.Fprintf(output, "%d\t%d\t%v\t%s\n", max(report.RecordCount, report.RatePerSecond),
				report.Shard, report.Group, quoteIfNeeded(report.HashTag))
		}
	}
	printList("RECORDS\tSHARD\tGROUP\tLARGEST HASH TAGS", ranking.LargestHashTags)
	printList("OPERATIONS/S\tSHARD\tGROUP\tBUSIEST HASH TAGS", ranking.BusiestHashTags)
}
