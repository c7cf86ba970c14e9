package cluster

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

const (
	sector = 4 << 10
	// A large result fills several sectors and a block of its own, so damage to it hits no other task.
	largeResult = 5 * sector
	smallResult = 100
	mendWithin  = 60 * time.Second
)

// archive is a cluster with finished tasks, each with a result that can be found in the files.
type archive struct {
	*localcluster.Cluster
	t       *testing.T
	ledger  *client.Client
	results map[string][]byte
}

func newArchive(t *testing.T, partitions int, args ...string) *archive {
	c := clustertest.StartWith(t, localcluster.Options{Nodes: 3, Partitions: partitions, ExtraArgs: args})
	ledger, err := client.New(client.Options{Addrs: c.Addrs()})
	must(t, err)
	t.Cleanup(ledger.Close)
	return &archive{Cluster: c, t: t, ledger: ledger, results: map[string][]byte{}}
}

// add finishes tasks, so many at once, and waits until every replica has applied them. Tasks that are added one at a
// time have the same order in every node's log. A node that lagged could otherwise write two partitions' in either order.
func (a *archive) add(prefix string, count, size, atOnce int) (tasks []string) {
	for i := range count {
		task := fmt.Sprint(prefix, "-", i)
		tasks = append(tasks, task)
		a.results[task] = bytes.Repeat([]byte("<"+task+">"), size)[:size]
	}
	finish := func(task string) error {
		_, err := a.run(task, a.results[task])
		return err
	}
	if atOnce > 1 {
		a.each(tasks, atOnce, finish)
		a.awaitReplicas()
		return tasks
	}
	for _, task := range tasks {
		must(a.t, finish(task))
		a.awaitReplicas()
	}
	return tasks
}

func (a *archive) awaitReplicas() {
	until(a.t, "every replica has the tasks", func() bool {
		v := look(a.t, a.Nodes[0])
		return v.whole() && !slices.ContainsFunc(v.Partitions, func(p *v1.PartitionStatus) bool {
			return slices.ContainsFunc(p.Replicas, func(r *v1.ReplicaStatus) bool { return r.AppliedIndex != p.Replicas[0].LastIndex })
		})
	})
}

func (a *archive) each(tasks []string, atOnce int, do func(task string) error) {
	a.t.Helper()
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, task := range tasks {
		group.Go(func() error { return do(task) })
	}
	must(a.t, group.Wait())
}

// run finishes a task's one step with a result, unless it has one. It returns the one that stands.
func (a *archive) run(task string, result []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(a.t.Context(), mendWithin)
	defer cancel()
	step := client.Step{Task: task, Name: "plan", Lease: time.Minute}
	return a.ledger.Run(ctx, step, func(context.Context, *client.Attempt) ([]byte, error) { return result, nil })
}

func (a *archive) onAll(do func(*localcluster.Node) error) {
	a.t.Helper()
	var group errgroup.Group
	for _, n := range a.Nodes {
		group.Go(func() error { return do(n) })
	}
	must(a.t, group.Wait())
}

// store restarts the nodes until their state's files show a task. Only a clean stop flushes them.
func (a *archive) store(tasks []string) {
	until(a.t, "the tasks are in the state's files", func() bool {
		time.Sleep(2 * time.Second) // for a checkpoint
		a.onAll((*localcluster.Node).Terminate)
		stored := !slices.ContainsFunc(a.Nodes, func(n *localcluster.Node) bool {
			files := slices.Concat(a.read(n, "state/*.sst"), a.read(n, "state/*.blob"))
			return slices.ContainsFunc(tasks, func(task string) bool { return !bytes.Contains(files, a.results[task]) })
		})
		a.onAll((*localcluster.Node).Start)
		must(a.t, a.WaitServing(a.t.Context()))
		return stored
	})
}

func (a *archive) files(n *localcluster.Node, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.Data, pattern))
	must(a.t, err)
	return paths
}

func (a *archive) read(n *localcluster.Node, pattern string) (all []byte) {
	for _, path := range a.files(n, pattern) {
		data, err := os.ReadFile(path)
		must(a.t, err)
		all = append(all, data...)
	}
	return all
}

