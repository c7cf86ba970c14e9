package backup

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestABackupThatFollowsFindsLaterDamage(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"a deleted file": os.Remove,
		"changed bytes": func(path string) error {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err == nil {
				defer file.Close()
				_, err = file.WriteAt([]byte("rot"), 100)
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, dir := newSite(t, oneNode), t.TempDir()
			s.bookEach(names("trip", 30), "stay", 1000)
			s.backUp(dir)
			sizes, _ := filesOf(t, dir)
			delete(sizes, "backup.json")
			began, follow := time.Now(), s.start("backup", "--to", dir, "--follow")
			until(t, "the folder has passed its first check", func() bool { return timeOf(t, dir).After(began) })

			largest := slices.MaxFunc(slices.Collect(maps.Keys(sizes)), func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })
			must(t, damage(filepath.Join(dir, largest)))
			defer time.AfterFunc(90*time.Second, func() { _ = follow.cmd.Process.Kill() }).Stop()
			follow.want(1, "the backup is damaged", largest)
		})
	}
}
