package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// releaseHold asks every partition whether it is held, and then releases those that are.
func (n *control) releaseHold(c *Call, request *v1.ReleaseHoldRequest) {
	if i := slices.IndexFunc(request.Stopped, func(name string) bool { return n.dir.Named(name) == nil }); i >= 0 {
		c.Fail(connect.CodeNotFound, "stopped: the cluster has no member named %.64q", request.Stopped[i])
		return
	}
	n.inspectPartitions(shard.Patiently, func(replies []*wire.Reply) {
		held, refusal := listHolds(request, n.partitions(), replies)
		switch {
		case refusal != nil:
			c.Finish(&wire.Reply{Result: refusal})
		case request.AcceptDataLoss && len(held.Unplaced) > 0 && !request.AcceptUnplaced:
			first := held.Unplaced[0]
			c.Fail(connect.CodeFailedPrecondition, "the ledger lacks %d lines of %q, the statement of %s, so a retry could make their calls again. "+
				"Reconcile that file until no line differs, or add --accept-unplaced", first.Lines, first.Statement, first.Provider)
		case request.AcceptDataLoss:
			n.release(c, held, request.Stopped, n.nextRecount(replies))
		default:
			c.Finish(&wire.Reply{ReleaseHold: held})
		}
	})
}

// listHolds takes each partition's answer to an inspection.
func listHolds(request *v1.ReleaseHoldRequest, partitions []uint32, replies []*wire.Reply) (held *v1.ReleaseHoldResponse, refusal *v1.Result) {
	held = &v1.ReleaseHoldResponse{}
	for i, reply := range replies {
		hold := &v1.HoldID{Partition: partitions[i], Floor: reply.HoldFloor}
		if err := reply.Result.GetError(); err != nil {
			named := slices.ContainsFunc(request.Holds, func(h *v1.HoldID) bool { return h.Partition == hold.Partition })
			if named || !request.SkipDown {
				return nil, wire.Failed(err)
			}
			held.Down = append(held.Down, hold.Partition)
			continue
		}
		switch reply.Status.Partitions[0].Hold {
		case v1.HoldState_HOLD_STATE_RESTORING:
			return nil, wire.Errorf(connect.CodeFailedPrecondition, "partition %d is still being restored; run intentledger restore again", hold.Partition)
		case v1.HoldState_HOLD_STATE_HELD:
			if len(request.Holds) > 0 && !slices.ContainsFunc(request.Holds, hold.EqualVT) {
				return nil, wire.Errorf(connect.CodeAborted, "partition %d was held again meanwhile; reconcile, and release it again", hold.Partition)
			}
			if known := reply.HoldKnownMs; known != nil && (held.YoungestHoldMs == nil || *known < *held.YoungestHoldMs) {
				held.YoungestHoldMs = known
			}
			held.Partitions, held.Holds = append(held.Partitions, hold.Partition), append(held.Holds, hold)
			for _, lines := range reply.Unplaced {
				if !slices.ContainsFunc(held.Unplaced, lines.EqualVT) { // Every held partition is told.
					held.Unplaced = append(held.Unplaced, lines)
				}
			}
		}
	}
	return held, nil
}

// nextRecount numbers the recount of accounts that a release begins, or is 0 if there are no accounts. A partition that
// is down may have some. The floors are times, so the number is above any that only it, or a lost history, has seen.
func (n *control) nextRecount(inspections []*wire.Reply) (number uint64) {
	needed := false
	for _, reply := range inspections {
		needed = needed || reply.Recount != nil || reply.Result.GetError() != nil
		number = max(number, reply.GetRecount()+1, reply.HoldFloor)
	}
	if !needed {
		return 0
	}
	return number
}

func (n *control) release(c *Call, held *v1.ReleaseHoldResponse, stopped []string, recount uint64) {
	if i := slices.IndexFunc(held.Partitions, n.lacksMajority); i >= 0 {
		c.Fail(connect.CodeUnavailable, "most of partition %d's replicas were on removed nodes, and are not rebuilt yet; "+
			"wait for that, and add nodes if there are too few", held.Partitions[i])
		return
	}
	command := func(partition uint32) *wire.Command {
		// A late copy must not release a later hold, so it names the one that was seen.
		seen := held.Holds[slices.Index(held.Partitions, partition)].Floor
		return &wire.Command{Kind: &wire.Command_ReleasePartition{ReleasePartition: &wire.ReleaseHold{Floor: seen, Recount: recount}}}
	}
	n.spreadRecovery(c, stopped, func() {
		n.askPartitions(held.Partitions, shard.Patiently, command, func(replies []*wire.Reply) {
			if i := slices.IndexFunc(replies, func(r *wire.Reply) bool { return r.Result.GetError() != nil }); i >= 0 {
				c.Finish(&wire.Reply{Result: replies[i].Result})
				return
			}
			c.Finish(&wire.Reply{ReleaseHold: held})
		})
	})
}

