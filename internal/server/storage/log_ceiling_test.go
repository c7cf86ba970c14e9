package storage_test

import (
	"bytes"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

func TestASnapshotKeepsItsEntriesOnlyUpToTheCeiling(t *testing.T) {
	const size = 1000
	options := storage.Options{Retention: 512 << 10, Ceiling: 896 << 10}
	for name, c := range map[string]struct {
		oneIn   int
		givenUp bool
	}{"a quiet group among busy ones": {30, false}, "a busy group": {1, true}, "one of several busy groups": {5, true}} {
		t.Run(name, func(t *testing.T) {
			d, err := memdisk.New(1).Open(options)
			must(t, err)
			sending, entries, givenUp := d.Log.Group(stuckGroup), 0, false
			for i := 0; i < 4000 && !givenUp; i++ {
				if i%c.oneIn == 0 {
					sending.Append([]*raftpb.Entry{entry(uint64(entries+1), 1, bytes.Repeat([]byte{byte(entries)}, size))})
					entries++
				}
				write(t, d, strings.Repeat("x", size))
				givenUp = sending.Overfills(0)
				if d.Log.Size() > 1<<20 {
					t.Fatalf("the log has %d bytes", d.Log.Size())
				}
				sending.SetNeed(sending.NeedForSnapshot(int64(entries * size)))
				d.Log.Compact(func(group uint32) uint64 { return map[uint32]uint64{1: 1 << 40}[group] })
			}
			if givenUp != c.givenUp {
				t.Errorf("given up is %t, after %d entries", givenUp, entries)
			}
			wantStuckEntries(t, d, entries, size)
		})
	}
}
