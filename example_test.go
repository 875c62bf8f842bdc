package quoreg_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/korimo/quoreg"
)

func Example() {
	ctx := context.Background()
	seeds := getExampleSeeds() // With "quoreg dev": []string{"127.0.0.1:7400"}.
	client, err := quoreg.Dial(ctx, quoreg.Config{Seeds: seeds, Timeout: 30 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	if err := client.Put(ctx, "driver/42", []byte("52.52,13.40")); err != nil {
		log.Fatal(err)
	}
	position, err := client.Get(ctx, "driver/42")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", position)
	// Output: 52.52,13.40
}

// A driver that stops reporting becomes absent after the TTL of its last report.
func ExampleClient_PutEntry() {
	ctx, client := context.Background(), dialExampleCluster()
	defer client.Close()

	report := quoreg.Entry{Name: "driver/8", Value: []byte("free"), Timestamp: time.Now(), TTL: time.Hour}
	if err := client.PutEntry(ctx, report); err != nil {
		log.Fatal(err)
	}
	entry, err := client.GetEntry(ctx, "driver/8")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s for %v\n", entry.Value, entry.Deadline.Sub(entry.Version))
	// Output: free for 1h0m0s
}

// A failed write was not applied, unless its error matches ErrUnknownOutcome.
func ExampleClient_Put() {
	client := dialExampleCluster()
	defer client.Close()

	switch err := client.Put(context.Background(), "driver/7", []byte("on trip")); {
	case err == nil:
		fmt.Println("durable at three replicas")
	case errors.Is(err, quoreg.ErrUnknownOutcome):
		fmt.Println("may still take effect:", err)
	default:
		fmt.Println("not applied:", err)
	}
	// Output: durable at three replicas
}

func ExampleClient_GetMany() {
	ctx, client := context.Background(), dialExampleCluster()
	defer client.Close()

	if err := client.Put(ctx, "driver/1", []byte("idle")); err != nil {
		log.Fatal(err)
	}
	names := []string{"driver/1", "driver/2"}
	for index, result := range client.GetMany(ctx, names) {
		switch {
		case errors.Is(result.Err, quoreg.ErrNotFound):
			fmt.Printf("%s does not exist\n", names[index])
		case result.Err != nil:
			log.Fatal(result.Err)
		default:
			fmt.Printf("%s is %s\n", names[index], result.Value)
		}
	}
	// Output:
	// driver/1 is idle
	// driver/2 does not exist
}

func ExampleClient_Scan() {
	ctx, client := context.Background(), dialExampleCluster()
	defer client.Close()

	failures := client.PutMany(ctx, []quoreg.Entry{
		{Name: "trip/1", Value: []byte("requested")},
		{Name: "trip/2", Value: []byte("finished")},
		{Name: "rider/1", Value: []byte("waiting")},
	})
	if err := errors.Join(failures...); err != nil {
		log.Fatal(err)
	}
	for entry, err := range client.Scan(ctx, "trip/") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s is %s\n", entry.Name, entry.Value)
	}
	// Unordered output:
	// trip/1 is requested
	// trip/2 is finished
}
