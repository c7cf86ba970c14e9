package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/host"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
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

// flip changes, in place, a bit of the first occurrence of text in each of a node's files.
func (c *cluster) flip(i int, pattern, text string) (flipped []string) {
	for _, path := range c.files(i, pattern) {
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
		c.Fatalf("no file of node %d holds %.40q", i, text)
	}
	return flipped
}

// flushUntil restarts a node until some of its files hold text. A clean stop flushes the state.
func (c *cluster) flushUntil(i int, pattern, text string) {
	c.until("the text is in a file", func() bool {
		c.stop(i)
		c.start(i)
		c.until("no replica waits", c.healed)
		return slices.ContainsFunc(c.files(i, pattern), func(path string) bool {
			data, _ := os.ReadFile(path) // It may just have been compacted.
			return bytes.Contains(data, []byte(text))
		})
	})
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
	c := newCluster(t, 3)
	c.finishTasks(30)
	for i := range c.hosts {
		c.flushUntil(i, "state/*.sst", "task-29")
	}
	for i := range c.hosts {
		c.flip(i, "state/*.sst", "task-29")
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

func TestRecordsLostOnEveryNodeAreMendedFromTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	// Each result is larger than a block of a blob file, so a bad block costs no other task.
	result := func(i int) string { return strings.Repeat(fmt.Sprintf("<result %d>", i), 1000) }
	const tasks = 12
	for i := range tasks {
		attempt := c.begin(0, fmt.Sprint("task-", i)).Attempt
		c.do(0, &v1.Op{Request: &v1.Op_Finish{Finish: &v1.FinishRequest{Attempt: attempt, Result: []byte(result(i))}}})
	}
	for i := range c.hosts {
		c.flushUntil(i, "state/*.blob", result(i))
	}
	for i := range c.hosts {
		c.stop(i)
	}
	for i := range c.hosts {
		for _, path := range c.flip(i, "state/*.blob", result(i)) {
			c.check(os.Remove(path + ".parity"))
		}
		c.start(i)
	}
	c.untilEveryNodeHasFinds()
	for i := range c.hosts {
		c.until("the node is whole, and has deleted the originals", func() bool { return len(c.files(i, "damaged")) == 0 })
		if v := c.vitals(i); v.Holes > 0 || v.SetAside || v.DamageFound == 0 {
			t.Errorf("node %d: %d holes, %d finds, set aside: %v", i, v.Holes, v.DamageFound, v.SetAside)
		}
	}
	for i := range tasks {
		if got := c.begin(i%3, fmt.Sprint("task-", i)); string(got.Result) != result(i) {
			t.Errorf("task %d has the result %.40q", i, got.Result)
		}
	}
}

func (c *cluster) vitals(i int) *tally.Vitals {
	vitals := make(chan *tally.Vitals, 1)
	c.hosts[i].Vitals(func(v *tally.Vitals) { vitals <- v })
	return <-vitals
}
