package standing

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// disk implements Log. A copy of it is a backup.
type disk struct {
	last       storage.Point
	term, vote uint64
	standing   []byte
}

func (d *disk) Last() storage.Point                    { return d.last }
func (d *disk) HardState() (term, vote, commit uint64) { return d.term, d.vote, 0 }
func (d *disk) SetHardState(term, vote, _ uint64)      { d.term, d.vote = term, vote }
func (d *disk) Standing() []byte                       { return d.standing }
func (d *disk) SetStanding(standing []byte)            { d.standing = standing }

// owner is member 1. Its disk syncs at once.
type owner struct {
	disk      disk
	config    *wire.Config
	placement *wire.Placement
	now       time.Duration
	unixMs    int64
	random    *rand.Rand
}

func (o *owner) Now() time.Duration         { return o.now }
func (o *owner) UnixMs() int64              { return o.unixMs }
func (o *owner) Rand() *rand.Rand           { return o.random }
func (o *owner) Synced() storage.Point      { return o.disk.last }
func (o *owner) Placement() *wire.Placement { return o.placement }

var founders = &wire.Config{Index: 1, Plan: 1, Settled: true, Voters: []uint64{1, 2, 3}}

func at(index uint64) storage.Point { return storage.Point{Term: 2, Index: index} }

// newVoter returns a founder of a group of three, whose log ends at 10.
func newVoter() *owner {
	o := &owner{
		disk: disk{last: at(10), term: 2}, config: founders, random: rand.New(rand.NewPCG(1, 1)),
		placement: &wire.Placement{Plan: 1, Settled: 1, Target: founders.Voters},
	}
	o.start(Founding)
	return o
}

// newNewcomer returns one that is to replace member 4.
func newNewcomer() *owner {
	placement := &wire.Placement{Plan: 2, Settled: 1, Target: []uint64{1, 2, 3}, Leaving: []uint64{4}, Joining: 1}
	return &owner{config: &wire.Config{}, placement: placement, random: rand.New(rand.NewPCG(1, 1))}
}

func welcome(index, nonce uint64) *wire.Config {
	return &wire.Config{Index: index, Plan: 2, Voters: []uint64{2, 3, 4}, Learners: []*wire.Learner{{Id: 1, Nonce: nonce}}}
}

func (o *owner) wipe() { o.disk, o.config = disk{}, &wire.Config{} }

func (o *owner) start(trust Trust) *Standing {
	s := New(1, &o.disk, o, slog.New(slog.DiscardHandler))
	s.Recover(Start{Trust: trust, Committed: o.config})
	return s
}

func (o *owner) appendThrough(s *Standing, index uint64) {
	o.disk.last = at(index)
	s.Appended()
	s.Synced()
}

func report(s *Standing, from, last uint64, committed *wire.Config, pending ...*wire.Config) (vouches bool) {
	return s.Receive(from, &wire.Report{Nonce: s.Nonce(), Term: 2, Last: Position(at(last)), Config: committed, Pending: pending})
}

func expectPeers(t *testing.T, what string, got []uint64, want ...uint64) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s: %v, want %v", what, got, want)
	}
}

func TestOnlyTheWitnessVouchesAtOnce(t *testing.T) {
	for trust, want := range map[Trust]bool{Witnessed: true, Unknown: false, Restored: false} {
		if got := newVoter().start(trust).Vouched(); got != want {
			t.Errorf("with trust %d, vouched is %v", trust, got)
		}
	}
}

func TestTheWitnessDoesNotVouchForAReplicaThatWasWaiting(t *testing.T) {
	o := newVoter()
	o.start(Unknown)
	if o.start(Witnessed).Vouched() {
		t.Error("a second start passes an old disk")
	}
}

