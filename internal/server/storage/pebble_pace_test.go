package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFlushRestsOnlyWhileTheStoreKeepsUp(t *testing.T) {
	flushTwice := func(p *pacer, gap time.Duration) {
		p.flushBegins()
		time.Sleep(gap)
		p.flushBegins()
	}
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			name    string
			prepare func(*pacer)
			want    time.Duration
		}{
			{"flushes are rare", func(p *pacer) { flushTwice(p, calmFlushGap) }, longRest},
			{"flushes come often", func(p *pacer) { flushTwice(p, calmFlushGap/2) }, shortRest},
			{"a caller waits", func(p *pacer) { p.hurry() }, shortRest},
			{"a caller has waited", func(p *pacer) { p.hurry()() }, longRest},
			{"writes are stalled", func(p *pacer) { p.writesStalled.Store(true) }, 0},
			{"compactions are late", func(p *pacer) { p.compactionsLate.Store(true) }, 0},
		} {
			file, err := vfs.NewMem().Create("table", vfs.WriteCategoryUnspecified)
			check(t, err)
			paced := &pacedFile{File: file, stints: &stints{pacer: &pacer{}}}
			c.prepare(paced.pacer)
			began := time.Now()
			_, err = paced.Write([]byte("block"))
			check(t, err)
			if rested := time.Since(began); rested != c.want {
				t.Errorf("%s: it rested for %v", c.name, rested)
			}
		}
	})
}
