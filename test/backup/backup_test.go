package backup

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster"
)

var oneNode = localcluster.Options{Nodes: 1, Partitions: 2}

func TestABackupUnderLoadSurvivesANodeAndRestoresIntoAnotherSize(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 3}), t.TempDir()
	quiet := names("quiet", 120)
	old.bookEach(quiet, "hotel", 200_000) // So that each partition takes several pages.
	l := old.startLoad()
	l.awaitProgress()

	began := time.Now()
	copying := old.start("backup", "--to", dir)
	until(t, "the backup has begun to copy", func() bool {
		copied, _ := filepath.Glob(filepath.Join(dir, "*.facts"))
		return len(copied) > 0
	})
	must(t, old.Nodes[0].Kill()) // The one that the command was given.
	copying.want(0)
	l.awaitProgress()
	l.stop()
	if timeOf(t, dir).Before(began.Truncate(time.Millisecond)) {
		t.Fatalf("the backup began at %s, and its time is %s", began, timeOf(t, dir))
	}

	must(t, old.Nodes[0].Start())
	must(t, old.WaitServing(t.Context()))
	restored := restore(t, dir, localcluster.Options{Nodes: 5}, "--partitions", "7")
	restored.wantBookings(l.before(timeOf(t, dir)))
	restored.wantSame(old, quiet)
}

func TestFollowKeepsUpThroughFailoversAndMoves(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 3, Partitions: 6}), t.TempDir()
	l := old.startLoad()
	follower := old.start("backup", "--to", dir, "--follow")
	catchUp := func(after string) {
		l.awaitProgress()
		now := time.Now()
		until(t, "the backup is current after "+after, func() bool { return timeOf(t, dir).After(now) })
	}
	catchUp("its start")
	old.start("backup", "--to", dir).want(1, "another backup or restore is using it")

	must(t, old.Nodes[0].Kill())
	catchUp("a kill")
	must(t, old.Nodes[0].Start())
	must(t, old.WaitServing(t.Context()))
	must(t, old.Nodes[1].Pause())
	catchUp("a pause")
	must(t, old.Nodes[1].Resume())
	_, err := old.Grow("r2")
	must(t, err)
	catchUp("a join")
	old.start("remove", "n2").want(0)
	catchUp("a move")

	follower.kill()
	l.stop()
	restored := restore(t, dir, oneNode, "--replicas", "1")
	restored.wantBookings(l.before(timeOf(t, dir)))
}

func TestAKilledBackupLeavesTheLastOneUsable(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	l := old.startLoad()
	l.awaitProgress()
	old.backUp(dir)
	for i := range 12 {
		before := timeOf(t, dir)
		follower := old.start("backup", "--to", dir, "--follow")
		time.Sleep(time.Duration(i) * 100 * time.Millisecond)
		follower.kill()
		old.start("restore", "--from", dir, "--check").want(0, "The backup is whole")
		if timeOf(t, dir).Before(before) {
			t.Fatalf("the backup's time went back from %s to %s", before, timeOf(t, dir))
		}
	}
	stopped := time.Now()
	follower := old.start("backup", "--to", dir, "--follow")
	until(t, "the backup is current", func() bool { return timeOf(t, dir).After(stopped) })
	must(t, follower.cmd.Process.Signal(syscall.SIGTERM))
	follower.want(0, "has all that cluster")
	l.stop()
	restore(t, dir, oneNode, "--replicas", "1").wantBookings(l.before(timeOf(t, dir)))
}

func TestASecondBackupAddsOnlyWhatIsNew(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted=", compacted), func(t *testing.T) {
			t.Parallel()
			old, dir := newSite(t, oneNode), t.TempDir()
			early, late := names("early", 700), names("late", 20)
			old.bookEach(early, "hotel", 5000)
			for _, step := range names("leg", 6) { // A task of many pages, with an archive.
				old.bookEach([]string{"big"}, step, 1<<20)
			}
			old.backUp(dir)
			_, first := filesOf(t, dir)

			old.bookEach(slices.Concat(early[:20], late, []string{"big"}), "second-hotel", 1000)
			old.shrink(early[100])
			if compacted {
				old.loseTheLog()
			}
			old.backUp(dir)
			if _, second := filesOf(t, dir); second-first > 100_000 {
				t.Fatalf("about 50 kB were new, and the backup grew from %d to %d bytes", first, second)
			}
			restored := restore(t, dir, localcluster.Options{Nodes: 3})
			restored.wantSame(old, slices.Concat(early, late, []string{"big"}))
		})
	}
}