func TestTheLastVoterToReportVouchesAndTheVoteIsSpent(t *testing.T) {
	o := newVoter()
	s := o.start(Unknown)
	expectPeers(t, "asked", s.PeersToAsk(), 2, 3)
	expectPeers(t, "asked again at once", s.PeersToAsk())
	if s.Receive(2, &wire.Report{Nonce: s.Nonce(), Term: 7, Config: founders}) {
		t.Fatal("one peer of two vouches")
	}
	expectPeers(t, "unreported", s.Unreported(), 3)
	if report(s, 3, 10, founders) {
		t.Fatal("one round vouches")
	}
	expectPeers(t, "asked in the second round", s.PeersToAsk(), 2, 3)
	if report(s, 2, 10, founders) || !report(s, 3, 10, founders) || !s.Good() {
		t.Fatal("both peers do not vouch")
	}
	if o.disk.term != 7 || o.disk.vote != 1 {
		t.Errorf("it goes on in term %d, with a vote for %d", o.disk.term, o.disk.vote)
	}
	if report(s, 3, 10, founders) {
		t.Error("a repeated report would start Raft twice")
	}
	o.now += AskEvery
	expectPeers(t, "asked afterwards", s.PeersToAsk())
}

func TestAReportToAnEarlierStartCountsForNothing(t *testing.T) {
	o := newVoter()
	earlier, s := o.start(Unknown), o.start(Unknown)
	s.Receive(2, &wire.Report{Nonce: earlier.Nonce(), Config: founders})
	expectPeers(t, "unreported", s.Unreported(), 2, 3)
}

func TestAVoterThatIsOnlyInAPeersLogMustReportToo(t *testing.T) {
	s := newVoter().start(Unknown)
	joint := &wire.Config{Index: 12, Plan: 2, Voters: []uint64{1, 2, 4}, Outgoing: founders.Voters}
	for range 2 {
		if report(s, 2, 12, founders, joint) || report(s, 3, 10, founders) {
			t.Error("it is vouched for without member 4")
		}
	}
	expectPeers(t, "unreported", s.Unreported(), 4)
}

func TestAConfigFromBeforeTheSettledPlanVouchesForNobody(t *testing.T) {
	o := newVoter()
	o.placement = &wire.Placement{Plan: 2, Settled: 2, Target: []uint64{1, 4, 5}}
	s := o.start(Unknown)
	unsettled := &wire.Config{Index: 9, Plan: 2, Voters: founders.Voters}
	for range 2 {
		if report(s, 2, 10, unsettled) || report(s, 3, 10, unsettled) {
			t.Error("voters that may have been replaced vouch")
		}
	}
}

func TestAnOldDiskVotesOnlyForLogsThatReachItsFloors(t *testing.T) {
	o := newVoter()
	s := o.start(Unknown)
	for range 2 {
		report(s, 2, 15, founders)
		report(s, 3, 20, founders)
	}
	s = o.start(Witnessed) // The floors are stored.
	if s.MayVoteFor(at(19)) || !s.MayVoteFor(at(20)) || !s.MayVoteFor(storage.Point{Term: 3, Index: 11}) {
		t.Errorf("its floors are %v", s.floors)
	}
	o.appendThrough(s, 15)
	expectPeers(t, "floors at entry 15", s.FloorPeers(), 3)
	o.appendThrough(s, 20)
	if !s.Good() || !o.start(Witnessed).Good() {
		t.Error("it has reached its floors, and still waits")
	}
}

func TestAFloorFollowsItsPeersLogDownButNotUp(t *testing.T) {
	s := newVoter().start(Unknown)
	report(s, 2, 20, founders)
	report(s, 2, 30, founders)
	if !s.MayVoteFor(at(20)) {
		t.Error("the floor rose, so a busy group could never be caught up with")
	}
	report(s, 2, 15, founders)
	if !s.MayVoteFor(at(15)) || s.MayVoteFor(at(14)) {
		t.Errorf("the floors are %v", s.floors)
	}
}

