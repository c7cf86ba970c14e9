package backup

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/storage"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

const allSaved = "No other task lacks anything"

func (s *site) onAll(do func(*localcluster.Node) error) {
	for _, node := range s.Nodes {
		must(s.t, do(node))
	}
}

func (s *site) folders() (paths []string) {
	for _, node := range s.Nodes {
		paths = append(paths, node.Data)
	}
	return paths
}

// salvage fails the test if the command changes any of the folders.
func salvage(t *testing.T, folders ...string) (dir string, done *run) {
	t.Helper()
	before := digests(t, folders)
	dir, done = salvageRunning(t, folders)
	if !maps.Equal(before, digests(t, folders)) {
		t.Errorf("it has changed the folders, and said:\n%s", &done.output)
	}
	return dir, done
}

func salvageRunning(t *testing.T, folders []string) (dir string, done *run) {
	dir, done = t.TempDir(), &run{t: t}
	done.cmd = exec.CommandContext(t.Context(), clustertest.Binary(t, "intentledger"), append([]string{"salvage", "--to", dir}, folders...)...)
	done.cmd.Stdout, done.cmd.Stderr = &done.output, &done.output
	_ = done.cmd.Run() // The code says it all.
	return dir, done
}

func digests(t *testing.T, folders []string) map[string][sha256.Size]byte {
	all := map[string][sha256.Size]byte{}
	for _, folder := range folders {
		must(t, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			data, _ := os.ReadFile(path) // A folder has none.
			all[path] = sha256.Sum256(data)
			return err
		}))
	}
	return all
}

// store restarts the nodes until each one's state has a text in its files. Only a clean stop flushes them, into tables of their own.
func (s *site) store(text string) {
	until(s.t, "the states have "+text, func() bool {
		time.Sleep(2 * time.Second) // For a checkpoint.
		s.onAll((*localcluster.Node).Terminate)
		stored := !slices.ContainsFunc(s.Nodes, func(node *localcluster.Node) bool { return len(filesWith(s.t, node, "state/*[tb]", []byte(text))) == 0 })
		s.onAll((*localcluster.Node).Start)
		s.awaitWhole()
		return stored
	})
}

// filesWith lists a node's files of some kind that hold a text.
func filesWith(t *testing.T, node *localcluster.Node, pattern string, text []byte) (paths []string) {
	all, err := filepath.Glob(filepath.Join(node.Data, pattern))
	must(t, err)
	for _, path := range all {
		if data, _ := os.ReadFile(path); bytes.Contains(data, text) {
			paths = append(paths, path)
		}
	}
	return paths
}

// spoil flips a bit wherever a node's files of some kind hold a text.
func spoil(t *testing.T, node *localcluster.Node, pattern string, text []byte, keepsParity bool) {
	for _, path := range filesWith(t, node, pattern, text) {
		data, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, bytes.ReplaceAll(data, text, append([]byte{^text[0], ^text[1]}, text[2:]...)), 0o600))
		if !keepsParity {
			must(t, os.RemoveAll(path+".parity"))
		}
	}
}

func removeLogs(node *localcluster.Node) error { return os.RemoveAll(filepath.Join(node.Data, "log")) }

func TestASalvageHasEveryAcknowledgedWriteOfAKilledCluster(t *testing.T) {
	t.Parallel()
	old := newSite(t, localcluster.Options{Nodes: 3, Partitions: 4})
	old.mustBook("erased", 100)
	old.shrink("erased")
	big := old.mustBook("big", 900_000)
	l := old.startLoad()
	l.awaitProgress()
	_, refused := salvageRunning(t, old.folders())
	refused.want(1, "a node is running on it")
	must(t, old.Nodes[2].Kill())
	l.awaitProgress()
	old.onAll((*localcluster.Node).Kill)
	l.stop()

	// One node is gone, one was behind, and the other has set its data aside.
	must(t, storage.Discard(old.Nodes[1].Data))
	dir, done := salvage(t, old.folders()[1:]...)
	done.want(0, "closed 0 of them", allSaved)
	restored := restore(t, dir, oneNode, "--replicas", "1")
	restored.wantBookings(append(l.bookings, big))
	if read(t, restored.api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: "erased"}).Closure.GetShrunkAtMs() == 0 {
		t.Error("the erased task is back")
	}
	restored.releaseHold()
	restored.mustBook("later", 10)

	_, done = salvage(t, old.Nodes[2].Data)
	done.want(0, "Partition 4 may lack its last writes")
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(old.Nodes[2].Data)))
	_, done = salvage(t, old.Nodes[2].Data, copied)
	done.want(0, "Partition 4 may lack its last writes")
	other := newSite(t, oneNode)
	other.onAll((*localcluster.Node).Terminate)
	_, done = salvage(t, old.Nodes[0].Data, other.Nodes[0].Data)
	done.want(1, "belong to different clusters")
	_, done = salvage(t, t.TempDir())
	done.want(1, "not an intentledger data folder")
}

