package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/apiclient"
)

const initHelp = `Usage: intentledger init --addr ADDR [--partitions N] [--replicas 3]

Creates the cluster from the node at ADDR and those that it has met through --join. It waits
for them to start, and then for every partition to serve. A second init fails, and changes
nothing.

Examples:
  intentledger init --addr 127.0.0.1:7400
  intentledger init --addr 10.0.0.1:7400 --ca certs/ca.crt --key-file certs/first.key`

func runInit(ctx context.Context, args []string) error {
	f := newFlags("init", initHelp)
	node := addClientFlags(f, 30*time.Second)
	partitions := f.Uint("partitions", 0, "number of partitions, `N` (default 4 for each node)")
	replicas := f.Uint("replicas", 3, "`N` copies of each partition: 1, 3 or 5")
	if err := f.parse(args); err != nil {
		return err
	}
	if *replicas != 1 && *replicas != 3 && *replicas != 5 {
		return f.mistake("--replicas must be 1, 3 or 5")
	}
	if f.given("partitions") && *partitions == 0 {
		return f.mistake("--partitions must be at least 1")
	}
	request := &v1.InitRequest{Partitions: uint32(min(*partitions, math.MaxUint32)), Replicas: uint32(*replicas)}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		created, err := client.Init(ctx, request)
		if err != nil {
			return err
		}
		fmt.Printf("Created cluster %s: %d nodes, %d partitions, %d replicas of each.\n",
			created.Cluster, len(created.Members), created.Partitions, *replicas)
		for _, warning := range created.Warnings {
			fmt.Fprintln(os.Stderr, "Warning:", warning)
		}
		if err := client.WaitServing(ctx); err != nil {
			return fmt.Errorf("the cluster exists, but does not serve yet (see intentledger status): %w", err)
		}
		return nil
	})
}
