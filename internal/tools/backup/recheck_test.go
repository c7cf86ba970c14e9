package backup

import (
	"testing"
	"time"
)

func TestRunsShareTheCheckOfALargeFolder(t *testing.T) {
	for _, every := range []time.Duration{10 * time.Minute, 24 * time.Hour} {
		now := time.Unix(1_800_000_000, 0)
		m := Manifest{Time: now, Files: []File{{Size: 1e12}}}
		for id := range uint32(120) {
			m.Partitions, m.Checked = append(m.Partitions, Partition{ID: id}), append(m.Checked, now.Unix())
		}
		checks := 0
		for range 4 * checkWithin / every {
			now = now.Add(every)
			for _, p := range dueForCheck(m, now) {
				m.Checked[p.ID] = now.Unix()
				checks++
			}
			m.Time = now
			for id, at := range m.Checked {
				if now.Sub(time.Unix(at, 0)) > checkWithin {
					t.Fatalf("with a run every %v, partition %d goes unchecked", every, id)
				}
			}
		}
		if checks > 5*len(m.Partitions) {
			t.Errorf("with a run every %v, four weeks have %d checks", every, checks)
		}
	}
}
