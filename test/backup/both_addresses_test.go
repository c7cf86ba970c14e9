package backup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestCommandsFindTheLedgerAmongBothClusters(t *testing.T) {
	t.Parallel()
	first := newSite(t, oneNode)
	first.start("feed", "--keep", "1h").want(0)
	second := standbyOf(first, oneNode, "--replicas", "1")
	lists := []string{first.Addrs()[0] + "," + second.Addrs()[0], second.Addrs()[0] + "," + first.Addrs()[0]}
	cursors := map[string]string{}
	for _, addrs := range lists {
		cursors[addrs] = filepath.Join(t.TempDir(), "cursor")
		defer first.start("watch", "--cursor-file", cursors[addrs], "--addr", addrs).kill()
	}
	allFind := func(s *site, task string) {
		s.bookEach([]string{task}, "stay", 10)
		for _, addrs := range lists {
			first.start("task show", task, "--addr", addrs).want(0, "lodging")
			until(t, "watch has saved its place", func() bool { return os.Remove(cursors[addrs]) == nil })
		}
	}
	allFind(first, "before")
	second.standby("switch", first, "--max-pause", "1m", "--addr", lists[0]).want(0)
	for _, cursor := range cursors {
		must(t, os.RemoveAll(cursor))
	}
	allFind(second, "after")
}
