package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

type stillHost struct{ Host }

func (stillHost) Now() time.Duration { return 0 }
func (stillHost) Rand() *rand.Rand   { return rand.New(rand.NewPCG(1, 1)) }

// The voter that leaves may have the longest log. It never leads, so nobody could catch up with it.
func TestAFloorIsDroppedOnceItsPeerHasLeftTheGroup(t *testing.T) {
	disk, err := storage.Open(t.TempDir(), t.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	r := &Replica{host: stillHost{}, self: 1, log: disk.Log.Group(1)}
	r.Place(&wire.Placement{})
	r.recoverStanding(Unknown, false)
	report := func(from uint64, committed *wire.Config) {
		r.receiveReport(from, &wire.Report{Nonce: r.nonce, Last: &wire.Position{Term: 2, Index: 30 + from}, Config: committed})
	}
	joint := &wire.Config{Index: 30, Voters: []uint64{1, 2, 3}, Outgoing: []uint64{1, 2, 4}}
	report(2, joint)
	report(4, joint)
	if len(r.floors) != 2 {
		t.Fatalf("while both vote, the floors are %v", r.floors)
	}
	report(4, &wire.Config{Index: 31, Voters: []uint64{1, 2, 3}})
	if _, kept := r.floors[2]; !kept || len(r.floors) != 1 {
		t.Errorf("after node 4 has left, the floors are %v", r.floors)
	}
}

// The leader makes it a voter at that point, whatever its peers' logs have grown to.
func TestANewcomerCanVoteOnceItHoldsItsWelcome(t *testing.T) {
	newcomer := &Replica{standing: standing{blank: true, vouched: true, welcomedAt: 28}}
	wiped := &Replica{standing: standing{blank: true, vouched: true}}
	const floorsAhead = 2
	if !newcomer.staysBlank(storage.Point{Term: 4, Index: 27}, floorsAhead) {
		t.Error("a newcomer votes before it holds its welcome")
	}
	if newcomer.staysBlank(storage.Point{Term: 4, Index: 28}, floorsAhead) {
		t.Error("a newcomer that holds its welcome gives no vote")
	}
	if !wiped.staysBlank(storage.Point{Term: 4, Index: 28}, floorsAhead) {
		t.Error("a wiped replica votes before it has reached its floors")
	}
}
