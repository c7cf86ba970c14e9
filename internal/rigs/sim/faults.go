package sim

import (
	"math"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

// maxDrift is how much faster than true time a monotonic clock may run.
const maxDrift = 1.2

const (
	clockJump       = "a wall clock jumps"
	oneWrongClock   = "one clock is 30 hours wrong"
	clockDrifts     = "a clock drifts"
	needlessVouch   = "an operator vouches for an intact disk"
	vouchForRecount = "an operator vouches, so accounts are recounted"
	nodeJoins       = "a node joins"
	nodeIsDrained   = "a node is drained"
)

type fault struct {
	name   string
	strike func(a *actor, m *machine)
}

var (
	drain         = fault{nodeIsDrained, (*actor).drainNode}
	falseMajority = fault{"a false majority is staged", (*actor).stageFalseMajority}
	severalDisks  = fault{"several disks are damaged at once", (*actor).damageSeveralDisks}
	oldProcess    = fault{"a frozen node is replaced, and comes back", (*actor).replaceFrozenNode}
	churn         = []fault{drain, drain, falseMajority, falseMajority, oldProcess}
)

var allFaults = []fault{
	{"nodes lose messages", storm(false, weather{loss: 0.4})},
	{"nodes repeat messages", storm(false, weather{repeat: 0.4})},
	{"nodes delay and reorder messages", storm(false, weather{delay: 0.6, repeat: 0.1})},
	{"clients lose messages", storm(true, weather{loss: 0.4})},
	{"clients repeat and delay messages", storm(true, weather{repeat: 0.6, delay: 0.3})},

	{"a node's envelopes reach another", func(a *actor, m *machine) {
		m.misaddressedTo = pick(a.dice, a.others(m)...)
		a.forAWhile(func() { m.misaddressedTo = nil })
	}},
	{"a node is cut off", func(a *actor, m *machine) { a.forAWhile(a.part(m)) }},
	{"the network splits", func(a *actor, m *machine) { a.forAWhile(a.part(a.some(m)...)) }},
	{"a node cannot send", func(a *actor, m *machine) { a.forAWhile(a.cut([]*machine{m}, a.others(m))) }},
	{"a node cannot hear", func(a *actor, m *machine) { a.forAWhile(a.cut(a.others(m), []*machine{m})) }},
	{"some links break", func(a *actor, m *machine) {
		a.forAWhile(a.cut([]*machine{m}, a.some(m)))
		a.forAWhile(a.cut(a.some(m), []*machine{m}))
	}},

	{"a node pauses", pause(one)},
	{"several nodes pause", pause((*world).some)},
	{"a node's shards stall", func(a *actor, m *machine) { a.forAWhile(m.stallShards()) }},
	{"one shard stalls", (*actor).stallOneShard},
	{"a leader pauses in the middle of a read", (*actor).pauseReader},
	{oneWrongClock, (*actor).setOneClockWrong},
	{clockJump, func(a *actor, m *machine) {
		a.severalWrong = true
		m.wallMs += (pick(a.dice, time.Second, time.Hour, 1000*time.Hour) * pick[time.Duration](a.dice, -1, 1)).Milliseconds()
	}},
	{clockDrifts, func(a *actor, m *machine) {
		a.drifts, m.rate = true, pick(a.dice, 1/maxDrift, 0.97, 1.03, maxDrift)
	}},

	{"a process is killed", stop(one, (*machine).kill)},
	{"a process is asked to stop", func(_ *actor, m *machine) { m.terminate() }},
	{"a machine crashes but keeps its witness", stop(one, (*machine).crash)},
	{"a machine loses power", stop(one, (*machine).cutPower)},
	{"several machines crash", stop((*world).some, anyEnd)},
	{"all machines crash", stop(all, anyEnd)},
	{"all machines lose power", stop(all, (*machine).cutPower)},

	{"a disk fails once", func(a *actor, m *machine) { m.disk.Fail(a.IntN(6)) }},
	{"a disk is full", func(a *actor, m *machine) { a.forAWhile(m.fill()) }},
	{"a disk is slow", func(a *actor, m *machine) {
		which := anyLane(a)
		m.slow[which]++
		a.forAWhile(func() { m.slow[which]-- })
	}},
	{"a disk hangs", func(a *actor, m *machine) {
		which := anyLane(a)
		m.hang(which)
		a.mendAfter(a.between(100*ms, 4*time.Second), func() { m.unhang(which) })
	}},

	{"a disk is wiped", (*actor).wipeDisk},
	{"a disk is rolled back", (*actor).rollDiskBack},
	{"a disk is corrupted", (*actor).corruptDisk},
	severalDisks,
	falseMajority,
	oldProcess,

	{"nodes change their release", (*actor).changeRelease},
	{"a leader runs ahead and is deposed", (*actor).deposeLeaderAhead},

	{nodeJoins, (*actor).addNode},
	drain,
	{needlessVouch, (*actor).vouchNeedlessly},
}

func storm(clients bool, worst weather) func(*actor, *machine) {
	return func(a *actor, _ *machine) {
		sky, force := &a.peerWeather, a.Float64()
		if clients {
			sky = &a.clientWeather
		}
		*sky = weather{worst.loss * force, worst.repeat * force, worst.delay * force}
		a.mendAfter(a.between(200*ms, 5*time.Second), func() { *sky = weather{} })
	}
}

func stop(victims func(*world, *machine) []*machine, how func(*machine)) func(*actor, *machine) {
	return func(a *actor, aimed *machine) {
		for _, m := range victims(a.world, aimed) {
			how(m)
			a.forAWhile(m.start)
		}
	}
}

func pause(victims func(*world, *machine) []*machine) func(*actor, *machine) {
	return func(a *actor, aimed *machine) {
		for _, m := range victims(a.world, aimed) {
			m.pause()
			a.forAWhile(m.resume)
		}
	}
}

// pauseReader leaves a leader with its followers' confirmations unread until it has been replaced.
func (a *actor) pauseReader(*machine) {
	if len(a.trips) == 0 {
		return
	}
	t := a.trips[len(a.trips)-1]
	if m := a.history.leader(a.history.dir.Partition(t.task)); m != nil {
		m.process.submit(a.command(&v1.GetTaskRequest{Task: t.task}), func(*wire.Reply) {})
		a.sleep(2 * a.loopTime)
		m.pause()
		a.mendAfter(a.between(600*ms, 2*time.Second), m.resume)
	}
}

// deposeLeaderAhead lets a leader go on judging what none of its followers hears. It still hears
// their last acknowledgements, and their successor's entries then overwrite its own.
func (a *actor) deposeLeaderAhead(*machine) {
	if m := a.history.leader(a.anyGroup()); m != nil {
		a.mendAfter(a.between(450*ms, 1500*ms), a.cut([]*machine{m}, a.others(m)))
	}
}

func one(_ *world, m *machine) []*machine { return []*machine{m} }

func all(w *world, _ *machine) []*machine { return w.machines }

func anyEnd(m *machine) { pick(m.w.dice, m.kill, m.crash, m.cutPower)() }

func anyLane(a *actor) node.Lane { return pick(a.dice, node.LogLane, node.LogLane, node.StateLane) }

// fill makes writes fail, in this process and the next ones.
func (m *machine) fill() (mend func()) {
	m.full++
	m.disk.Fail(m.w.IntN(4))
	return func() {
		if m.full--; m.full == 0 {
			m.disk.Fail(math.MaxInt32)
		}
	}
}

func (w *world) fastestClock() float64 {
	if w.drifts {
		return maxDrift
	}
	return 1
}
