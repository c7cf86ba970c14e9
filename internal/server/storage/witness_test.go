package storage_test

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage/memdisk"
)

func wantWitnessed(t *testing.T, m *memdisk.Disk, want bool, what string) {
	t.Helper()
	d := openMem(t, m)
	if d.Log.Witnessed() != want {
		t.Errorf("%s: witnessed is %v", what, !want)
	}
	must(t, d.Close())
}

func writeOnce(t *testing.T, m *memdisk.Disk, data string) {
	t.Helper()
	d := openMem(t, m)
	write(t, d, data)
	must(t, d.Close())
}

func TestOnlyTheLatestLogIsWitnessed(t *testing.T) {
	m, other := memdisk.New(1), memdisk.New(2)
	wantWitnessed(t, m, false, "a new log")
	wantWitnessed(t, m, false, "a log never written to")
	writeOnce(t, m, "a")
	older, diverged := m.Clone(), m.Clone()
	writeOnce(t, m, "b")
	latest, longer := m.Clone(), m.Clone()
	writeOnce(t, diverged, "c")
	writeOnce(t, longer, "c")
	writeOnce(t, other, "a")
	writeOnce(t, other, "b")

	for what, folder := range map[string]*memdisk.Disk{
		"an older copy": older, "a diverged copy": diverged, "a copy that ran on elsewhere": longer,
		"another log": other, "an empty folder": memdisk.New(3),
	} {
		m.Restore(folder)
		wantWitnessed(t, m, false, what)
		wantWitnessed(t, m, false, what+", opened again")
	}
	m.Restore(latest)
	wantWitnessed(t, m, true, "the latest copy")
	m.Reboot(newRand(1))
	wantWitnessed(t, m, false, "after a reboot")
	writeOnce(t, m, "d")
	wantWitnessed(t, m, true, "after a reboot and a write")
}

func TestAFrameThatRecoveryShowedCannotBeRolledBackUnseen(t *testing.T) {
	m := memdisk.New(1)
	d := openMem(t, m)
	write(t, d, "a")
	before := m.Clone()
	d.Log.Group(1).Append([]*raftpb.Entry{entry(2, 1, []byte("b"))})
	m.Fail(1)
	wantError(t, syncLog(d.Log), memdisk.ErrInjected)
	m.Kill(newRand(1))
	wantWitnessed(t, m, true, "killed before the witness heard of a frame")
	m.Restore(before)
	wantWitnessed(t, m, false, "without that frame")
}

func TestAnOldCopyIsNotWitnessedUntilItsFirstWriteIsIn(t *testing.T) {
	m := memdisk.New(1)
	writeOnce(t, m, "a")
	older := m.Clone()
	writeOnce(t, m, "b")
	m.Restore(older)
	d := openMem(t, m)
	d.Log.Group(1).SetStanding([]byte("not vouched for"))
	m.Fail(0)
	wantError(t, syncLog(d.Log), memdisk.ErrInjected)
	m.Kill(newRand(1))
	wantWitnessed(t, m, false, "an old copy whose first write was cut short")
}