func TestAClusterThatLostWritesCannotSpoilItsBackup(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted=", compacted), func(t *testing.T) {
			t.Parallel()
			old, dir := newSite(t, oneNode), t.TempDir()
			tasks := names("trip", 20)
			old.bookEach(tasks, "hotel", 500)
			copied := old.coldCopy()
			var lost []booking
			for _, task := range tasks {
				b, err := old.book(t.Context(), task, "second-hotel", make([]byte, 500))
				must(t, err)
				lost = append(lost, b)
			}
			old.backUp(dir)
			before := timeOf(t, dir)

			// The same steps run again, so the histories grow as long as they were, and then longer.
			old.putBack(copied)
			old.releaseHold()
			old.bookEach(tasks, "second-hotel", 500)
			for _, step := range names("more", 10) {
				old.bookEach(tasks, step, 500)
			}
			if compacted {
				old.loseTheLog()
			}
			old.start("backup", "--to", dir).want(1, "the cluster has lost writes", "It has had a hold", "back up to a new one")

			if !timeOf(t, dir).Equal(before) {
				t.Fatalf("the backup's time moved from %s to %s", before, timeOf(t, dir))
			}
			restored := restore(t, dir, oneNode, "--replicas", "1")
			restored.wantBookings(lost)
			if effects, err := restored.ledger.Effects(t.Context(), tasks[0], 0); err != nil || len(effects) != 2 {
				t.Fatalf("the backup had 2 effects of %s, and now has %d (%v)", tasks[0], len(effects), err)
			}
		})
	}
}

func TestABackupRefusesAFolderThatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	old.bookEach(names("trip", 10), "hotel", 100)
	old.backUp(dir)
	restore(t, dir, oneNode, "--replicas", "1").start("backup", "--to", dir).want(1, "holds a backup of another cluster")

	documents := t.TempDir()
	must(t, os.WriteFile(filepath.Join(documents, "000000000001.facts"), []byte("mine"), 0o600))
	old.start("backup", "--to", documents).want(1, "this is not a backup's folder")
	if files, _ := filesOf(t, documents); len(files) != 1 {
		t.Fatalf("the folder now holds %v", files)
	}
}

func TestABackupDropsThePayloadsOfErasedTasks(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1, Partitions: 2}), t.TempDir()
	payloadOf := func(task string) []byte { return []byte("the passport of " + task) }
	holds := func(task string) bool {
		paths, err := filepath.Glob(filepath.Join(dir, "*"))
		must(t, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			data, _ := os.ReadFile(path) // A merge may have removed it.
			return bytes.Contains(data, payloadOf(task))
		})
	}
	book := func(task string) booking {
		booked, err := old.book(t.Context(), task, "stay", payloadOf(task))
		must(t, err)
		return booked
	}
	kept := book("kept")
	book("first")
	old.backUp(dir)
	if !holds("first") {
		t.Fatal("the search does not find a payload that was backed up")
	}
	old.shrink("first")
	old.backUp(dir)
	if holds("first") {
		t.Error("a single run leaves the payload")
	}

	follower := old.start("backup", "--to", dir, "--follow")
	book("second")
	until(t, "the follower has the payload", func() bool { return holds("second") })
	old.shrink("second")
	until(t, "the follower has dropped the payload", func() bool { return !holds("second") })
	follower.kill()
	if holds("second") {
		t.Error("the payload had only moved to another file")
	}

	restored := restore(t, dir, oneNode, "--replicas", "1")
	restored.wantBookings([]booking{kept})
	restored.wantSame(old, []string{"kept", "first", "second"})
}
