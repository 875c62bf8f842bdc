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
	// ReportedAt is in Unix seconds. Dispatchers ignore an old position.
	ReportedAt int64 `json:"reported_at"`
	// CompletedSequence is the sequence number of the last assignment that the driver finished or declined.
	CompletedSequence int `json:"completed_sequence"`
}

type driver struct {
	positionName     string
	lastMicroseconds int64
}

// advanceTimestamp returns strictly increasing times, also within one microsecond and after the clock steps back.
func (d *driver) advanceTimestamp() time.Time {
	d.lastMicroseconds = max(d.lastMicroseconds+1, time.Now().UnixMicro())
	return time.UnixMicro(d.lastMicroseconds)
}

func main() {
	seeds := flag.String("seeds", "127.0.0.1:7400", "comma-separated node addresses")
	city := flag.String("city", "helsinki", "home city of the drivers, which is the hash tag of their names")
	driverCount := flag.Uint("driver-count", 20, "number of drivers")
	roundCount := flag.Uint("round-count", 1, "number of reports per driver")
	interval := flag.Duration("interval", 4*time.Second, "time between two reports of a driver")
	goesOffline := flag.Bool("go-offline", false, "delete the positions after the last round")
	flag.Parse()
	drivers := make([]driver, *driverCount)
	for index := range drivers {
		drivers[index].positionName = fmt.Sprintf("driver/{%s}/%d/position", *city, index)
	}
	if err := ingestPositions(strings.Split(*seeds, ","), drivers, *roundCount, *interval, *goesOffline); err != nil {
		log.Fatal(err)
	}
}

func ingestPositions(
	seeds []string, drivers []driver, roundCount uint, interval time.Duration, goesOffline bool,
) error {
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
		entries, err := simulateReports(drivers)
		if err != nil {
			return err
		}
		fmt.Printf("stored %d of %d positions\n", storeReports(ctx, client, entries), len(drivers))
	}
	if goesOffline {
		return deletePositions(ctx, client, drivers)
	}
	return nil
}

// deletePositions uses DeleteAt: Delete would take its version from another clock, and could supersede the next report.
func deletePositions(ctx context.Context, client *quoreg.Client, drivers []driver) error {
	for index := range drivers {
		name := drivers[index].positionName
		err := client.DeleteAt(ctx, name, drivers[index].advanceTimestamp())
		if err != nil && !errors.Is(err, quoreg.ErrSuperseded) {
			return fmt.Errorf("delete %q: %w", name, err)
		}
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

func simulateReports(drivers []driver) ([]quoreg.Entry, error) {
	entries := make([]quoreg.Entry, len(drivers))
	for index := range drivers {
		reportTime := drivers[index].advanceTimestamp()
		value, err := json.Marshal(position{
			Latitude:   60.15 + rand.Float64()/20,
			Longitude:  24.90 + rand.Float64()/10,
			ReportedAt: reportTime.Unix(),
		})
		if err != nil {
			return nil, err
		}
		entries[index] = quoreg.Entry{Name: drivers[index].positionName, Value: value, Timestamp: reportTime}
	}
	return entries, nil
}
