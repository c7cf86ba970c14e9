package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/common/netaddr"
	"intentledger/internal/server/storage"
	"intentledger/internal/tools/localcluster"
)

var onePartition = localcluster.Options{Nodes: 1, Partitions: 1}

// coldCopy stops the only node, copies its folder, and starts it again.
func (s *site) coldCopy() string {
	node := s.Nodes[0]
	must(s.t, node.Terminate())
	copied := copyOf(s.t, node.Data)
	must(s.t, node.Start())
	must(s.t, s.WaitServing(s.t.Context()))
	return copied
}

// putBack starts the only node on a cold copy, as the manual says to.
func (s *site) putBack(copied string) {
	node := s.Nodes[0]
	node.Argv = append(node.Argv, "--restored")
	s.putBackUnnoticed(copied)
	node.Argv = node.Argv[:len(node.Argv)-1]
}

// putBackUnnoticed starts the only node on a cold copy, as after a block snapshot and a reboot. Nothing holds its ledger,
// and it takes the next term, as it did just after the copy was made. So both histories have the same terms.
func (s *site) putBackUnnoticed(copied string) {
	s.rebootOn(s.Nodes[0], asSnapshot(s.t, copied))
	must(s.t, s.WaitServing(s.t.Context()))
}

// A snapshot keeps the files' birth times. A copy cannot, so it must lose the note of them.
func asSnapshot(t *testing.T, copied string) string {
	notes, err := filepath.Glob(filepath.Join(copied, "intentledger-born-*"))
	must(t, err)
	for _, note := range notes {
		must(t, os.Remove(note))
	}
	return copied
}

// rebootOn takes a copy of the node's folder, or "" for the folder itself.
func (s *site) rebootOn(node *localcluster.Node, copied string) {
	must(s.t, node.Terminate())
	peerAddr, err := netaddr.Peer(node.Addr)
	must(s.t, errors.Join(err, storage.ForgetWitness(peerAddr)))
	if copied != "" {
		must(s.t, errors.Join(os.RemoveAll(node.Data), os.Rename(copied, node.Data)))
	}
	must(s.t, node.Start())
}

func (s *site) mustBook(task string, requestBytes int) booking {
	booked, err := s.book(s.t.Context(), task, "hotel", make([]byte, requestBytes))
	must(s.t, err)
	return booked
}

// wantRefused backs up a cluster that has lost a booking, which the folder must keep.
func (s *site) wantRefused(dir string, lost booking) {
	s.t.Helper()
	s.start("backup", "--to", dir).want(1, "the cluster has lost writes", "It is now held")
	restore(s.t, dir, oneNode, "--replicas", "1").wantBookings([]booking{lost})
}

func TestEntriesWithoutFactsDoNotPassForTheSameHistory(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, onePartition), t.TempDir()
	old.mustBook("early", 10)
	copied := old.coldCopy()
	lost := old.mustBook("trip", 10)
	// Each of these is logged with no facts: the step is done.
	beginInVain := func(times int) {
		for range times {
			_, _ = old.api.Ledger.Begin(t.Context(), &v1.BeginRequest{Task: "early", Step: "hotel", AttemptId: "again", LeaseMs: 60_000})
		}
	}
	beginInVain(10)
	old.backUp(dir)

	old.putBackUnnoticed(copied)
	beginInVain(50)
	old.mustBook("trip", 500)
	old.wantRefused(dir, lost)
}

func TestAnEmptiedLogDoesNotPassForTheSameHistory(t *testing.T) {
	t.Parallel()
	o := onePartition
	o.ExtraArgs = []string{"--erase-within", "4s"}
	old, dir := newSite(t, o), t.TempDir()
	old.mustBook("early", 10)
	copied := old.coldCopy()
	lost := old.mustBook("trip", 10)
	old.shrink("early")
	until(t, "the erasure has emptied the log", func() bool { return old.logged("payloads are erased") })
	old.backUp(dir)

	old.putBackUnnoticed(copied)
	for _, task := range append(names("later", 10), "trip") {
		old.mustBook(task, 500)
	}
	old.wantRefused(dir, lost)
}

func TestALogProvesItsPastAcrossElections(t *testing.T) {
	t.Parallel()
	old := newSite(t, onePartition)
	old.mustBook("trip", 10)
	at := read(t, old.api.Backup.ReadTasks, &v1.ReadTasksRequest{Partition: 1}).Stored
	old.mustBook("later", 10)
	last := read(t, old.api.Backup.ReadLog, &v1.ReadLogRequest{Partition: 1, After: at})
	if last.SamePast {
		t.Fatal("a position with no checksum passed for a proof")
	}
	for range 2 {
		old.coldCopy() // For its restart.
		page := read(t, old.api.Backup.ReadLog, &v1.ReadLogRequest{Partition: 1, After: last.Last})
		if page.Stamp == last.Stamp || !page.SamePast {
			t.Fatalf("after stamp %x came %x, with the same past: %v", last.Stamp, page.Stamp, page.SamePast)
		}
		last = page
	}
}

func TestALaterDirectoryDoesNotPassForTheSameHistory(t *testing.T) {
	for lost, change := range map[string]func(context.Context, *site) error{
		"the revocation of the key": func(ctx context.Context, s *site) error {
			_, err := s.api.Admin.RevokeKey(ctx, &v1.RevokeKeyRequest{Name: "leaked"})
			return err
		},
		`the key "new"`: func(ctx context.Context, s *site) error {
			_, err := s.api.Admin.CreateKey(ctx, &v1.CreateKeyRequest{Name: "new", Namespace: "default", Role: v1.Role_ROLE_AGENT})
			return err
		},
		`version 1 of provider "agency"`: func(ctx context.Context, s *site) error {
			return s.ledger.SetProvider(ctx, client.Provider{Name: "agency", LateCallBound: time.Hour})
		},
	} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			old, dir := newSite(t, localcluster.Options{Nodes: 1, Partitions: 1, Secure: true}), t.TempDir()
			_, err := old.api.Admin.CreateKey(t.Context(), &v1.CreateKeyRequest{Name: "leaked", Namespace: "default", Role: v1.Role_ROLE_AGENT})
			must(t, err)
			copied := old.coldCopy()
			must(t, change(t.Context(), old))
			old.backUp(dir)

			old.putBack(copied)
			old.releaseHold()
			for _, name := range append(names("provider", 10), "agency") {
				must(t, old.ledger.SetProvider(t.Context(), client.Provider{Name: name}))
			}
			old.start("backup", "--to", dir).want(1, "the cluster has lost writes", fmt.Sprint("the directory lacks ", lost))
			if old.held() {
				t.Error("it is held again for a loss that it has been held for")
			}
		})
	}
}

func TestARestoreLoadsAgainWhatItsClusterHasLost(t *testing.T) {
	t.Parallel()
	old, dir, tasks := newSite(t, oneNode), t.TempDir(), names("trip", 20)
	old.bookEach(tasks, "hotel", 100)
	old.backUp(dir)

	fresh, g := newGatedSite(t)
	restoring := fresh.restoreThrough(g, dir)
	empty := fresh.coldCopy()
	fresh.await("all is loaded", g.openUntil(func(r *v1.RestoreTasksRequest) bool { return r.Finish }))
	fresh.putBack(empty)
	g.open()
	restoring.want(0, "Restored cluster")
	fresh.wantSame(old, tasks)
}
