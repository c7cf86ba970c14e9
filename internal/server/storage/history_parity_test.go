package storage_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"intentledger/internal/server/storage"
)

// It measures the heap, so it is not parallel.
func TestManyOpenHistoryFilesTakeLittleMemoryAndHaveTheSameParity(t *testing.T) {
	const groups = 600
	liveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	dir := realDir(t)
	d, err := storage.OpenOn(vfs.Default, dir, storage.Options{})
	must(t, err)
	defer func() { must(t, d.Close()) }()
	must(t, d.State.UseHistoryFiles())
	before, random := liveBytes(), rand.NewChaCha8([32]byte{})
	for round, size := range []int{5000, 140_000, 100} {
		chunk := make([]byte, size)
		_, _ = random.Read(chunk)
		for group := range uint32(groups) {
			must(t, put(d.State.Group(group+1), uint64(round+1), chunkKey(round, 0), "facts"+string(chunk)))
		}
		must(t, d.State.Flush())
	}
	if grown := liveBytes() - before; grown > 48<<20 {
		t.Errorf("%d open files take %d MiB", groups, grown>>20)
	}
	// Files with the same bytes must have the same parity, however it was made.
	files, parities := historyFiles(t, dir), map[string]bool{}
	for name := range files {
		parity, err := os.ReadFile(filepath.Join(dir, "state", filepath.Base(name)+".parity"))
		must(t, err)
		parities[string(parity)] = true
	}
	if len(files) != groups || len(parities) != 1 {
		t.Errorf("%d files have %d different parities", len(files), len(parities))
	}
}
