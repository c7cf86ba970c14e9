package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A failure ends a commit for its caller while Pebble is still filling the memtable, which closing frees.
func TestCloseWaitsForACommitThatAFailureHasAbandoned(t *testing.T) {
	for range 5 {
		kv := newPebble(folder{vfs.Default, t.TempDir()}, nil, 128<<20)
		if err := kv.open(&repair{dir: kv.dir, options: kv.options}, 32<<20); err != nil {
			t.Fatal(err)
		}
		fill := func(keys uint64) *pebbleBatch {
			batch := kv.NewBatch().(*pebbleBatch)
			for i := range keys {
				batch.Put(binary.BigEndian.AppendUint64(nil, i*0x9e3779b97f4a7c15), nil)
			}
			return batch
		}
		batch, ended := fill(kv.options.MemTableSize/2/256), make(chan error)
		go func() { ended <- batch.Commit() }()
		for !kv.dirty.Load() {
			runtime.Gosched()
		}
		for range 100 {
			runtime.Gosched()
		}
		kv.fail(ErrDamaged)
		if err := <-ended; err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		if err := kv.Close(); err != nil && kv.halted.Err() == nil {
			t.Fatal(err)
		}
		buffer := make([]byte, 1<<20)
		if stacks := buffer[:runtime.Stack(buffer, true)]; kv.halted.Err() == nil && bytes.Contains(stacks, []byte("(*memTable).apply")) {
			t.Fatal("Pebble has closed while a commit is filling its memtable")
		}
	}
}
