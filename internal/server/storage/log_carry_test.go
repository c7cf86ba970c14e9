package storage_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

const stuckGroup = 9

// withStuckGroup returns a disk whose stuck group has entries of so many bytes, and a Compact for which all others are durable.
func withStuckGroup(t *testing.T, m *memdisk.Disk, entries, size int) (d *storage.Disk, compact func()) {
	d = openMem(t, m)
	for i := range uint64(entries) {
		d.Log.Group(stuckGroup).Append([]*raftpb.Entry{entry(i+1, 1, bytes.Repeat([]byte{byte(i)}, size))})
		must(t, syncLog(d.Log))
	}
	d.Log.Group(stuckGroup).SetNeed(storage.UntilMended)
	return d, func() {
		d.Log.Compact(func(group uint32) uint64 {
			if group == stuckGroup {
				return 0
			}
			return 1 << 40
		})
	}
}

func wantStuckEntries(t *testing.T, d *storage.Disk, entries, size int) {
	t.Helper()
	for i := range uint64(entries) {
		if e := d.Log.Group(stuckGroup).Entry(storage.Point{Index: i + 1, Term: 1}); !bytes.Equal(e.GetData(), bytes.Repeat([]byte{byte(i)}, size)) {
			t.Fatalf("entry %d of the stuck group is lost or changed", i+1)
		}
	}
}

func TestAStuckGroupHoldsUpNoErasure(t *testing.T) {
	const entries, size = 10, 1 << 20 // They take several calls of Compact.
	m := memdisk.New(1)
	d, compact := withStuckGroup(t, m, entries, size)
	write(t, d, "a passport")
	must(t, errors.Join(put(d.State.Group(1), 1), d.State.Flush()))
	through := d.Log.EndSegment()
	must(t, syncLog(d.Log))
	d.Log.Expire(through)
	for range 30 {
		d.Log.Tidy()
		must(t, syncLog(d.Log))
		compact()
	}
	if !d.Log.Erased(through) {
		t.Fatal("the erasure has not ended")
	}
	for name, file := range m.Files() {
		if bytes.Contains(file, []byte("a passport")) {
			t.Errorf("%s still has the payload", name)
		}
	}
	m.Crash(newRand(1))
	wantStuckEntries(t, openMem(t, m), entries, size)
}

func TestAStuckGroupDoesNotMakeTheLogGrow(t *testing.T) {
	const entries, size = 10, 100
	d, compact := withStuckGroup(t, memdisk.New(1), entries, size)
	for range 1000 {
		write(t, d, strings.Repeat("x", 100))
		compact()
		if d.Log.Size() > 6*tiny.Retention {
			t.Fatalf("the log has %d bytes, with a retention of %d", d.Log.Size(), tiny.Retention)
		}
	}
	wantStuckEntries(t, d, entries, size)
}
