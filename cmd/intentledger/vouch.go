package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/replica"
	"intentledger/internal/tools/apiclient"
)

const vouchHelp = `Usage: intentledger vouch NODE --addr ADDR [--accept-data-loss]

After a reboot a node cannot tell its disk from an old copy, so its replicas wait to hear
from all their peers. If one peer is gone for good, and no disk is an old copy, start an empty
node under its name and addresses. That fences nothing. Otherwise this command lets them go on.

If the disk is an old copy after all, acknowledged writes can be lost and effects repeated.
So the partitions concerned are then held, until intentledger release-hold.
Without --accept-data-loss the command lists what is at risk and changes nothing.

Examples:
  intentledger vouch n1
  intentledger vouch n1 --accept-data-loss`

func runVouch(ctx context.Context, args []string) error {
	f := newFlags("vouch", vouchHelp)
	node := addClientFlags(f, 15*time.Second)
	accept := f.Bool("accept-data-loss", false, "vouch, instead of only listing the risks")
	name, err := f.parseName(args, "node")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		if *accept {
			awaitRunningPeers(ctx, client, name, node.timeout/2)
		}
		vouched, err := client.Admin.Vouch(ctx, &v1.VouchRequest{Node: name, AcceptDataLoss: *accept})
		if err != nil {
			return err
		}
		if len(vouched.Risks) == 0 {
			fmt.Printf("No replica on %s waits to be vouched for.\n", name)
			return nil
		}
		fmt.Println(either(*accept, "Vouched for "+name+", at these risks:", "Vouching for "+name+" has these risks:"))
		for _, risk := range vouched.Risks {
			fmt.Println(" ", risk)
		}
		if !*accept {
			return errors.New("nothing was changed; to go ahead, add --accept-data-loss")
		}
		if client.Key() != "" {
			fmt.Println("If the directory is among them, the other API keys are suspended. Revoke those that you do not trust, and run intentledger key confirm --all.")
		}
		return nil
	})
}

// awaitRunningPeers gives the nodes that are up some time to answer the named one. A vouch lapses if their answers come after it.
func awaitRunningPeers(ctx context.Context, client *apiclient.Client, name string, atMost time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, atMost)
	defer cancel()
	_ = apiclient.Retry(ctx, func() error { // The vouch is the operator's decision, however this ends.
		status, err := client.Admin.Status(ctx, &v1.StatusRequest{})
		if err == nil && awaitsRunningPeer(status, name) {
			return connect.NewError(connect.CodeUnavailable, "a running peer has yet to answer")
		}
		return err
	})
}

func awaitsRunningPeer(status *v1.StatusResponse, name string) bool {
	var id uint64
	var running []string
	for _, node := range status.Nodes {
		if node.Member.Name == name {
			id = node.Member.Id
		} else if node.Up {
			running = append(running, node.Member.Name)
		}
	}
	for _, group := range append(status.Partitions, status.Directory) {
		for _, r := range group.GetReplicas() {
			if r.Node == id && slices.ContainsFunc(replica.Awaited(r), func(peer string) bool { return slices.Contains(running, peer) }) {
				return true
			}
		}
	}
	return false
}
