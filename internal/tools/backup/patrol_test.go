package backup

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"
)

func TestARunAndAPatrolReadEveryPartition(t *testing.T) {
	damaged := map[bool]bool{} // By whether the partition was the first.
	for n := 0; len(damaged) < 2; n++ {
		f := newFolder(t)
		task, _ := begun(fmt.Sprint("trip-", n), "hotel")
		addFile(t, f, task)
		file := f.Manifest().Files[0]
		data, err := os.ReadFile(f.path(file.Name))
		must(t, err)
		data[len(data)/4] ^= 1
		must(t, os.WriteFile(f.path(file.Name), data, 0o600))
		inFirst := f.Manifest().Partitions[0].holds(hashed(task).hash)
		damaged[inFirst] = true

		p := patrol{Folder: f}
		if !inFirst {
			must(t, p.step(t.Context()))
			p.restUntil = time.Time{}
		}
		if byPatrol, byRun := p.step(t.Context()), f.recheck(t.Context()); !errors.Is(byPatrol, ErrDamaged) || !errors.Is(byRun, ErrDamaged) {
			t.Fatalf("of a flipped bit in trip-%d, a patrol says %v, and a run %v", n, byPatrol, byRun)
		}
	}
}
