package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/host"
	"intentledger/internal/storage"
	"intentledger/internal/wire"
)

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) files(i int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.configs[i].Dir, pattern))
	c.check(err)
	return paths
}

// flip changes, in place, a bit of the first occurrence of text in each of a node's tables.
func (c *cluster) flip(i int, text string) (flipped []string) {
	for _, path := range c.files(i, "state/*.sst") {
		data, err := os.ReadFile(path)
		c.check(err)
		at := bytes.Index(data, []byte(text))
		if at < 0 {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		c.check(err)
		_, err = file.WriteAt([]byte{data[at] ^ 1}, int64(at))
		c.check(errors.Join(err, file.Close()))
		flipped = append(flipped, path)
	}
	if len(flipped) == 0 {
		c.Fatalf("no table of node %d holds %q", i, text)
	}
	return flipped
}

// flushedCluster has finished tasks, and they are in each node's tables.
func flushedCluster(t *testing.T, tasks int) *cluster {
	c := newCluster(t, 3)
	c.finishTasks(tasks)
	last := fmt.Sprint("task-", tasks-1)
	for i := range c.hosts {
		c.until("the tasks are in a table", func() bool {
			c.stop(i)
			c.start(i)
			c.until("no replica waits", c.healed)
			for _, path := range c.files(i, "state/*.sst") {
				if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(last)) {
					return true
				}
			}
			return false
		})
	}
	return c
}

func (c *cluster) scrubs() (all []*v1.ScrubStatus) {
	for _, node := range c.status(0).GetNodes() {
		all = append(all, node.GetScrub())
	}
	return all
}

func (c *cluster) untilEveryNodeHasFinds() {
	c.until("every node has found its damage", func() bool {
		found := 0
		for _, scrub := range c.scrubs() {
			found += int(min(scrub.GetFinds(), 1))
		}
		return found == len(c.hosts)
	})
}

func TestTheScrubMendsABitOnEveryRunningNode(t *testing.T) {
	t.Parallel()
	c := flushedCluster(t, 30)
	for i := range c.hosts {
		c.flip(i, "task-29")
	}
	c.untilEveryNodeHasFinds()
	c.until("no replica waits", c.healed)
	c.wantFinished(0, 30)
	for i := range c.hosts {
		if kept := c.files(i, "damaged"); len(kept) > 0 {
			t.Errorf("node %d gave something up: %q", i, kept)
		}
	}
}

func TestALaterFormatStopsTheNodeAndMovesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stop(0)
	marker := c.files(0, "state/marker.format-version.*")[0]
	later := strings.TrimSuffix(marker, filepath.Ext(marker)) + ".099"
	c.check(os.Rename(marker, later))
	_, err := host.Start(c.configs[0])
	if err == nil || !strings.Contains(err.Error(), "run a newer one") || len(c.files(0, "damaged")) > 0 {
		t.Fatalf("got %v, and %q", err, c.files(0, "damaged"))
	}
	c.check(os.Rename(later, marker))
	c.start(0)
	c.until("no replica waits", c.healed)
}

func TestInitRefusesWhileAnyNodeHoldsDataThatWasSetAside(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for i := range c.hosts {
		c.stop(i)
	}
	c.check(errors.Join(os.RemoveAll(c.configs[0].Dir), storage.Discard(c.configs[1].Dir), os.RemoveAll(c.configs[2].Dir)))
	for i := range c.hosts {
		c.start(i)
	}
	init := func(i int) *wire.Reply {
		c.until("all nodes meet", func() bool { return len(c.status(i).Nodes) == len(c.hosts) })
		return c.retry(i, &wire.Command{Kind: &wire.Command_Init{Init: &v1.InitRequest{}}})
	}
	for i := range c.hosts {
		refusal := init(i).Result.GetError()
		if refusal.GetCode() != uint32(connect.CodeFailedPrecondition) || !strings.Contains(refusal.GetMessage(), `["n1"]`) {
			t.Fatalf("node %d answered %v", i, refusal)
		}
	}
	c.stop(1)
	c.check(os.RemoveAll(filepath.Join(c.configs[1].Dir, "damaged")))
	c.start(1)
	if reply := init(1); len(reply.Init.GetMembers()) != len(c.hosts) {
		t.Fatalf("init: %v", reply)
	}
}