// The voter that leaves may have the longest log. It never leads, so nobody could catch up with it.
func TestAFloorIsDroppedOnceItsPeerHasLeftTheGroup(t *testing.T) {
	s := newVoter().start(Unknown)
	joint := &wire.Config{Index: 30, Voters: []uint64{1, 2, 3}, Outgoing: []uint64{1, 2, 4}}
	report(s, 2, 32, joint)
	report(s, 4, 34, joint)
	expectPeers(t, "floors while both vote", s.FloorPeers(), 2, 4)
	report(s, 4, 34, &wire.Config{Index: 31, Voters: []uint64{1, 2, 3}})
	expectPeers(t, "floors after member 4 has left", s.FloorPeers(), 2)
}

func TestAnEmptyDiskGivesNoVoteBeforeItHasReachedItsFloors(t *testing.T) {
	o := newVoter()
	o.wipe()
	s := o.start(Unknown)
	for range 2 {
		report(s, 2, 20, founders)
		report(s, 3, 20, founders)
	}
	o.appendThrough(s, 19)
	if !s.Vouched() || s.MayVoteFor(at(99)) || o.start(Witnessed).MayVoteFor(at(99)) || !s.MayHaveLostEntries() {
		t.Error("it takes part before it has been rebuilt")
	}
	o.disk.last = at(20)
	s.Appended() // The process ends before Synced, and after the acknowledgement may have left.
	if !o.start(Witnessed).MayVoteFor(at(20)) {
		t.Error("it holds all the data, and counts as empty")
	}
}

// The leader makes it a voter at that point, whatever its peers' logs have grown to.
func TestANewcomerVotesOnceItHoldsItsWelcome(t *testing.T) {
	o := newNewcomer()
	s := o.start(Unknown)
	if report(s, 2, 40, welcome(20, s.Nonce()+1)) || !s.Newcomer() {
		t.Fatal("the welcome of an earlier start vouches")
	}
	if !report(s, 2, 40, welcome(28, s.Nonce())) {
		t.Fatal("its own welcome does not vouch")
	}
	s = o.start(Witnessed)
	o.appendThrough(s, 27)
	if s.MayVoteFor(at(40)) {
		t.Error("it votes before it holds its welcome")
	}
	o.appendThrough(s, 28)
	if !s.MayVoteFor(at(40)) || s.MayVoteFor(at(39)) {
		t.Error("it holds its welcome, and does not vote by its floors")
	}
}

// The disk may be a copy from before it became a voter, so that old welcome is no substitute for reports.
func TestAStoredWelcomeVouchesForNoLaterStart(t *testing.T) {
	o := newNewcomer()
	first := o.start(Unknown)
	report(first, 2, 40, welcome(28, first.Nonce()))
	if report(o.start(Unknown), 2, 40, welcome(28, first.Nonce())) {
		t.Error("a disk that may be old takes part")
	}
}

func TestDisksThatArePutBackTwiceUseNoTermAgain(t *testing.T) {
	var last uint64
	for _, unixMs := range []int64{1_800_000_000_000, 1_800_000_001_000} {
		o := newVoter()
		o.unixMs = unixMs
		s := o.start(Restored)
		if o.disk.term <= last+TermsSkipped {
			t.Errorf("it starts in term %d, and the lost history reached %d", o.disk.term, last)
		}
		last = s.Overrule()
	}
}

func TestAnOperatorOverrulesOnlyThePeersThatAreGone(t *testing.T) {
	o := newVoter()
	s := o.start(Unknown)
	report(s, 2, 20, founders)
	report(s, 3, 30, founders)
	o.now += goneAfter + 1
	report(s, 2, 20, founders)
	s.Overrule()

	s = o.start(Witnessed)
	expectPeers(t, "floors", s.FloorPeers(), 2)
	if !s.Vouched() || o.disk.term != 2+TermsSkipped {
		t.Errorf("vouched is %v in term %d", s.Vouched(), o.disk.term)
	}
}