// spreadRecovery calls then once the members have stored the recovery, or else ends c.
//
// The directory answers a read only once it has logged any recovery that it owes. Until then, nodes that return with a
// later copy would have the released partitions erased. And members that have not heard of it may hold a partition
// that moved to them in the lost history. If they are enough for its majority, they would grant the same slots.
func (n *control) spreadRecovery(c *Call, stopped []string, then func()) {
	read := &wire.Command{Kind: &wire.Command_ReadDirectory{ReadDirectory: &wire.ReadDirectory{Hurries: true}}}
	n.AskGroup(directory.Group, read, shard.Patiently, func(reply *wire.Reply) {
		if err := reply.Result.GetError(); err != nil {
			c.Finish(&wire.Reply{Result: wire.Failed(err)})
			return
		}
		if why := standby.WhyIdle(reply.Directory); why != "" { // A partition that is held may have forgotten its seal.
			c.Fail(connect.CodeFailedPrecondition, "%s", why)
			return
		}
		n.followCopy()
		majority := len(reply.Directory.Placements[directory.Group].Target)/2 + 1
		n.storeEverywhere(reply.Directory.Version, func(unreached []string) {
			unexplained := slices.DeleteFunc(slices.Clone(unreached), func(name string) bool { return slices.Contains(stopped, name) })
			if len(unreached) < majority || len(unexplained) == 0 {
				then()
				return
			}
			c.Fail(connect.CodeUnavailable, "nodes that have not heard of the recovery could grant the same slots again. Start them, remove them, "+
				"or make sure that they are stopped and add --stopped %s", strings.Join(unreached, ","))
		})
	})
}

// lacksMajority reports whether a partition goes on without removed members, and so would acknowledge writes on too few disks.
func (n *control) lacksMajority(partition uint32) bool {
	p := n.dir.Placements[partition]
	removed := slices.DeleteFunc(slices.Clone(p.Holders()), func(id uint64) bool { return !n.dir.Member(id).GetRemoved() })
	return len(removed) > len(p.Target)/2
}

func (n *control) partitions() (all []uint32) {
	for _, route := range n.dir.Routes {
		all = append(all, route.Partition)
	}
	return all
}

// askPartitions gives then a reply from each, in order.
func (n *control) askPartitions(partitions []uint32, within time.Duration, command func(uint32) *wire.Command, then func([]*wire.Reply)) {
	replies := make([]*wire.Reply, len(partitions))
	all := shard.NewGather(func() { then(replies) })
	for i, partition := range partitions {
		n.AskGroup(partition, command(partition), within, all.Part(func(reply *wire.Reply) { replies[i] = reply }))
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

// warnOfKeys names no key, since any caller may ask for the status.
func (n *control) warnOfKeys(status *v1.StatusResponse) {
	waits := func(k *wire.StoredKey) bool { return k.Key.GetSuspended() && n.UnixMs() < directory.ExpiryOf(k.Key) }
	if slices.ContainsFunc(directory.Keys(n.dir.Directory), waits) {
		status.Warnings = append(status.Warnings, "some API keys are suspended; see intentledger key list, and confirm or revoke each")
	}
	if n.UnixMs() < directory.StopsWorkersUntil(n.dir.Directory) {
		status.Warnings = append(status.Warnings, "deadlines and retention periods stand still until each suspended key is confirmed or revoked")
	}
}

// warnOfAwaitedNodes names the way out that needs no hold, for replicas that wait for the word of a node that is down.
func warnOfAwaitedNodes(status *v1.StatusResponse) {
	for _, node := range status.Nodes {
		awaits := func(p *v1.PartitionStatus) bool {
			return !p.Serving && slices.ContainsFunc(p.Replicas, func(r *v1.ReplicaStatus) bool { return slices.Contains(replica.Awaited(r), node.Member.Name) })
		}
		if !node.Up && slices.ContainsFunc(status.Partitions, awaits) {
			status.Warnings = append(status.Warnings, fmt.Sprintf("partitions wait for word from %q. Bring it back. If it is the only node that is gone for good, "+
				"and no other disk is an old copy, start an empty node under its name and addresses. Otherwise see intentledger vouch", node.Member.Name))
		}
	}
}
