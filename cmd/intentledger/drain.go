package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const drainHelp = `Usage: intentledger drain NODE --addr ADDR [--undo]

Moves the node's replicas to the other nodes, and waits until it holds none. The move goes
on if this command is interrupted. The node may be up or down.

Examples:
  intentledger drain n7
  intentledger drain n7 --undo`

const removeHelp = `Usage: intentledger remove NODE --addr ADDR

Drains the node, and then ends its membership. It serves no request afterwards, and can
join again only on an empty data folder. The node may be up or down.

Example:
  intentledger remove n7 --addr 10.0.0.1:7400`

const drainTimeout = time.Hour

func runDrain(ctx context.Context, args []string) error {
	f := newFlags("drain", drainHelp)
	node := addClientFlags(f, drainTimeout)
	undo := f.Bool("undo", false, "let the node hold replicas again")
	name, err := f.parseName(args, "node")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		if !*undo {
			return drain(ctx, client, name)
		}
		_, err := client.Admin.Drain(ctx, &v1.DrainRequest{Node: name, Undo: true})
		if err == nil {
			fmt.Printf("%s may hold replicas again.\n", name)
		}
		return err
	})
}

func runRemove(ctx context.Context, args []string) error {
	f := newFlags("remove", removeHelp)
	node := addClientFlags(f, drainTimeout)
	name, err := f.parseName(args, "node")
	if err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		if err := drain(ctx, client, name); err != nil {
			return err
		}
		err := client.Remove(ctx, name)
		if err == nil {
			fmt.Printf("Removed %s. Its process can be stopped.\n", name)
		}
		return err
	})
}

// drain also ends if another command removes the node.
func drain(ctx context.Context, client *apiclient.Client, name string) error {
	if _, err := client.Admin.Drain(ctx, &v1.DrainRequest{Node: name}); err != nil {
		return err
	}
	var draining *v1.Member // Once the status shows it so. A node's copy of the directory may be behind.
	for shown := -1; ; {
		status, err := client.MemberStatus(ctx)
		gone := errors.Is(err, apiclient.ErrRemoved) && status.Nodes[0].Member.Name == name
		if err != nil && !gone && connect.CodeOf(err) != connect.CodeUnavailable {
			return err
		}
		at := slices.IndexFunc(status.GetNodes(), func(n *v1.NodeStatus) bool { return n.Member.Name == name })
		switch {
		case status.GetCluster() == "":
		case at < 0:
			_, err := client.Admin.Drain(ctx, &v1.DrainRequest{Node: name})
			gone = connect.CodeOf(err) == connect.CodeNotFound
		case draining != nil && (status.Nodes[at].Member.Id != draining.Id || !status.Nodes[at].Member.Draining):
			return fmt.Errorf("%s is no longer draining: that was undone, or it was removed and has joined again", name)
		default:
			member := status.Nodes[at].Member
			if member.Draining {
				draining = member
			}
			if held := replicasOn(status, member.Id); held != shown {
				fmt.Printf("%s holds %d replicas.\n", name, held)
				shown = held
			}
		}
		if gone {
			fmt.Printf("%s is no longer a member.\n", name)
		}
		if gone || shown == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is still draining: %w", name, ctx.Err())
		case <-time.After(500 * time.Millisecond):
		}
	}
}
