package backup

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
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

func TestAStandbyDoesNotAnswerForAFirstClusterThatIsOutOfService(t *testing.T) {
	t.Parallel()
	first := newSite(t, localcluster.Options{Nodes: 3, Partitions: 1})
	second := standbyOf(first, localcluster.Options{Nodes: 3}, "--partitions", "1")
	rebooted, both := first.Nodes[0], strings.Join(append(second.Addrs(), first.Addrs()...), ",")
	must(t, first.Nodes[2].Kill())
	first.rebootOn(rebooted, "")
	until(t, "the node listens", func() bool {
		conn, err := net.Dial("tcp", rebooted.Addr)
		return err == nil && conn.Close() == nil
	})
	first.start("vouch", rebooted.Name, "--addr", both).want(1, "has these risks")

	must(t, errors.Join(rebooted.Kill(), first.Nodes[1].Kill()))
	first.start("vouch", rebooted.Name, "--addr", both, "--timeout", "2s").want(1, rebooted.Addr)

	must(t, second.Nodes[0].Kill())
	second.start("vouch", second.Nodes[1].Name, "--addr", strings.Join(second.Addrs(), ",")).want(0, "No replica")
}
