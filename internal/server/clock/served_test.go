package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

func TestARecordStaysSmallAndCountsNoMoreThanWasServed(t *testing.T) {
	type stamp struct{ unixMs, servedMs int64 }
	dice, now, lostMs := rand.New(rand.NewPCG(1, 0)), stamp{unixMs: 1 << 40}, int64(0)
	record, stamps := Serve(nil, now.unixMs, 0), []stamp{}
	for range 5000 {
		stamps = append(stamps, now)
		servedMs, outageMs := dice.Int64N(3_600_000), 1000+dice.Int64N(10_000)
		now, lostMs = stamp{now.unixMs + servedMs + outageMs, now.servedMs + servedMs}, lostMs+outageMs
		record = Serve(record, now.unixMs, time.Duration(servedMs)*time.Millisecond)
	}
	if size := record.SizeVT(); size > 2200 {
		t.Errorf("it has %d bytes", size)
	}
	for i, s := range stamps {
		isRecent := len(stamps)-i < maxServedGaps/2
		if short := now.servedMs - s.servedMs - PassedMs(record, s.unixMs); short < 0 || short > lostMs/16 || isRecent && short > 0 {
			t.Fatalf("stamp %d counts %d ms too little", i, short)
		}
	}
}

func TestCopiedTasksCountOnlyTimeThatAllTheirSourcesServed(t *testing.T) {
	a := wire.Encode(&wire.SeenTime{FromMs: 10, NowMs: 100, Gaps: []*wire.TimeGap{{FromMs: 30, ToMs: 50}, {FromMs: 95, ToMs: 98}}})
	b := wire.Encode(&wire.SeenTime{FromMs: 20, NowMs: 90, Gaps: []*wire.TimeGap{{FromMs: 40, ToMs: 60}}})
	for want, records := range map[int64][][]byte{67: {a}, 40: {a, b}, 0: {a, nil}} {
		if got := PassedMs(Serve(CommonOfEncoded(records...), 1<<40, 0), 0); got != want {
			t.Errorf("%d ms count, not %d", got, want)
		}
	}
}

func TestANodeCountsNoTimeBeforeItsRecordUnlessAPeerSawIt(t *testing.T) {
	const nowMs, closedMs = 1 << 40, 1<<40 - 7*dayMs
	k := NewKeeper(Reading{WallMs: nowMs}, nil)
	if k.Count(time.Second); PassedMs(k.Seen, closedMs) != 0 {
		t.Error("it believes its clock")
	}
	k.Hear(&wire.Envelope{From: 2, WallMs: nowMs, Ping: true, Clock: &wire.ClockWord{AgreedMs: nowMs, SeenFromMs: 1, RecordFromMs: 1}})
	if passed := PassedMs(k.Seen, closedMs); passed != nowMs-closedMs {
		t.Errorf("%d ms count, of a week", passed)
	}
}
