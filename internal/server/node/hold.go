package node

import (
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

// releaseHold asks every partition whether it is held, and then releases those that are. It
// releases none unless all have answered: the operator vouches for what they could see.
func (n *control) releaseHold(c *Call, request *v1.ReleaseHoldRequest) {
	var partitions []uint32
	for _, route := range n.dir.Routes {
		partitions = append(partitions, route.Partition)
	}
	n.askPartitions(c, partitions, func(uint32) *wire.Command { return shard.Inspection() }, func(replies []*wire.Reply) {
		response := &v1.ReleaseHoldResponse{}
		for i, reply := range replies {
			switch reply.Status.Partitions[0].Hold {
			case v1.HoldState_HOLD_STATE_RESTORING:
				c.Fail(connect.CodeFailedPrecondition, "partition %d is still being restored; run intentledger restore again", partitions[i])
				return
			case v1.HoldState_HOLD_STATE_HELD:
				hold := &v1.HoldID{Partition: partitions[i], Floor: reply.HoldFloor}
				if len(request.Holds) > 0 && !slices.ContainsFunc(request.Holds, hold.EqualVT) {
					c.Fail(connect.CodeAborted, "partition %d was held again meanwhile; reconcile, and release it again", hold.Partition)
					return
				}
				if known := reply.HoldKnownMs; known != nil && (response.YoungestHoldMs == nil || *known < *response.YoungestHoldMs) {
					response.YoungestHoldMs = known
				}
				response.Partitions, response.Holds = append(response.Partitions, hold.Partition), append(response.Holds, hold)
			}
		}
		answer := func([]*wire.Reply) { c.Finish(&wire.Reply{ReleaseHold: response}) }
		if !request.AcceptDataLoss {
			answer(nil)
			return
		}
		if i := slices.IndexFunc(response.Partitions, n.lacksMajority); i >= 0 {
			c.Fail(connect.CodeUnavailable, "most of partition %d's replicas were on removed nodes, and are not rebuilt yet; "+
				"wait for that, and add nodes if there are too few", response.Partitions[i])
			return
		}
		n.afterRecovery(c, func() {
			n.askPartitions(c, response.Partitions, func(partition uint32) *wire.Command {
				// A late copy must not release a later hold, so it names the one that was seen.
				seen := replies[partition-1].HoldFloor
				return &wire.Command{Kind: &wire.Command_ReleasePartition{ReleasePartition: &wire.ReleaseHold{Floor: seen}}}
			}, answer)
		})
	})
}

// afterRecovery reads the directory, which answers only once it has logged any recovery that it owes. Until then, nodes
// that return with a later copy would have the released partitions erased.
func (n *control) afterRecovery(c *Call, then func()) {
	read := &wire.Command{Kind: &wire.Command_ReadDirectory{ReadDirectory: &wire.ReadDirectory{Hurries: true}}}
	n.AskGroup(directory.Group, read, shard.Patiently, func(reply *wire.Reply) {
		if err := reply.Result.GetError(); err != nil {
			c.Finish(&wire.Reply{Result: wire.Failed(err)})
			return
		}
		then()
	})
}

// lacksMajority reports whether a partition goes on without removed members, and so would acknowledge writes on too few disks.
func (n *control) lacksMajority(partition uint32) bool {
	p := n.dir.Placements[partition]
	removed := slices.DeleteFunc(slices.Clone(p.Holders()), func(id uint64) bool { return !n.dir.Member(id).GetRemoved() })
	return len(removed) > len(p.Target)/2
}

// askPartitions gives then a reply from each, in order, or else ends c with the first error.
func (n *control) askPartitions(c *Call, partitions []uint32, command func(uint32) *wire.Command, then func([]*wire.Reply)) {
	replies := make([]*wire.Reply, len(partitions))
	all := shard.NewGather(func() {
		for _, reply := range replies {
			if err := reply.Result.GetError(); err != nil {
				c.Finish(&wire.Reply{Result: wire.Failed(err)})
				return
			}
		}
		then(replies)
	})
	for i, partition := range partitions {
		n.AskGroup(partition, command(partition), shard.Patiently, all.Part(func(reply *wire.Reply) { replies[i] = reply }))
	}
	all.End()
}

func warnOfHold(status *v1.StatusResponse) {
	counts := map[v1.HoldState]int{}
	for _, p := range status.Partitions {
		counts[p.Hold]++
	}
	for _, kind := range []struct {
		state v1.HoldState
		words string
	}{
		{v1.HoldState_HOLD_STATE_RESTORING, "are being restored from a backup, and serve nothing; if intentledger restore has stopped, run it again"},
		{v1.HoldState_HOLD_STATE_HELD, "are held after a restore, and grant nothing: they may have forgotten effects that exist. " +
			"Reconcile with the providers, then run intentledger release-hold"},
	} {
		if count := counts[kind.state]; count > 0 {
			status.Held = true
			status.Warnings = append(status.Warnings, fmt.Sprintf("%d of %d partitions %s", count, len(status.Partitions), kind.words))
		}
	}
}
