package node

import (
	"slices"
	"sync/atomic"
	"time"

	"intentledger/internal/common/release"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/lanes"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/upkeep"
	"intentledger/internal/server/wire"
)

// control is the control loop. It embeds the shard that runs on it, which has the directory's
// replica and carries its calls and envelopes.
type control struct {
	*shard.Shard
	config Config
	set    *shard.Set
	now    time.Duration // on this loop's clock
	tickAt time.Duration

	copy      directoryCopy
	condition atomic.Pointer[shard.Condition]

	membership
	bootstrap
	contacts
	timekeeping
	balancing
	judging
	spacing
	lining
	shunning
	sampling

	upkeep    upkeep.Upkeep
	diskWatch lanes.Watch
	questions []*question // to the shards, that have a time limit
}

func newControl(c Config, uptime time.Duration, wallMs int64) *control {
	n := &control{config: c}
	n.met, n.joining = map[string]*acquaintance{}, map[string]bool{}
	n.toldAt = map[uint64]time.Duration{}
	n.condition.Store(&shard.Condition{})
	n.copy.publish = c.Env.Publish
	n.observer.Eager = c.SuspectEagerly
	n.set = shard.NewSet(shard.Config{
		Node: shardsNode{n}, Name: c.Self.Name, Run: c.Rand.Uint64(), Level: c.Level, Peers: &peers.Table{},
		Probe: c.Probe, Log: c.Log, IdleBytes: c.IdleBytes, DozeAbove: c.DozeAbove, Ledger: c.Ledger, Replica: c.Replica, Sched: c.Sched,
		AdmitForward: c.AdmitForward, Restored: c.Restored, AfterSurgeBytes: c.AfterSurgeBytes,
	}, lanes.New(c.Disk), c.Loops, uptime, c.Rand)
	n.Shard = n.set.Shards[Control]
	n.startClock(uptime, wallMs)
	n.upkeep.Config = upkeep.Config{Disk: n.Disk(), Log: c.Log, ScrubEvery: c.ScrubEvery, EraseWithin: c.EraseWithin, Whole: n.whole}
	n.upkeep.MayUseFormat3 = func() bool { return n.dir != nil && n.level() >= release.LowestServed }
	n.Disk().State.Pacer.SetShards(len(c.Loops) - 1)
	n.lastVitals = make([]*tally.Vitals, len(c.Loops))
	return n
}

// Advance implements Loop.
func (n *control) Advance(uptime time.Duration, wallMs int64) {
	since := uptime - n.Clock().Uptime
	n.Shard.Advance(uptime, wallMs)
	n.now = n.Clock().Now
	n.observer.RanLate(n.now, since-TickEvery)
	n.readClock(wallMs)
	n.followCopy()
	n.notePass(since)
}

// Flush implements Loop.
func (n *control) Flush() (more bool) {
	if n.now >= n.tickAt {
		n.tickAt = n.now.Truncate(TickEvery) + TickEvery
		n.tick()
	}
	return n.Shard.Flush()
}

// Leave implements Loop.
func (n *control) Leave() (done bool) {
	n.leaving = true
	return n.Shard.Leave()
}

func (n *control) tick() {
	n.tickClock()
	n.tickQuestions()
	if n.dir == nil {
		n.tickBootstrap()
		n.publishCondition()
		return
	}
	n.tickShunning()
	n.tickPeers()
	n.tickBalance()
	n.tickHealth()
	n.tickRoom()
	n.tickLine()
	n.tickBacklogs()
	n.publishCondition()
	n.upkeep.Tick(n.now, n.UnixMs())
	n.tickMembership()
	n.tickLevel()
	n.tickInit()
}

func (n *control) publishCondition() {
	condition := shard.Condition{
		Health:        n.health(),
		Resting:       n.judge.Resting(n.now),
		ReturnGap:     n.judge.ReturnGap(n.now, n.preferred),
		Sick:          n.judge.Sick(),
		MakesRoom:     n.now < n.makesRoomUntil,
		SpareMemory:   n.spareMemory(),
		Dismissals:    n.dismissals,
		Line:          n.lines.News(n.now),
		Backlogged:    n.backlogs.Any(n.now),
		DistrustsKeys: n.config.DistrustsKeys != nil && n.config.DistrustsKeys(),
	}
	n.condition.Store(&condition)
}

func (n *control) anyReport(test func(shard.Report) bool) bool {
	return slices.ContainsFunc(n.set.Shards, func(s *shard.Shard) bool { return test(s.Report()) })
}

func (n *control) whole() bool { return !n.anyReport(func(r shard.Report) bool { return !r.Whole }) }

// shardsNode implements shard.Node.
type shardsNode struct{ n *control }

func (s shardsNode) Directory() *directory.Map          { return s.n.copy.newest.Load() }
func (s shardsNode) Condition() *shard.Condition        { return s.n.condition.Load() }
func (s shardsNode) Send(addr string, e *wire.Envelope) { s.n.config.Env.Send(addr, e) }
func (s shardsNode) Replaced(addr string)               { s.n.config.Env.Replaced(addr) }
func (s shardsNode) ServeOwn(c *Call) bool              { return s.n.serveOwn(c) }

func (s shardsNode) Learn(d *wire.Directory) {
	if !s.n.copy.isNews(d) {
		return
	}
	if level := directory.LevelOf(d); level > s.n.config.Level {
		s.n.Post(func() { s.n.Knows(level) })
		return
	}
	s.n.copy.learn(d)
}
