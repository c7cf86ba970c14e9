package node

import (
	"math"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// announceSwitch has the directory log a step of a switch, and tells every member. Clients wait meanwhile, and gossip would be slower.
func (n *control) announceSwitch(c *Call, command *wire.Command) {
	n.AskGroup(directory.Group, command, shard.Patiently, func(answer *wire.Reply) {
		if answer.Result.GetError() == nil {
			n.followCopy()
			n.storeEverywhere(answer.Directory.Version, func([]string) {})
		}
		c.Finish(answer)
	})
}

// takeOver has a standby serve. number is that of the switch, or 0 for a forced promotion.
func (n *control) takeOver(c *Call, number uint64) {
	within := confirmWithin // A partition that is down opens when it is back.
	if number == 0 {
		within = shard.Patiently
	}
	n.inspectPartitions(within, func(replies []*wire.Reply) {
		arrival := &v1.Arrival{Number: number, Recount: n.nextRecount(replies)}
		if n.followCopy(); number == 0 && standby.Follows(n.dir.Origin) {
			arrival.MayLackOlder = slices.ContainsFunc(replies, (*wire.Reply).GetSourceHeld)
			var refusal *v1.Result
			if arrival.WholeBeforeMs, refusal = wholeBefore(replies); refusal != nil {
				c.Finish(&wire.Reply{Result: refusal})
				return
			}
		}
		n.announceSwitch(c, &wire.Command{Kind: &wire.Command_Arrive{Arrive: arrival}, Actor: c.Command.Actor})
	})
}

func (n *control) inspectPartitions(within time.Duration, then func([]*wire.Reply)) {
	n.askPartitions(n.partitions(), within, func(uint32) *wire.Command { return shard.Inspection() }, then)
}

// wholeBefore is the time before which a standby has every write.
func wholeBefore(inspections []*wire.Reply) (unixMs int64, refusal *v1.Result) {
	unixMs = math.MaxInt64
	for i, reply := range inspections {
		switch {
		case reply.Result.GetError() != nil:
			return 0, reply.Result
		case reply.Status.Partitions[0].Hold != v1.HoldState_HOLD_STATE_STANDBY:
			return 0, wire.Errorf(connect.CodeUnavailable, "the standby is taking over")
		case reply.WholeBeforeMs == 0:
			return 0, wire.Errorf(connect.CodeFailedPrecondition, "the standby's first copy is not finished: partition %d lacks tasks of any age", i+1)
		}
		unixMs = min(unixMs, reply.WholeBeforeMs)
	}
	return unixMs, nil
}

// describeSwitch adds to a status what the cluster has to do with another.
func (n *control) describeSwitch(status *v1.StatusResponse, done func()) {
	status.Origin, status.Departure = n.dir.Origin, n.dir.Departure
	if standby.InDoubt(n.dir.Directory) {
		status.Warnings = append(status.Warnings, standby.Doubt)
	} else if standby.Leaves(status.Departure) {
		status.Warnings = append(status.Warnings, standby.WhyIdle(n.dir.Directory))
	}
	if !standby.Follows(status.Origin) {
		done()
		return
	}
	n.inspectPartitions(inspectWithin, func(replies []*wire.Reply) {
		if unixMs, refusal := wholeBefore(replies); refusal == nil {
			status.BehindMs = new(uint64(max(n.UnixMs()-unixMs, 0)))
		} else {
			status.Warnings = append(status.Warnings, refusal.GetError().Message)
		}
		done()
	})
}
