package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/lanes"
	"intentledger/internal/server/node"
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

// stayFull fills a disk to the last byte, and waits until its partition does without it.
func (s scene) stayFull(full *machine) (mend func()) {
	mend = s.leaveRoom(0, full)
	for _, group := range full.groups() {
		if group != directory.Group {
			s.recovers(4*time.Second, group, s.others(full)...)
		}
	}
	s.within(3*time.Second, "its disk counts as stalled", func() bool { return s.vitals(full).DiskStalled })
	return mend
}

func backlogOf(m *machine) (bytes int) {
	for _, l := range m.process.loops {
		bytes = max(bytes, l.Loop.(interface{ Disk() *lanes.User }).Disk().Backlog())
	}
	return bytes
}

func TestADiskThatStaysFullHoldsLittleMemory(t *testing.T) {
	shape := set(3, 3, 2)
	shape.backlogBytes = 256 << 10
	play(t, shape, func(s scene) {
		full := pick(s.dice, s.machines...)
		mend := s.stayFull(full)
		before := backlogOf(full)
		s.startClients()
		s.sleep(8 * time.Second)
		if s.chance(0.5) { // The others then ask it for its vote, again and again.
			pick(s.dice, s.others(full)...).kill()
			s.sleep(8 * time.Second)
		}
		after := backlogOf(full)
		s.expect(after <= before+shape.backlogBytes/16, "what waits for its disk has grown from %d bytes to %d", before, after)
		mend()
	})
}

func TestADiskThatStaysFullStopsNoTaskWhenItsNodeIsShortOfMemory(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		full := pick(s.dice, s.machines...)
		mend := s.stayFull(full)
		full.memoryShort, full.growthPerS = true, 1
		s.sleep(time.Second)
		s.expect(s.begins(s.history.leader(1), 1), "no task begins")
		s.book(s.tripIn(1))
		full.memoryShort, full.growthPerS = false, 0
		mend()
	})
}

func TestADiskThatStaysFullHasItsReplicasRebuilt(t *testing.T) {
	shape := set(5, 3, 4)
	shape.repairAfter = 2 * time.Second
	play(t, shape, func(s scene) {
		s.startClients()
		full := pick(s.dice, s.holders(1)...)
		mend := s.stayFull(full)
		s.within(20*time.Second, "its replicas are elsewhere", func() bool { return len(full.groups()) == 0 })
		second := pick(s.dice, s.holders(1)...)
		second.cutPower()
		s.recovers(2*time.Second, 1, s.others(full, second)...)
		mend()
		s.within(20*time.Second, "it has replicas again", func() bool { return len(full.groups()) > 0 })
	})
}

func TestADiskThatStaysFullIsGivenUpAsATarget(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		drained, full := s.stallMove()
		full.start()
		defer s.leaveRoom(0, full)()
		s.within(20*time.Second, "the move has gone elsewhere", func() bool { return len(drained.groups())+len(full.groups()) == 0 })
	})
}

func TestADiskThatStaysAtItsReserveIsGivenNoReplica(t *testing.T) {
	play(t, set(4, 3, 1), func(s scene) {
		short := s.others(s.holders(1)...)[0]
		short.space = diskroom.Space{Free: diskReserve * 3 / 4, Reserve: diskReserve}
		s.sleep(20 * time.Second) // It pings the directory's leader now and then.
		s.drain(pick(s.dice, s.holders(1)...), false)
		s.sleep(3 * time.Second)
		s.expect(!slices.Contains(short.groups(), 1), "it is given the partition")
		short.space = diskroom.Space{}
		s.within(20*time.Second, "it is given the partition", func() bool { return slices.Contains(short.groups(), 1) })
	})
}

func TestAShortStallBesideACutLinkLosesNoNode(t *testing.T) {
	shape := set(4, 3, 4)
	shape.repairAfter = 5 * time.Second
	play(t, shape, func(s scene) {
		s.startClients()
		ends := s.others(s.history.leader(directory.Group))
		defer s.cut(ends[:1], ends[1:])()
		s.sleep(shape.repairAfter + time.Second)
		ends[0].hang(node.LogLane)
		defer ends[0].unhang(node.LogLane)
		for range 35 {
			s.sleep(100 * ms)
			s.expect(!s.history.dir.Named(ends[0].member.Name).Lost, "it is called lost")
		}
	})
}
