package backup

import (
	"context"
	"slices"
	"time"
)

// To read a whole folder at each run would make a backup cost what is stored, not what is new. So a run checks the
// partitions that have waited longest: a seventh of the folder for each day since the last run, and this much more.
const (
	alwaysCheckedBytes = 256 << 20
	checkWithin        = 7 * 24 * time.Hour
)

// recheck finds any file that is missing, short or has a bad index, and reads every byte of the partitions that are due.
func (f *Folder) recheck(ctx context.Context) error {
	all, err := f.read(allTasks)
	if err != nil {
		return err
	}
	all.close()
	now := time.Now()
	due := dueForCheck(f.Manifest(), now)
	if err := f.check(ctx, due, &Progress{}); err != nil {
		return err
	}
	return f.update(func(m *Manifest) {
		m.Checked = append(slices.Clone(m.Checked), make([]int64, len(m.Partitions)-len(m.Checked))...)
		for i, p := range m.Partitions {
			if slices.ContainsFunc(due, func(checked Partition) bool { return checked.ID == p.ID }) {
				m.Checked[i] = now.Unix()
			}
		}
	})
}

func dueForCheck(m Manifest, now time.Time) (due []Partition) {
	if len(m.Checked) != len(m.Partitions) {
		return m.Partitions
	}
	budget := alwaysCheckedBytes + float64(m.Size())*min(now.Sub(m.Time).Hours()/checkWithin.Hours(), 1)
	oldestFirst := make([]int, len(m.Partitions))
	for i := range oldestFirst {
		oldestFirst[i] = i
	}
	slices.SortStableFunc(oldestFirst, func(a, b int) int { return int(m.Checked[a] - m.Checked[b]) })
	for _, i := range oldestFirst {
		budget -= float64(m.Size()) / float64(len(m.Partitions))
		if budget >= 0 || now.Sub(time.Unix(m.Checked[i], 0)).Abs() > checkWithin {
			due = append(due, m.Partitions[i])
		}
	}
	return due
}
