package storage

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALookupDoesNotKeepTheSpaceOfADeletedRange(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	kv := newPebble(folder{vfs.Default, dir}, nil, 128<<20)
	check(kv.open(&repair{dir: kv.dir, options: kv.options}, 32<<20))
	defer func() { check(kv.Close()) }()
	b, value := kv.NewBatch(), make([]byte, 4<<10)
	for i := range 1000 {
		_, _ = rand.Read(value)
		b.Put(fmt.Append(nil, "k", i), value)
	}
	check(b.Commit())
	check(kv.Flush())

	kv.reclaimer.turn.Lock() // So that the lookup comes before the compaction.
	b = kv.NewBatch()
	b.DeleteRange([]byte("k"), []byte("l"))
	check(b.Commit())
	_, err := kv.Get([]byte("other"))
	kv.reclaimer.turn.Unlock()
	check(err)

	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		entries, err := os.ReadDir(dir)
		check(err)
		var size int64
		for _, e := range entries {
			if info, err := e.Info(); err == nil {
				size += info.Size()
			}
		}
		if size < 1<<20 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("an empty store takes %d bytes", size)
		}
	}
}