// A harm returns what to write over a file, near an offset.
type harm func(file []byte, at int) (offset int, data []byte)

func flipBit(file []byte, at int) (int, []byte) { return at, []byte{file[at] ^ 4} }

func zeroSector(_ []byte, at int) (int, []byte) { return at / sector * sector, make([]byte, sector) }

func (a *archive) harmFile(path string, file []byte, at int, how harm) {
	offset, data := how(file, at)
	out, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(a.t, err)
	_, err = out.WriteAt(data, int64(offset))
	must(a.t, errors.Join(err, out.Close()))
}

// harmTask damages a node's files at an offset from the start of a task's result, and returns them.
func (a *archive) harmTask(n *localcluster.Node, pattern, task string, offset int, how harm) (paths []string) {
	for _, path := range a.files(n, pattern) {
		file, err := os.ReadFile(path)
		must(a.t, err)
		if at := bytes.Index(file, a.results[task]); at >= 0 {
			a.harmFile(path, file, at+offset, how)
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		a.t.Fatalf("%s has %s in none of %s", n.Name, task, pattern)
	}
	return paths
}

// harmAllButOneCopy damages each task on two nodes, by a bit and by a sector.
func (a *archive) harmAllButOneCopy(pattern string, tasks []string) (paths []string) {
	for i, task := range tasks {
		paths = append(paths, a.harmTask(a.Nodes[i%3], pattern, task, largeResult/2, flipBit)...)
		paths = append(paths, a.harmTask(a.Nodes[(i+1)%3], pattern, task, largeResult/2, zeroSector)...)
	}
	return paths
}

// wantACopyInALog fails if the harm has left one of the tasks whole in no node's log, since nothing could then mend it.
func (a *archive) wantACopyInALog(tasks []string) {
	var logs []byte
	for _, n := range a.Nodes {
		logs = append(logs, a.read(n, "log/*.log")...)
	}
	for _, task := range tasks {
		if !bytes.Contains(logs, a.results[task]) {
			a.t.Fatalf("the test itself has harmed every copy of %s", task)
		}
	}
}

// removeParities leaves a node nothing to mend those files from but its peers.
func (a *archive) removeParities(paths []string) {
	for _, path := range paths {
		must(a.t, os.RemoveAll(path+".parity"))
	}
}

func (a *archive) logged(n *localcluster.Node, text string) bool {
	log, err := os.ReadFile(n.LogFile)
	must(a.t, err)
	return bytes.Contains(log, []byte(text))
}

func (a *archive) untilAllLog(text string) {
	a.t.Helper()
	until(a.t, "every node logs "+text, func() bool {
		return !slices.ContainsFunc(a.Nodes, func(n *localcluster.Node) bool { return !a.logged(n, text) })
	})
}

// wantWhole demands that every task reads as it was written, and that no node gave its data up.
func (a *archive) wantWhole(damagedAt time.Time) {
	a.t.Helper()
	a.each(slices.Collect(maps.Keys(a.results)), 32, func(task string) error {
		got, err := a.run(task, []byte("it ran again"))
		if err == nil && !bytes.Equal(got, a.results[task]) {
			return fmt.Errorf("%s has the result %.40q", task, got)
		}
		return err
	})
	until(a.t, "every replica is whole", func() bool { return look(a.t, a.Nodes[0]).whole() })
	took := time.Since(damagedAt).Round(100 * time.Millisecond)
	a.t.Logf("%d tasks read whole, and every replica was whole, after %v", len(a.results), took)
	if took > mendWithin {
		a.t.Errorf("mending took %v", took)
	}
	for _, n := range a.Nodes {
		if a.logged(n, "setting it aside") || a.logged(n, "this replica stops") {
			a.t.Errorf("%s gave data up", n.Name)
		}
	}
}

func TestDamageToStateAndLogOnAllNodesLosesNothing(t *testing.T) {
	t.Parallel()
	for _, partitions := range []int{1, 6} {
		for _, parity := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d partitions, parity %v", partitions, parity), func(t *testing.T) {
				t.Parallel()
				a := newArchive(t, partitions)
				old := a.add("old", 18, largeResult, 1)
				setHotel(t, a.ledger)
				a.store(old)
				recent := a.add("recent", 18, largeResult, 1)
				l := startLoadOn(t, a.ledger)
				l.awaitProgress()
				a.onAll((*localcluster.Node).Kill) // so that only the logs hold the recent tasks

				harmed := a.harmAllButOneCopy("state/*.blob", old)
				if !parity {
					a.removeParities(harmed)
				}
				a.harmAllButOneCopy("log/*.log", recent[:12])
				for i, n := range a.Nodes {
					a.harmTask(n, "log/*.log", recent[12+2*i], 0, zeroSector) // with the head of its frame
				}
				a.wantACopyInALog(recent)
				damagedAt := time.Now()
				a.onAll((*localcluster.Node).Start)

				a.untilAllLog("fetched the lost entries")
				if !parity {
					a.untilAllLog("mended the state")
				}
				a.wantWhole(damagedAt)
				l.awaitProgress()
				l.audit()
			})
		}
	}
}

