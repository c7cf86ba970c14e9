package storage_test

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

func TestACommitIndexAloneNeedsNoSyncButRidesAlong(t *testing.T) {
	m := memdisk.New(1)
	d := openMem(t, m)
	g := d.Log.Group(1)
	for name, change := range map[string]func(){
		"term":     func() { _, vote, _ := g.HardState(); g.SetHardState(2, vote, 0) },
		"vote":     func() { term, _, _ := g.HardState(); g.SetHardState(term, 3, 0) },
		"standing": func() { g.SetStanding([]byte("x")) },
		"drop":     func() { d.Log.Group(2); d.Log.Drop(2) },
		"reset":    func() { g.Reset(storage.Point{}) },
	} {
		if change(); !d.Log.Staged() {
			t.Errorf("a %s needs no sync", name)
		}
		must(t, syncLog(d.Log))
	}
	if g.SetHardState(2, 3, 7); d.Log.Staged() {
		t.Error("a commit index needs a sync")
	}
	d.Log.Group(5).SetStanding([]byte("y"))
	must(t, syncLog(d.Log))
	m.Crash(newRand(1))
	if _, _, commit := openMem(t, m).Log.Group(1).HardState(); commit != 7 {
		t.Errorf("commit is %d, want 7", commit)
	}
}

func TestASmallWriteIsOneWriteAndOneSync(t *testing.T) {
	m := memdisk.New(1)
	d := openMem(t, m)
	before := m.Steps()
	for id := range uint32(5) {
		d.Log.Group(id).Append([]*raftpb.Entry{entry(1, 1, []byte("x"))})
	}
	must(t, syncLog(d.Log))
	if steps := m.Steps() - before; steps != 2 {
		t.Errorf("it took %d steps", steps)
	}
}

func TestEntriesLeaveMemoryOnceReleasedAndWritten(t *testing.T) {
	d := openMem(t, memdisk.New(1))
	g := d.Log.Group(1)
	g.Append([]*raftpb.Entry{entry(1, 1, []byte("a")), entry(2, 1, []byte("b"))})
	w := d.Log.Seal()
	g.Append([]*raftpb.Entry{entry(3, 1, []byte("c")), entry(4, 1, []byte("d"))})
	g.Release(3)
	cached := []int{g.Cached()}
	must(t, w.Run())
	d.Log.Done(w)
	cached = append(cached, g.Cached())
	must(t, syncLog(d.Log))
	if cached = append(cached, g.Cached()); !slices.Equal(cached, []int{4, 2, 1}) {
		t.Errorf("entries in memory: %v, want 4, 2, 1", cached)
	}
	if got := strings.Join(payloads(d), ""); got != "abcd" {
		t.Errorf("read %q", got)
	}
}

func TestTheLogKeepsItsRetentionAndWhatTheStateLacks(t *testing.T) {
	m := memdisk.New(1)
	d := openMem(t, m)
	payload := strings.Repeat("x", 100)
	for range 100 {
		write(t, d, payload)
		d.Log.Compact(func(uint32) uint64 { return 0 })
	}
	if !d.Log.Needs() || len(payloads(d)) != 100 {
		t.Fatalf("Needs is %v with %d entries, want true with 100", d.Log.Needs(), len(payloads(d)))
	}
	files := len(m.Files())
	d.Log.Compact(func(uint32) uint64 { return 100 })
	if size := d.Log.Size(); d.Log.Needs() || size < tiny.Retention || size > tiny.Retention+2*tiny.SegmentSize {
		t.Fatalf("Needs is %v with %d bytes left", d.Log.Needs(), size)
	}
	if len(m.Files()) != files || d.Log.Staged() {
		t.Fatal("Compact did I/O or asked for a sync")
	}
	m.SetFile("0000000001.log", nil) // Nothing needs it any more.
	for range 100 {
		write(t, d, payload)
		d.Log.Compact(func(uint32) uint64 { return 200 })
	}
	if n := len(m.Files()); n > 9 {
		t.Errorf("%d files are left of %d", n, files)
	}
}

func TestNoWriteSucceedsAfterAFailedOne(t *testing.T) {
	m := memdisk.New(1)
	d := openMem(t, m)
	m.Fail(1)
	w := d.Log.Seal()
	wantError(t, w.Run(), memdisk.ErrInjected)
	m.Fail(100)
	wantError(t, w.Run(), memdisk.ErrInjected)
}

func TestWhatOpenShowedSurvivesAPowerCut(t *testing.T) {
	for seed := range 50 {
		m, rng := memdisk.New(1), newRand(seed)
		d := openMem(t, m)
		write(t, d, "a")
		d.Log.Group(1).Append([]*raftpb.Entry{entry(2, 1, []byte("b"))})
		m.Fail(1) // The write succeeds and its sync does not.
		wantError(t, syncLog(d.Log), memdisk.ErrInjected)
		for _, end := range []func(){func() { m.Kill(rng) }, func() { m.Reboot(rng) }} {
			end()
			if got := payloads(openMem(t, m)); len(got) != 2 {
				t.Fatalf("seed %d: entries %q", seed, got)
			}
		}
	}
}
