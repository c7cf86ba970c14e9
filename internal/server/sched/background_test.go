package sched

import (
	"testing"
	"time"
)

func TestBackgroundWorkTakesAThirdOfTheTimeHoweverManyPartitionsHaveSome(t *testing.T) {
	const piece, span = 10 * time.Millisecond, 30 * time.Second
	for _, partitions := range []int{1, 12} {
		s := New(Tuning{})
		endsAt, pieces := make([]time.Duration, partitions), make([]int, partitions)
		for now := time.Duration(0); now < span; now += time.Millisecond {
			s.Advance(now)
			for i := range endsAt {
				if now >= endsAt[i] {
					endsAt[i] = now + s.RestAfter(piece) + piece
					pieces[i]++
				}
			}
		}
		for i, n := range pieces {
			if share := float64(n*partitions) * piece.Seconds() / span.Seconds(); share < 0.32 || share > 0.35 {
				t.Errorf("if all %d partitions did as much as number %d, that would be %.2f of the time", partitions, i, share)
			}
		}
	}
}
