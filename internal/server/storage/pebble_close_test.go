package storage

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// watchedFS calls creating before a file is created, and fails that with its error.
type watchedFS struct {
	vfs.FS
	creating func(vfs.DiskWriteCategory) error
}

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.creating(category); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

func sleepUntil(done func() bool) {
	for !done() {
		time.Sleep(time.Millisecond)
	}
}

func commitKeys(kv *pebbleKV, value []byte) error {
	batch := kv.NewBatch()
	batch.Put([]byte("za"), value)
	batch.Put([]byte("zz"), value)
	return batch.Commit()
}

var testKeys = pebble.KeyRange{Start: []byte("z"), End: []byte("zzz")}

// Pebble prefers the compaction that is due to one that was asked for, and picks it again whenever it fails.
func TestCloseEndsThoughADueCompactionIsAheadOfAReclaim(t *testing.T) {
	t.Parallel()
	var kv *pebbleKV
	var due atomic.Bool
	d, err := OpenOn(watchedFS{vfs.NewMem(), func(category vfs.DiskWriteCategory) error {
		if category == compactionWrites && !due.Swap(true) {
			sleepUntil(kv.guarded.closing.Load)
		}
		return nil
	}}, "data", Options{})
	check(t, err)
	kv = d.State.files.pebbleKV
	for range kv.options.L0CompactionThreshold {
		check(t, errors.Join(commitKeys(kv, nil), kv.Flush()))
	}
	sleepUntil(due.Load)
	kv.reclaimer.add(kv, testKeys)
	sleepUntil(kv.reclaimer.manual.Load)
	closed := make(chan error)
	go func() { closed <- d.Close() }()
	select {
	case err := <-closed:
		check(t, err)
	case <-time.After(time.Minute):
		t.Fatal("Close does not end")
	}
}

func TestAClosedStoreDoesNotRetryItsFailedFlush(t *testing.T) {
	t.Parallel()
	for name, waitForFlush := range map[string]func(*pebbleKV){
		"a reclaim waits for it": func(kv *pebbleKV) { kv.reclaimer.add(kv, testKeys) },
		"a writer waits for it": func(kv *pebbleKV) {
			for kv.failed.Err() == nil {
				_ = commitKeys(kv, make([]byte, 1<<20)) // It fails with the store.
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, err := OpenOn(vfs.NewMem(), "data", Options{})
			check(t, err)
			kv := d.State.files.pebbleKV
			var tries atomic.Int64
			kv.guarded.beforeFlush = func() error {
				if tries.Add(1) == 1 {
					sleepUntil(func() bool { return kv.pacer.writesStalled.Load() || kv.reclaimer.manual.Load() })
				}
				return syscall.ENOSPC
			}
			check(t, commitKeys(kv, nil))
			waitForFlush(kv)
			<-kv.failed.Done()
			if err := d.Close(); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("the store closed with %v", err)
			}
			before := tries.Load()
			time.Sleep(time.Second)
			if later := tries.Load() - before; later > 1 { // One may have been under way.
				t.Errorf("it was tried %d times more", later)
			}
		})
	}
}