func TestABlockOfKeysIsLostOnEachNode(t *testing.T) {
	t.Parallel()
	a := newArchive(t, 1)
	tasks := a.add("task", 3000, smallResult, 64)
	a.store(tasks[len(tasks)-64:])
	a.onAll((*localcluster.Node).Terminate)
	for i, n := range a.Nodes {
		var largest []byte
		var table string
		for _, path := range a.files(n, "state/*.sst") {
			file, err := os.ReadFile(path)
			must(t, err)
			if len(file) > len(largest) {
				largest, table = file, path
			}
		}
		a.harmFile(table, largest, len(largest)*(1+i)/5, zeroSector)
		a.removeParities([]string{table})
	}
	damagedAt := time.Now()
	a.onAll((*localcluster.Node).Start)
	a.untilAllLog("mended the state")
	a.wantWhole(damagedAt)
}

func TestTheScrubFindsDamageThatNobodyReads(t *testing.T) {
	t.Parallel()
	a := newArchive(t, 3, "--scrub-every", "3s")
	tasks := a.add("old", 9, largeResult, 1)
	a.store(tasks)
	// Paused, so that no node replaces a file before all of the damage is done.
	a.onAll((*localcluster.Node).Pause)
	a.removeParities(a.harmAllButOneCopy("state/*.blob", tasks))
	damagedAt := time.Now()
	a.onAll((*localcluster.Node).Resume)

	a.untilAllLog("mended the state")
	until(t, "the status shows the finds of every node", func() bool {
		v := look(t, a.Nodes[0])
		return v.whole() && !slices.ContainsFunc(v.Nodes, func(n *v1.NodeStatus) bool { return n.GetScrub().GetFinds() == 0 })
	})
	a.wantWhole(damagedAt)
}

func TestAnErrorThatIsNotDamageMovesNoData(t *testing.T) {
	t.Parallel()
	a := newArchive(t, 3)
	a.store(a.add("old", 6, largeResult, 1))
	a.onAll((*localcluster.Node).Terminate)
	for _, n := range a.Nodes {
		marker := a.files(n, "state/marker.format-version.*")[0]
		later := strings.TrimSuffix(marker, filepath.Ext(marker)) + ".099"
		must(t, os.Rename(marker, later))
		before := digests(t, n.Data)
		must(t, n.Start())
		if err := n.Wait(); err == nil {
			t.Errorf("%s exits with 0", n.Name)
		}
		if after := digests(t, n.Data); !maps.Equal(before, after) {
			t.Errorf("the files of %s were\n%x\nand are\n%x", n.Name, before, after)
		}
		must(t, os.Rename(later, marker))
	}
	a.onAll((*localcluster.Node).Start)
	a.wantWhole(time.Now())
}

func digests(t *testing.T, dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		sums[path] = sha256.Sum256(data)
		return err
	}))
	return sums
}
