package storage_test

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

func withLasting() (*memdisk.Disk, *memdisk.Lasting) {
	m, w := memdisk.New(1), &memdisk.Lasting{}
	m.UseLasting(w)
	return m, w
}

type verdict struct{ witnessed, contradicted bool }

var proved, unproved, old = verdict{witnessed: true}, verdict{}, verdict{contradicted: true}

func wantVerdict(t *testing.T, d *storage.Disk, want verdict, what string) {
	t.Helper()
	if got := (verdict{d.Log.Witnessed(), d.Log.Contradicted()}); got != want {
		t.Errorf("%s: %+v", what, got)
	}
	must(t, d.Close())
}

// cutWrite has the power fail after so many steps of a write, and reports whether the node could act on that write.
func cutWrite(t *testing.T, m *memdisk.Disk, steps, seed int) (acknowledged bool) {
	d := openMem(t, m)
	g := d.Log.Group(1)
	g.Append([]*raftpb.Entry{entry(g.Last().Index+1, 1, []byte("last"))})
	m.Fail(steps)
	err := syncLog(d.Log)
	if err != nil && !errors.Is(err, memdisk.ErrInjected) {
		t.Fatal(err)
	}
	m.Reboot(newRand(seed))
	return err == nil
}

func TestALastingWitnessProvesALogAfterAPowerCutAtAnyStepButNoCopyThatLacksAWrite(t *testing.T) {
	for earlier := range 30 { // Some of these end a segment.
		for trial := range 60 {
			m, _ := withLasting()
			for range 1 + earlier {
				writeOnce(t, m, "a payload of some length")
			}
			before := m.Clone()
			acknowledged := cutWrite(t, m, trial%10, trial)
			if acknowledged && trial >= 30 {
				m.Restore(before)
				wantVerdict(t, openMem(t, m), old, "without an acknowledged write")
				continue
			}
			d := openMem(t, m)
			shown := len(payloads(d)) > 1+earlier
			if d.Log.LostRecords() || len(d.Damage()) > 0 || acknowledged && !shown {
				t.Fatalf("trial %d after %d writes: damage %v, last write shown: %v", trial, earlier, d.Damage(), shown)
			}
			wantVerdict(t, d, proved, "after a power cut")
			if shown {
				m.Restore(before)
				wantVerdict(t, openMem(t, m), old, "without a write that recovery had shown")
			}
		}
	}
}

func TestALastingWitnessOverrulesAMachineThatWentBackWithItsMemory(t *testing.T) {
	m, w := memdisk.New(1), &memdisk.Lasting{}
	writeOnce(t, m, "a")
	snapshot := m.Clone()
	m.UseLasting(w)
	wantVerdict(t, openMem(t, m), proved, "the first start with it")
	writeOnce(t, m, "b")
	snapshot.UseLasting(w)
	wantVerdict(t, openMem(t, snapshot), old, "the snapshot")
	wantVerdict(t, openMem(t, snapshot), old, "the snapshot, opened again")
}

func TestAProcessThatWentBackAcknowledgesNothing(t *testing.T) {
	m, w := withLasting()
	writeOnce(t, m, "a")
	woken := m.Clone()
	woken.UseLasting(w)
	d := openMem(t, woken)
	writeOnce(t, m, "b")

	d.Log.Group(1).SetHardState(7, 2, 0)
	wantError(t, syncLog(d.Log), storage.ErrWitnessMoved)
	woken.Kill(newRand(1))
	wantVerdict(t, openMem(t, woken), old, "its next start")
}

func TestAStartWithoutItsLastingWitnessHasNoProof(t *testing.T) {
	m, w := withLasting()
	writeOnce(t, m, "a")
	m.UseLasting(nil)
	wantVerdict(t, openMem(t, m), unproved, "with none")
	m.UseLasting(&memdisk.Lasting{})
	wantVerdict(t, openMem(t, m), unproved, "with another")
	writeOnce(t, m, "b")
	writeOnce(t, m, "c")
	m.UseLasting(w)
	wantVerdict(t, openMem(t, m), unproved, "with the one that was left behind")
}
