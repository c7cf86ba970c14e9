package clock

import (
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

func TestAStartWithASlowClockThatIsOutvotedAtOnceRestartsNoRetention(t *testing.T) {
	const closedMs, nowMs, behindMs = 1 << 40, 1<<40 + 60_000, 8 * 24 * 3_600_000
	k := NewKeeper(Reading{WallMs: nowMs - behindMs, Uptime: time.Second}, &wire.SeenTime{FromMs: closedMs, NowMs: nowMs})
	for pass := range 3 {
		var heard []uint64
		if pass > 0 {
			heard = []uint64{2, 3}
		}
		for _, peer := range heard {
			k.Hear(&wire.Envelope{From: peer, WallMs: nowMs, Ping: true, Clock: &wire.ClockWord{AgreedMs: nowMs, Confirmed: true, SeenFromMs: closedMs}})
		}
		k.Vote(heard, 2)
		k.Count(time.Second)
	}
	if passed := PassedMs(k.Seen, closedMs); passed != nowMs-closedMs {
		t.Errorf("of %d ms that its peers saw pass, %d count", nowMs-closedMs, passed)
	}
}

// A pair is two nodes whose wall clocks move together.
type pair struct {
	keepers [2]*Keeper
	now     Reading
}

func newPair() *pair {
	now := Reading{WallMs: 1 << 40, Uptime: time.Second}
	return &pair{keepers: [2]*Keeper{NewKeeper(now, nil), NewKeeper(now, nil)}, now: now}
}

func (p *pair) pass(d, step time.Duration) {
	p.now = Reading{WallMs: p.now.WallMs + (d + step).Milliseconds(), Uptime: p.now.Uptime + d}
	for i, k := range p.keepers {
		k.Read(p.now)
		k.Hear(&wire.Envelope{From: uint64(1 - i), WallMs: p.now.WallMs, Ping: true, Clock: p.keepers[1-i].Word(uint64(i))})
		k.Vote([]uint64{uint64(1 - i)}, 1)
		k.Count(p.now.Uptime)
	}
}

func TestTimeCountsBetweenHourlySteps(t *testing.T) {
	p := newPair()
	p.pass(time.Second, 0)
	closedMs, began := p.now.WallMs, p.now.Uptime
	for range 30 * 24 {
		p.pass(time.Hour, 0)
		p.pass(time.Millisecond, time.Minute)
		p.pass(time.Millisecond, 0)
		p.pass(time.Millisecond, 0)
	}
	for i, k := range p.keepers {
		if missing := p.now.Uptime - began - time.Duration(PassedMs(k.Seen, closedMs))*time.Millisecond; missing < 0 || missing > time.Minute {
			t.Errorf("node %d leaves %v of 30 days uncounted", i, missing)
		}
		if told := k.Word(uint64(1 - i)).Skipped; len(told) > 0 {
			t.Errorf("node %d still tells %d steps that its peer has", i, len(told))
		}
	}
}

func TestAWordWithoutItsStepsClosesNoGapOfANodeThatLacksThem(t *testing.T) {
	p := newPair()
	p.pass(time.Second, 0)
	old, closedMs := p.keepers[0].Seen, p.now.WallMs
	for _, step := range []time.Duration{24 * time.Hour, 0, 0} {
		p.pass(time.Second, step)
	}
	word := p.keepers[1].Word(0)
	word.SeenFromMs = closedMs // As from a node that only heard of the step.
	k := NewKeeper(p.now, old)
	k.Count(time.Second)
	k.Hear(&wire.Envelope{From: 1, WallMs: p.now.WallMs, Ping: true, Clock: word})
	if passed := PassedMs(k.Seen, closedMs); passed > 3_000 {
		t.Errorf("%d ms count, of 3 s", passed)
	}
}

func TestANodeThatWasDownWhenTheTimeWentBackNotesItsCorrection(t *testing.T) {
	const weekMs = 7 * dayMs
	p := newPair()
	slowMs := p.now.WallMs
	p.keepers[0] = NewKeeper(p.now, &wire.SeenTime{FromMs: 1, NowMs: slowMs - 1})
	p.keepers[1] = NewKeeper(p.now, &wire.SeenTime{FromMs: 1, NowMs: slowMs + weekMs})
	for range 4 {
		p.pass(time.Second, 0)
	}
	right := Reading{WallMs: p.now.WallMs + weekMs, Uptime: time.Second}
	k := NewKeeper(right, p.keepers[0].Seen)
	for range 2 { // It hears one that was away, and saw that week pass.
		k.Hear(&wire.Envelope{From: 2, WallMs: right.WallMs, Ping: true, Clock: &wire.ClockWord{AgreedMs: right.WallMs, SeenFromMs: 1}})
		k.Vote([]uint64{2}, 2)
		k.Count(time.Second)
	}
	if passed := PassedMs(k.Seen, slowMs); passed > 10_000 {
		t.Errorf("%d ms count, of 4 s", passed)
	}
}

func TestAClockThatHasStoodStillDoesNotConfirmItself(t *testing.T) {
	const stoppedMs, day = 1 << 40, 24 * time.Hour
	k := NewKeeper(Reading{WallMs: stoppedMs, Uptime: time.Second}, &wire.SeenTime{NowMs: stoppedMs})
	k.Hear(&wire.Envelope{From: 2, WallMs: stoppedMs + day.Milliseconds(), Ping: true})
	if k.Vote([]uint64{2}, 2); k.confirmed || k.Doubt.Behind != day {
		t.Errorf("confirmed: %v, with the doubt %v", k.confirmed, k.Doubt)
	}
}

func TestEnvelopesThatWaitedSetNoClockBack(t *testing.T) {
	const startMs = 1 << 40
	k := NewKeeper(Reading{WallMs: startMs, Uptime: time.Second}, nil)
	// pass has both peers' envelopes show a time, and returns how far the node's own clock is ahead of the agreed one.
	pass := func(atMs, shownMs int64) time.Duration {
		k.Read(Reading{WallMs: startMs + atMs, Uptime: time.Second + time.Duration(atMs)*time.Millisecond})
		for _, peer := range []uint64{2, 3} {
			k.Hear(&wire.Envelope{From: peer, WallMs: startMs + shownMs, Ping: true})
		}
		k.Vote([]uint64{2, 3}, 2)
		return k.AheadBy()
	}
	pass(0, 0)
	// All are paused for 8 s, the peers half a second later. One more envelope of each was held up on its way out.
	for _, late := range [][2]int64{{8000, 100}, {8001, 500}, {9500, 510}, {9600, 9600}} {
		if ahead := pass(late[0], late[1]); ahead != 0 {
			t.Errorf("at %d ms, an envelope from %d ms sets the time back by %v", late[0], late[1], ahead)
		}
	}
	// Each connection has a backlog of its own, and the shorter is read first.
	if pass(18_000, 14_000); pass(18_001, 10_000) != 0 {
		t.Error("an envelope that is 4 s late makes way for one that is 8 s late")
	}
	pass(19_000, 19_000)
	if pass(20_000, 12_000); pass(21_200, 13_200) != 8*time.Second {
		t.Error("clocks that go on running 8 s behind do not outvote the node's own")
	}
}
