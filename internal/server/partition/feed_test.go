package partition

import (
	"math"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func (partitionHost) Feeds() []*v1.StoredFeed { return nil }

// An arrivedHost is a standby's node that has just heard of the switch. The first cluster had a feed.
type arrivedHost struct{ partitionHost }

func (arrivedHost) Routes() []*v1.Route { return []*v1.Route{{Partition: 1}} }

func (arrivedHost) Feeds() []*v1.StoredFeed {
	return []*v1.StoredFeed{{Namespace: namespace, KeepMs: 3_600_000, Version: 1}}
}

func (arrivedHost) Directory() *wire.Directory {
	return &wire.Directory{Origin: &v1.Origin{Arrival: &v1.Arrival{Number: 1}}}
}

func TestTheEntryThatOpensAStandbyTurnsItsFeedOn(t *testing.T) {
	g := newGroup(t)
	p := g.leader().partition
	p.hold = &wire.Hold{State: v1.HoldState_HOLD_STATE_STANDBY, Copies: []*v1.SourceCopy{{LastHash: math.MaxUint64, WholeBeforeMs: 1, SealedFor: 1}}}
	p.committedHold, p.host = p.hold, arrivedHost{partitionHost{member: g.leader()}}
	p.lead.feedWork.tendAt = time.Hour // A tick would turn it on too, but only after the first writes.
	g.until("the leader has judged the opening", func() bool { return !follows(p.hold) })
	if p.feeds.On(namespace) == nil {
		t.Fatal("a write that came now would have no event")
	}
	g.run(time.Second)
	for _, m := range g.members {
		if f := m.partition.feeds.On(namespace); f == nil || !f.HasAllSinceOpening(0) {
			t.Errorf("the feed of member %d does not go on from the first cluster's", m.id)
		}
	}
}
