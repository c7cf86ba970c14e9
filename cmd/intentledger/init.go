package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const initHelp = `Usage: intentledger init --addr ADDR [--partitions N] [--replicas 3]

Creates the cluster from the node at ADDR and those that it has met through --join. It waits
for them to start, and then for every partition to serve. A second init fails, and changes
nothing. The number of partitions is fixed, and the work spreads over no more nodes than that.

Examples:
  intentledger init --addr 127.0.0.1:7400
  intentledger init --addr 10.0.0.1:7400 --ca certs/ca.crt --key-file certs/first.key`

func runInit(ctx context.Context, args []string) error {
	f := newFlags("init", initHelp)
	node := addClientFlags(f, 30*time.Second)
	shape := addShapeFlags(f)
	if err := f.parse(args); err != nil {
		return err
	}
	request, err := shape.request(f)
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		created, err := client.Init(ctx, request)
		if err != nil {
			return err
		}
		fmt.Printf("Created cluster %s: %d nodes, %d partitions, %d replicas of each.\n",
			created.Cluster, len(created.Members), created.Partitions, request.Replicas)
		for _, warning := range created.Warnings {
			fmt.Fprintln(os.Stderr, "Warning:", warning)
		}
		if err := client.WaitServing(ctx); err != nil {
			return fmt.Errorf("the cluster exists, but does not serve yet (see intentledger status): %w", err)
		}
		return nil
	})
}

// shapeFlags say how a new cluster is laid out.
type shapeFlags struct{ partitions, replicas *uint }

func addShapeFlags(f flags) shapeFlags {
	return shapeFlags{
		partitions: f.Uint("partitions", 0, "number of partitions, `N` (default 4 for each node)"),
		replicas:   f.Uint("replicas", 3, "`N` copies of each partition: 1, 3 or 5"),
	}
}

func (s shapeFlags) request(f flags) (*v1.InitRequest, error) {
	if *s.replicas != 1 && *s.replicas != 3 && *s.replicas != 5 {
		return nil, f.mistake("--replicas must be 1, 3 or 5")
	}
	if f.given("partitions") && *s.partitions == 0 {
		return nil, f.mistake("--partitions must be at least 1")
	}
	return &v1.InitRequest{Partitions: uint32(min(*s.partitions, math.MaxUint32)), Replicas: uint32(*s.replicas)}, nil
}
