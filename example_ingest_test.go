package quoreg_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/korimo/quoreg"
)

// A report that arrives late does not replace a newer one.
func ExampleClient_PutAt() {
	ctx, client := context.Background(), dialExampleCluster()
	defer client.Close()

	reportTime := time.Now()
	if err := client.PutAt(ctx, "driver/8", reportTime, []byte("52.52,13.40")); err != nil {
		log.Fatal(err)
	}
	err := client.PutAt(ctx, "driver/8", reportTime.Add(-4*time.Second), []byte("52.51,13.39"))
	fmt.Println("superseded:", errors.Is(err, quoreg.ErrSuperseded))
	// Output: superseded: true
}

func ExampleClient_PutAsync() {
	client := dialExampleCluster()
	defer client.Close()

	names := []string{"driver/10", "driver/11"}
	failures := make(chan error, len(names)) // A callback must not block.
	for _, name := range names {
		client.PutAsync(name, []byte("idle"), func(err error) { failures <- err })
	}
	for range names {
		if err := <-failures; err != nil {
			log.Fatal(err)
		}
	}
	fmt.Println("both are durable")
	// Output: both are durable
}

func ExampleClient_GetAsync() {
	client := dialExampleCluster()
	defer client.Close()

	if err := client.Put(context.Background(), "driver/12", []byte("on trip")); err != nil {
		log.Fatal(err)
	}
	states := make(chan string, 1)
	client.GetAsync("driver/12", func(value []byte, err error) {
		if err != nil {
			log.Fatal(err)
		}
		states <- string(value) // The conversion copies value, which is valid only until the callback returns.
	})
	fmt.Println(<-states)
	// Output: on trip
}
