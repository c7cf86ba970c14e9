package partition

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A reservingHost stands for the partitions in which names are reserved.
type reservingHost struct {
	partitionHost
	answer *wire.Reply
	asked  *int
}

func (h reservingHost) Routes() []*v1.Route { return []*v1.Route{{Partition: 1}} }

func (h reservingHost) SendTo(_ uint32, command *wire.Command, done func(*wire.Reply)) {
	if command.GetReview().GetOtherSpelling() != "" {
		*h.asked++
		h.member.inbox = append(h.member.inbox, func() { done(h.answer) })
	}
}

// 0.9.0 could record a sweep as done although it had reserved nothing.
func TestNamesAreSweptAgainAtLevel8UntilAllAreReserved(t *testing.T) {
	g := newGroup(t)
	g.level = wire.StatedLevel - 1
	g.begin("cafe\u0301", "pay", time.Minute)
	asked, answer := 0, &wire.Reply{}
	g.leader().partition.host = reservingHost{partitionHost{member: g.leader()}, answer, &asked}
	askedAt := func(level uint32) int {
		g.level, asked = level, 0
		g.run(2 * time.Second)
		g.begin(g.unique(), "pay", time.Minute) // An entry, for the record.
		return asked
	}
	if n := askedAt(wire.StatedLevel); n != 1 {
		t.Errorf("at level 7 the name is reserved %d times", n)
	}
	answer.Result = wire.Errorf(connect.CodeUnavailable, "not yet")
	if n := askedAt(wire.EvidenceLevel); n < 2 {
		t.Errorf("at level 8 a reservation that fails is tried %d times", n)
	}
	answer.Result = nil
	askedAt(wire.EvidenceLevel)
	g.leader().partition.lead.spellings = spellingSweep{} // As for a new leader.
	if n := askedAt(wire.EvidenceLevel); n != 0 {
		t.Errorf("once that is recorded, the name is reserved %d more times", n)
	}
}