func TestASalvageJoinsWhatOverlappingLostTablesLeave(t *testing.T) {
	t.Parallel()
	old := newSite(t, localcluster.Options{Nodes: 3, Partitions: 1})
	var bookings []booking
	for batch := range old.Nodes {
		for n := range 20 {
			bookings = append(bookings, old.mustBook(fmt.Sprint(n, "/batch-", batch), 10))
		}
		old.store(fmt.Sprint("19/batch-", batch))
	}
	old.onAll((*localcluster.Node).Terminate)
	for batch, node := range old.Nodes {
		for _, table := range filesWith(t, node, "state/*.sst", fmt.Append(nil, "/batch-", batch)) {
			must(t, os.Remove(table))
			must(t, os.Remove(table+".parity"))
		}
	}
	_, done := salvage(t, old.folders()...)
	done.want(0, "Salvaged 60 tasks, and closed 0")

	old.onAll(removeLogs)
	dir, done := salvage(t, old.folders()...)
	done.want(0, "Partition 1 may lack tasks of any age", "Salvaged 60 tasks, and closed 0")
	restore(t, dir, oneNode, "--replicas", "1").wantBookings(bookings)
}

func TestASalvageClosesOnlyTheTasksThatHaveNoGoodCopy(t *testing.T) {
	t.Parallel()
	old, earlier := newSite(t, localcluster.Options{Nodes: 3, Partitions: 1}), t.TempDir()
	requests, bookings := map[string][]byte{}, map[string]booking{}
	for _, task := range []string{"backed-up", "lost", "one-copy", "parity", "sound"} {
		requests[task] = []byte(strings.Repeat(rand.Text(), 400) + task + "-ends")
		var err error
		bookings[task], err = old.book(t.Context(), task, "hotel", requests[task])
		must(t, err)
		if task == "backed-up" {
			old.backUp(earlier)
		}
		old.store(task + "-ends")
	}
	old.onAll((*localcluster.Node).Terminate)
	for i, node := range old.Nodes {
		for _, task := range []string{"backed-up", "lost", "one-copy", "parity"} {
			if task != "one-copy" || i > 0 {
				spoil(t, node, "state/*.blob", []byte(task+"-ends"), task == "parity")
				spoil(t, node, "log/*.log", []byte(task+"-ends"), false)
			}
		}
	}
	_, done := salvage(t, old.folders()...)
	done.want(0, `Closed task "backed-up"`, `Closed task "lost"`, "closed 2 of them")
	dir, done := salvage(t, append(old.folders(), earlier)...)
	done.want(0, `Closed task "lost" in namespace "default": part of its history is lost`, "Salvaged 5 tasks, and closed 1 of them", allSaved)

	restored := restore(t, dir, oneNode, "--replicas", "1")
	restored.releaseHold()
	restored.wantBookings([]booking{bookings["backed-up"], bookings["one-copy"], bookings["parity"], bookings["sound"]})
	if _, err := restored.book(t.Context(), "lost", "hotel", requests["lost"]); !strings.Contains(fmt.Sprint(err), "CLOSED") {
		t.Errorf("a retry in the damaged task gets %v", err)
	}
}

func TestASalvageClosesATaskWhoseCopiesDisagree(t *testing.T) {
	t.Parallel()
	old := newSite(t, onePartition)
	agreed := old.mustBook("agreed", 10)
	before := old.coldCopy()
	old.mustBook("trip", 10)
	old.store("trip")
	lostHistory := old.coldCopy()
	old.putBackUnnoticed(before)
	old.mustBook("trip", 20)
	old.coldCopy()
	old.onAll((*localcluster.Node).Terminate)

	dir, done := salvage(t, old.Nodes[0].Data, lostHistory)
	done.want(0, `Closed task "trip" in namespace "default": its copies disagree`, "closed 1 of them")
	restore(t, dir, oneNode, "--replicas", "1").wantBookings([]booking{agreed})
}

func TestASalvageDoubtsLogsThatWereCutShort(t *testing.T) {
	t.Parallel()
	old := newSite(t, onePartition)
	old.mustBook("stored", 10)
	old.store("stored")
	old.bookEach(names("trip", 30), "hotel", 5000)
	old.onAll((*localcluster.Node).Kill)
	for _, multiple := range []int{1, 4096} { // A full disk ends a copy at a block's bound.
		copied := copyOf(t, old.Nodes[0].Data)
		segments, err := filepath.Glob(filepath.Join(copied, "log", "*.log"))
		must(t, err)
		data, err := os.ReadFile(slices.Max(segments))
		must(t, err)
		must(t, os.Truncate(slices.Max(segments), int64(len(bytes.TrimRight(data, "\x00"))*2/3/multiple*multiple)))
		_, done := salvage(t, copied)
		done.want(0, "Partition 1 may lack its last writes")
	}
}