func TestAHoldIsOwedUntilItIsCommitted(t *testing.T) {
	o := newVoter()
	s := o.start(Restored)
	restored := s.OwedHolds()[0]
	s.OweHold(7)
	s.OweHold(7)
	inAMessage := s.OwedHolds()
	s.DropHolds(func(cause uint64) bool { return cause == restored })
	expectPeers(t, "owed after a restart", o.start(Unknown).OwedHolds(), 7)
	expectPeers(t, "in a message on its way", inAMessage, restored, 7)
}

func TestALogThatLostItsEndCannotTestifyUntilItHasCaughtUp(t *testing.T) {
	o := newVoter()
	New(1, &o.disk, o, nil).Recover(Start{Trust: Unknown, LostRecords: true, Committed: founders})
	s := o.start(Unknown) // This opening finds no damage.
	for range 2 {
		report(s, 2, 12, founders)
		report(s, 3, 10, founders)
	}
	if !s.MayHaveLostEntries() {
		t.Error("it would say that entry 11 was never here")
	}
	o.appendThrough(s, 12)
	if s.MayHaveLostEntries() {
		t.Error("it has caught up, and is still unsure")
	}
}

func TestAMalformedStandingIsDamage(t *testing.T) {
	o := newVoter()
	o.disk.standing = []byte{0xff}
	err := storage.CatchDamage(func() error {
		o.start(Witnessed)
		return nil
	})
	if !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("the error is %v", err)
	}
}

func TestARestoredNewcomerIsStrandedLikeAnyEmptyVoter(t *testing.T) {
	o := newNewcomer()
	first := o.start(Unknown)
	report(first, 2, 40, welcome(28, first.Nonce()))
	o.placement = &wire.Placement{Plan: 1, Settled: 1, Target: founders.Voters}
	s := o.start(Restored)
	report(s, 2, 10, founders)
	if !s.Stranded(func(id uint64) bool { return id == 3 }) {
		t.Error("it counts on a welcome that its group has lost")
	}
}

func TestASoleVoterIsVouchedForOnceTheDirectoryAgreesWithIt(t *testing.T) {
	o := newVoter()
	o.config = &wire.Config{Index: 1, Plan: 1, Settled: true, Voters: []uint64{1}}
	o.placement = &wire.Placement{Plan: 2, Settled: 2, Target: []uint64{2}}
	s := o.start(Restored)
	if s.Reconsider() {
		t.Fatal("it is vouched for under a Config that its group has left")
	}
	o.placement = &wire.Placement{Plan: 3, Target: []uint64{1}}
	if !s.Reconsider() {
		t.Error("it waits, though it has nobody to ask")
	}
}

func TestAFloorFromARemovedPeerStrandsAReplica(t *testing.T) {
	o := newVoter()
	s := o.start(Restored)
	for range 2 {
		report(s, 2, 10, founders)
		report(s, 3, 20, founders)
	}
	o.now += 2 * goneAfter
	if s.Stranded(func(uint64) bool { return false }) || !s.Stranded(func(id uint64) bool { return id == 3 }) {
		t.Error("it must wait for a silent member, and not for a removed one")
	}
}

func TestALaterPlanOutranksTheLongerLogOfALostHistory(t *testing.T) {
	o := newVoter()
	o.config = &wire.Config{Index: 9, Plan: 4, Settled: true, Voters: []uint64{1, 2, 4}}
	o.placement = &wire.Placement{Plan: 1000, Settled: 1000, Target: founders.Voters}
	s, since := o.start(Restored), &wire.Config{Index: 5, Plan: 1000, Settled: true, Voters: founders.Voters}
	report(s, 2, 8, since)
	report(s, 3, 8, since)
	report(s, 2, 8, since)
	if !report(s, 3, 8, since) {
		t.Error("it waits for the voters of a history that was given up")
	}
}
