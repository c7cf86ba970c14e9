package shard

import (
	"testing"
	"time"

	"intentledger/internal/server/lanes"
	"intentledger/internal/server/loop"
)

type busyLoop struct {
	loop.Env
	busy float64
}

func (l busyLoop) Busy() float64 { return l.busy }

func TestRoundsAreSpacedOnlyAsTheShardFills(t *testing.T) {
	for busy, want := range map[float64]time.Duration{0: 0, 0.85: 0, 0.925: 500 * time.Microsecond, 0.98: time.Millisecond} {
		s := &Shard{env: busyLoop{busy: busy}, disk: &lanes.User{Disk: lanes.New(nil)}, rounds: rounds{roundGap: time.Millisecond}}
		if got := s.NextRound(0).Round(time.Microsecond); got != want {
			t.Errorf("a shard that is %v busy waits %v for its next round, not %v", busy, got, want)
		}
	}
}
