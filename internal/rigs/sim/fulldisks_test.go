package sim

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	diskroom "intentledger/internal/server/room"
	"intentledger/internal/server/wire"
)

func TestSeedsWithFullDisks(t *testing.T) {
	t.Parallel()
	waits := 0
	for r := range Sweep(firstSeedWithFullDisks, *seeds/6, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
		waits += r.Counts["disk: a lane waits for room"]
	}
	if waits == 0 {
		t.Error("no disk was full")
	}
}

func (s scene) leaveRoom(free int64, machines ...*machine) (mend func()) {
	var mends []func()
	each(machines, func(m *machine) { mends = append(mends, m.leaveRoom(free)) })
	s.sleep(500 * ms)
	return func() {
		for _, mend := range mends {
			mend()
		}
		s.sleep(500 * ms)
	}
}

// refusesForRoom demands that a step of a task is refused with a node's name and a time to retry.
func (s scene) refusesForRoom(t *trip, named string) {
	begin := &v1.BeginRequest{Task: t.task, Step: s.unique("s"), AttemptId: s.unique("a"), LeaseMs: 1000}
	var reply *wire.Reply
	s.request("agent", s.history.leader(1), s.command(begin), patience, func(r *wire.Reply) { reply = r })
	s.within(patience, "it is answered", func() bool { return reply != nil })
	got := reply.GetResult().GetError()
	s.expect(got.GetCode() == uint32(connect.CodeResourceExhausted) && got.Refusal.GetRetryAfterMs() > 0 &&
		strings.Contains(got.Message, "disk of node "+named), "a step of %s got %v", t.task, reply)
}

func TestDisksThatFillTogetherRefuseNewWorkAndFinishTheOld(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		first := s.book(trip)

		mend := s.leaveRoom(diskReserve*7/8, s.machines...)
		s.refusesForRoom(s.tripIn(1), "n")
		agent := s.begin(trip, "hotel", time.Minute)
		mend()

		mend = s.leaveRoom(diskReserve*3/8, s.machines...)
		s.refusesForRoom(trip, "n")
		commit := s.claim(agent, "fencing", night(-1)).send()
		commit.Finish, agent.gone = true, true
		s.expect(s.do(commit).GetCommit().GetFinished(), "the commit is refused")
		s.lists(trip, first, commit.Token)
		s.expect(s.try(s.machines[0], statusCommand(), patience).GetStatus().GetServing(), "the status is not serving")
		s.expect(s.vitals(s.machines[0]).Room == diskroom.Scarce, "the vitals do not show it")
		mend()

		s.book(s.tripIn(1))
	})
}

func TestOneFullDiskStopsNewTasksOnlyOnceItsGroupNeedsIt(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		full := pick(s.dice, s.machines...)
		mend := s.leaveRoom(0, full)
		s.recovers(4*time.Second, 1, s.others(full)...)
		s.book(s.tripIn(1))
		mend()
		s.settle()

		mend = s.leaveRoom(diskReserve*3/4, full)
		s.book(s.tripIn(1))
		pick(s.dice, s.others(full)...).kill()
		s.sleep(2 * time.Second)
		s.refusesForRoom(s.tripIn(1), full.member.Name)
		mend()
	})
}

func TestDisksThatAreWhollyFullServeAgainWithTheRoom(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		token := s.book(trip)
		mend := s.leaveRoom(0, s.machines...)
		s.expect(!s.writes(s.machines[0], 1, 3*time.Second), "a full disk takes a write")
		restart(s.some(s.machines[1]))
		s.sleep(12 * time.Second)
		mend()
		s.recovers(5*time.Second, 1, s.machines...)
		s.lists(trip, token)
	})
}
