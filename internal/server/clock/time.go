package clock

import (
	"math"
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// A Reading is of a machine's two clocks at one moment.
type Reading struct {
	WallMs int64
	Uptime time.Duration
}

// Doubt is how far the time may be wrong. It is zero unless the clocks disagree, and no two have agreed since the node started.
type Doubt struct {
	Ahead, Behind time.Duration
	Lasting       bool // Every neighbour has been heard, so only setting a clock can end it.
	ByMiddle      bool // It is lasting, among three clocks or more. Upkeep and accounts go by the middle one, as they did before the start.
}

// Time is what a node knows of the time. Its loops are given copies, which they only read.
type Time struct {
	// Seen is nil until the node has joined a cluster.
	Seen *wire.SeenTime
	// Compared says that the node has heard another's clock since it started, or has no neighbour.
	Compared bool
	Doubt    Doubt

	last   Reading
	steady time.Duration // At the last reading.
	agreed Offset        // From the steady uptime, as all offsets here are.
}

// Steady is the uptime without its jumps. If that has moved much further than the wall clock since the last
// reading, the wall clock is believed.
func (t *Time) Steady(r Reading) time.Duration {
	byUptime, byWall := r.Uptime-t.last.Uptime, time.Duration(r.WallMs-t.last.WallMs)*time.Millisecond
	if byWall > -tolerance && byUptime.Abs() > byWall.Abs()+tolerance {
		return t.steady + byWall
	}
	return t.steady + byUptime
}

// UnixMs is the time to go by.
func (t *Time) UnixMs(r Reading) int64 { return t.agreed.UnixMs(r.WallMs, t.Steady(r)) }

// A Keeper works out a node's Time.
type Keeper struct {
	Time
	startedAt   time.Duration // The uptime of the first reading.
	stoppedAtMs int64         // The last time that the node had stored when it started, or 0.
	everHeard   bool
	confirmed   bool // Two clocks have agreed on the time.
	peers       map[uint64]peerClock
	seenAt      time.Duration // On the loop's clock.
	heard       []uint64      // At the last vote.
	cutOff      bool          // Most neighbours are not heard, and may go by another time.

	stepsAt      time.Duration // The steady uptime at which steps were last looked for.
	stepsCounted bool          // That has been done since the node started.
	stepsDigest  uint64
}

type peerClock struct {
	wall, agreed Offset
	spoke        bool            // It has sent a ping or a pong.
	word         *wire.ClockWord // Nil from a node of level 1.
	behind       *heardClock     // The first of the latest readings, if they show the clock set back.
}

type heardClock struct {
	wall Offset
	at   time.Duration // The steady uptime.
}

// A clock counts as set back once it has run on for this long, with the same offset to within half as much.
const setBackAfter = time.Second

// mayBeLate reports whether a reading may only have waited, in a socket or in a paused sender. One that waited for 8 s
// looks like a clock that was set back by 8 s. But that clock goes on at the same distance, and late envelopes do not.
func (p *peerClock) mayBeLate(now heardClock) bool {
	switch first := p.behind; {
	case !p.spoke || now.wall >= p.wall-Offset(setBackAfter): // Far below the tolerance, or a few late ones would add up to it.
	case first == nil || time.Duration(now.wall-first.wall).Abs() > setBackAfter/2:
		p.behind = &now
		return true
	case now.at-first.at < setBackAfter:
		return true
	}
	p.behind = nil
	return false
}

// NewKeeper takes the node's first reading, and its stored record, which may be nil.
func NewKeeper(r Reading, seen *wire.SeenTime) *Keeper {
	if seen != nil && seen.Steps == nil {
		seen.Steps = &wire.ClockSteps{NowMs: seen.NowMs}
	}
	return &Keeper{
		Time:      Time{Seen: seen, last: r, steady: r.Uptime, agreed: OffsetOf(r.WallMs, r.Uptime)},
		startedAt: r.Uptime, stoppedAtMs: seen.GetSteps().GetNowMs(), peers: map[uint64]peerClock{},
	}
}

// Read begins a pass of the keeper's loop.
func (k *Keeper) Read(r Reading) { k.steady, k.last = k.Steady(r), r }

// AheadBy is how far the node's own clock is from the time that it goes by.
func (k *Keeper) AheadBy() time.Duration {
	return time.Duration(k.last.WallMs-k.UnixMs(k.last)) * time.Millisecond
}

// Hear takes the clocks in a member's envelope.
func (k *Keeper) Hear(e *wire.Envelope) {
	peer := k.peers[e.From]
	wall := OffsetOf(e.WallMs, k.steady)
	if peer.mayBeLate(heardClock{wall, k.steady}) {
		k.peers[e.From] = peer
		return
	}
	peer.wall = wall
	if e.Ping || e.Pong {
		peer.spoke, peer.word, peer.agreed = true, e.Clock, OffsetOf(e.Clock.GetAgreedMs(), k.steady)
	}
	k.peers[e.From] = peer
	k.inherit(e.Clock)
	if s := k.Seen; e.Clock != nil && len(s.GetGaps()) > 0 && s.Gaps[len(s.Gaps)-1].ToMs > e.Clock.SeenFromMs && k.knowsSteps(e.Clock) {
		k.Seen = &wire.SeenTime{FromMs: s.FromMs, NowMs: s.NowMs, Gaps: without(s.Gaps, e.Clock.SeenFromMs, e.Clock.AgreedMs), Steps: s.Steps}
	}
}

// inherit extends a young record backwards by a peer's. A node with a new disk would otherwise count no earlier time.
func (k *Keeper) inherit(word *wire.ClockWord) {
	s := k.Seen
	gapless := word.GetRecordFromMs() != 0 && word.SeenFromMs == word.RecordFromMs
	if s != nil && (gapless || len(word.GetGaps()) > 0) && word.RecordFromMs < s.FromMs {
		k.Seen = &wire.SeenTime{FromMs: word.RecordFromMs, NowMs: s.NowMs, Gaps: union(s.Gaps, without(word.Gaps, s.FromMs, math.MaxInt64)), Steps: s.Steps}
	}
}

// knowsSteps is false if a peer has left its steps out, since it takes this node to have them, and is wrong.
func (k *Keeper) knowsSteps(word *wire.ClockWord) bool {
	return word.SkippedDigest == 0 || word.SkippedDigest == k.stepsDigest || len(word.Skipped) > 0
}

// Word is for a ping or a pong to a peer. It is nil until the keeper has counted.
func (k *Keeper) Word(to uint64) *wire.ClockWord {
	if k.seenAt == 0 {
		return nil
	}
	word := &wire.ClockWord{AgreedMs: k.Seen.NowMs, Confirmed: k.confirmed, SeenFromMs: seenFromMs(k.Seen), SkippedDigest: k.stepsDigest}
	word.BackFromMs, word.StoppedAtMs = k.Seen.Steps.GetBackFromMs(), k.stoppedAtMs
	if word.RecordFromMs = k.Seen.FromMs; k.peers[to].word.GetRecordFromMs() > k.Seen.FromMs {
		word.Gaps = without(k.Seen.Gaps, k.peers[to].word.RecordFromMs, math.MaxInt64)
	}
	if k.peers[to].word.GetSkippedDigest() != k.stepsDigest {
		word.Skipped = k.Seen.Steps.GetSkipped()
	}
	return word
}

// Vote agrees on the time with the members that have been heard of late.
func (k *Keeper) Vote(heard []uint64, neighbours int) {
	var peers []peerClock
	var walls []Offset
	for _, id := range heard {
		if peer := k.peers[id]; peer.spoke {
			peers, walls = append(peers, peer), append(walls, peer.wall)
		}
	}
	own, before := OffsetOf(k.last.WallMs, k.steady), k.agreed
	k.heard, k.cutOff = heard, 2*len(peers) < neighbours
	k.everHeard = k.everHeard || len(peers) > 0
	k.Compared = k.everHeard || neighbours == 0
	if k.confirmed || len(peers) == 0 {
		k.agreed = before.Vote(own, walls, neighbours)
		return
	}
	tieBreaker, isConfirmed := k.tieBreaker(own, peers)
	k.agreed = tieBreaker.Vote(own, walls, neighbours)
	walls = append(walls, own)
	earliest, latest := slices.Min(walls), slices.Max(walls)
	agreeing := len(slices.DeleteFunc(walls, k.agreed.Outvotes))
	k.confirmed = agreeing >= 2 || isConfirmed && !k.agreed.Outvotes(tieBreaker)
	k.Doubt = Doubt{}
	if !k.confirmed {
		k.Doubt = Doubt{Ahead: time.Duration(k.agreed - earliest), Behind: time.Duration(latest - k.agreed), Lasting: len(peers) >= neighbours}
		if k.Doubt.Lasting && len(peers) >= 2 { // Most clocks are wrong. Going by the earliest would stop all upkeep for good.
			k.Doubt.Ahead, k.Doubt.ByMiddle = 0, true
		}
	}
}

// tieBreaker is for a node whose own time counts for nothing yet. It is a peer's confirmed time, or else the earliest clock
// that has not gone back since the nodes stopped. That one is wrong by no more than they were down, and a later one may
// be wrong by years. If all have gone back, it is the latest.
func (k *Keeper) tieBreaker(own Offset, peers []peerClock) (o Offset, isConfirmed bool) {
	walls, stoppedAtMs := []Offset{own}, k.stoppedAtMs
	for _, peer := range peers {
		if peer.word.GetConfirmed() {
			return peer.agreed, true
		}
		walls, stoppedAtMs = append(walls, peer.wall), max(stoppedAtMs, peer.word.GetStoppedAtMs())
	}
	o = slices.Max(walls)
	for _, wall := range walls {
		if stoppedAtMs != 0 && wall >= OffsetOf(stoppedAtMs-tolerance.Milliseconds(), k.startedAt) {
			o = min(o, wall)
		}
	}
	return o, false
}

// Count moves Seen on. now is on the loop's clock, which counts neither pauses nor jumps. It reports whether
// the time has stepped, here or at a peer, after which Seen must be stored at once.
func (k *Keeper) Count(now time.Duration) (stepped bool) {
	before, nowMs, elapsedMs := k.Seen, k.UnixMs(k.last), int64(0)
	if k.seenAt != 0 {
		elapsedMs = (now - k.seenAt).Milliseconds()
	}
	seen := advance(before, nowMs, elapsedMs)
	if k.cutOff && before != nil {
		seen.Gaps = with(seen.Gaps, before.NowMs, nowMs)
	}
	if k.Compared {
		seen.Steps, stepped = k.countSteps(seen.Steps, nowMs)
	}
	if stepped || k.seenAt == 0 {
		k.stepsDigest = digest(seen.Steps.GetSkipped())
	}
	k.Seen, k.seenAt = seen, max(now, 1)
	return stepped || nowMs+leastStepMs <= before.GetNowMs()
}

// countSteps takes no steps from a peer that goes by another time. It may be about to undo them.
func (k *Keeper) countSteps(steps *wire.ClockSteps, nowMs int64) (_ *wire.ClockSteps, stepped bool) {
	if !k.stepsCounted {
		k.stepsAt = k.steady
	}
	steps, stepped = noteSteps(steps, nowMs, (k.steady - k.stepsAt).Milliseconds(), !k.stepsCounted)
	k.stepsAt, k.stepsCounted = k.steady, true
	for _, id := range k.heard {
		if peer := k.peers[id]; (len(peer.word.GetSkipped()) > 0 || peer.word.GetBackFromMs() > steps.BackFromMs) && !peer.agreed.Outvotes(OffsetOf(nowMs, k.steady)) {
			var news bool
			steps, news = learnSteps(steps, peer.word)
			stepped = stepped || news
		}
	}
	return steps, stepped
}
