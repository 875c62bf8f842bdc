// Command ingest writes the positions of simulated drivers with the Go client. The time of a report is the version of
// its write, so a repeated or late report never replaces a newer position.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg"
)

// batchSize is below the limit of 10,000 names per call.
const batchSize = 1000

type position struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
	// ReportedAt, in Unix seconds, replaces expiry: readers ignore an old position.
	ReportedAt int64 `json:"reported_at"`
	// CompletedSequence is the sequence number of the last assignment that the driver finished or declined.
	CompletedSequence int `json:"completed_sequence"`
}

func main() {
	seeds := flag.String("seeds", "127.0.0.1:7400", "comma-separated node addresses")
	city := flag.String("city", "helsinki", "home city of the drivers, which is the hash tag of their names")
	driverCount := flag.Uint("driver-count", 20, "number of drivers")
	roundCount := flag.Uint("round-count", 1, "number of reports per driver")
	interval := flag.Duration("interval", 4*time.Second, "time between two reports of a driver")
	flag.Parse()
	if err := ingestPositions(strings.Split(*seeds, ","), *city, *driverCount, *roundCount, *interval); err != nil {
		log.Fatal(err)
	}
}

func ingestPositions(seeds []string, city string, driverCount, roundCount uint, interval time.Duration) error {
	ctx := context.Background()
	client, err := quoreg.Dial(ctx, quoreg.Config{Seeds: seeds})
	if err != nil {
		return err
	}
	defer client.Close()

	for round := range roundCount {
		if round > 0 {
			time.Sleep(interval)
		}
		entries, err := simulateReports(city, driverCount)
		if err != nil {
			return err
		}
		fmt.Printf("stored %d of %d positions\n", storeReports(ctx, client, entries), driverCount)
	}
	return nil
}

func storeReports(ctx context.Context, client *quoreg.Client, entries []quoreg.Entry) (storedCount int) {
	for batch := range slices.Chunk(entries, batchSize) {
		for index, err := range client.PutMany(ctx, batch) {
			switch {
			case err == nil:
				storedCount++
			case errors.Is(err, quoreg.ErrSuperseded): // The driver already has a later position.
			default: // A retry would be safe, but the next report replaces this one anyway.
				log.Printf("put %q: %v", batch[index].Name, err)
			}
		}
	}
	return storedCount
}

func simulateReports(city string, driverCount uint) ([]quoreg.Entry, error) {
	entries := make([]quoreg.Entry, driverCount)
	for driver := range entries {
		reportTime := time.Now()
		value, err := json.Marshal(position{
			Latitude:   60.15 + rand.Float64()/20,
			Longitude:  24.90 + rand.Float64()/10,
			ReportedAt: reportTime.Unix(),
		})
		if err != nil {
			return nil, err
		}
		name := fmt.Sprintf("driver/{%s}/%d/position", city, driver)
		entries[driver] = quoreg.Entry{Name: name, Value: value, Timestamp: reportTime}
	}
	return entries, nil
}
