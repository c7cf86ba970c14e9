package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster"
)

// A node that has run this long has saved a record of the time.
const clockSavedAfter = time.Minute

// A node that ran on is no proof that its folder has what the others acknowledged meanwhile.
func TestASalvageIsDatedByItsPartitionsLastEntries(t *testing.T) {
	t.Parallel()
	old := newSite(t, localcluster.Options{Nodes: 3, Partitions: 1})
	time.Sleep(2 * time.Second)
	began := time.Now()
	old.mustBook("kept", 10)
	old.onAll((*localcluster.Node).Terminate)
	copies := []string{copyOf(t, old.Nodes[0].Data), copyOf(t, old.Nodes[1].Data)}
	old.onAll((*localcluster.Node).Start)
	missed := old.mustBook("missed", 10)
	old.onAll((*localcluster.Node).Terminate)
	for i, node := range old.Nodes[:2] {
		must(t, os.RemoveAll(node.Data))
		must(t, os.CopyFS(node.Data, os.DirFS(copies[i])))
		must(t, node.Start())
	}
	time.Sleep(clockSavedAfter + 5*time.Second) // They wait for the third node.
	must(t, errors.Join(old.Nodes[0].Terminate(), old.Nodes[1].Terminate()))
	dir, done := salvage(t, old.folders()[:2]...)
	done.want(0, "Salvaged 1 tasks")
	if at := timeOf(t, dir); at.After(missed.at) || at.Before(began.Add(-1500*time.Millisecond)) {
		t.Errorf("its time is %s; it has a booking of %s, and lacks one of %s", at, began, missed.at)
	}
}

func TestASalvageIsDatedBeforeTheZeroedEndOfALog(t *testing.T) {
	t.Parallel()
	old := newSite(t, onePartition)
	stored := old.mustBook("stored", 10)
	old.store("stored")
	old.onAll((*localcluster.Node).Terminate)
	began := time.Now()
	old.onAll((*localcluster.Node).Start)
	old.awaitWhole()
	saved := time.Now().Add(clockSavedAfter + 100*time.Millisecond)
	time.Sleep(time.Until(began.Add(clockSavedAfter - time.Second)))
	logs := filepath.Join(old.Nodes[0].Data, "log")
	shorter := copyOf(t, logs) // Its files have zeros where the next frames go.
	var bookings []booking
	for ; time.Now().Before(saved); time.Sleep(50 * time.Millisecond) {
		bookings = append(bookings, old.mustBook(fmt.Sprint("trip-", len(bookings)), 10))
	}
	old.onAll((*localcluster.Node).Kill)
	must(t, os.RemoveAll(logs))
	must(t, os.CopyFS(logs, os.DirFS(shorter)))

	dir, done := salvage(t, old.folders()...)
	done.want(0)
	wholeBefore := timeOf(t, dir)
	promised := slices.DeleteFunc(bookings, func(b booking) bool { return !b.at.Before(wholeBefore) })
	restore(t, dir, oneNode, "--replicas", "1").wantBookings(append(promised, stored))
}

func TestASalvageDoesWithoutADirectory(t *testing.T) {
	t.Parallel()
	old, earlier := newSite(t, localcluster.Options{Nodes: 1, Partitions: 3}), t.TempDir()
	old.backUp(earlier)
	cluster := old.status().Cluster
	var bookings []booking
	for n := range 20 {
		if bookings = append(bookings, old.mustBook(fmt.Sprint(n, "/trip"), 10)); n == 9 {
			old.store("9/trip")
		}
	}
	old.onAll((*localcluster.Node).Kill)
	spoil(t, old.Nodes[0], "state/*[tbg]", []byte(cluster), false)

	dir, done := salvage(t, old.folders()...)
	done.want(0, "Salvaged 20 tasks, and closed 0", "no folder has a readable directory", "The keys and settings may lack")
	restore(t, dir, oneNode, "--replicas", "1").wantBookings(bookings)

	dir, done = salvage(t, append(old.folders(), earlier)...)
	done.want(0, "Salvaged 20 tasks, and closed 0")
	restore(t, dir, oneNode, "--replicas", "1").start("provider list").want(0, "hotel")
}
