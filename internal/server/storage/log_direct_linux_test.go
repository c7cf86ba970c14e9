package storage

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Two files share the aligned buffer. Their writes begin anywhere, end at a page or not, and come between reads.
func TestDirectWritesLeaveWhatPlainOnesWould(t *testing.T) {
	fs, dir, rng := systemFS(), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	noise := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var files [2]vfs.File
	var want [2][]byte
	var ends [2]int
	paths := [2]string{filepath.Join(dir, "a"), filepath.Join(dir, "b")}
	for i, path := range paths {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		check(t, err)
		defer file.Close()
		files[i] = file
	}
	for step := range 200 {
		i := step / 7 % 2
		offset, size := ends[i], 1+rng.IntN(3*pageSize)
		if rng.IntN(6) == 0 {
			offset = rng.IntN(len(want[i]) + pageSize)
		}
		ends[i] = offset + size
		if rng.IntN(4) > 0 {
			size += -(offset + size) & (pageSize - 1)
		}
		data := noise[rng.IntN(len(noise)-size):][:size]
		_, err := files[i].WriteAt(data, int64(offset))
		check(t, err)
		want[i] = append(want[i], make([]byte, max(0, offset+size-len(want[i])))...)
		copy(want[i][offset:], data)

		got := make([]byte, len(want[i]))
		check(t, readFull(realFile{files[i]}, got, 0))
		if !bytes.Equal(got, want[i]) {
			t.Fatalf("step %d: the file differs after %d bytes at %d", step, size, offset)
		}
	}
	for i, path := range paths {
		if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want[i]) {
			t.Errorf("%s differs: %v", path, err)
		}
	}
}

type countedSyncs struct {
	vfs.File
	syncs int
}

func (f *countedSyncs) SyncData() error {
	f.syncs++
	return f.File.SyncData()
}

func TestADirectWriteIsSyncedLikeAnyOther(t *testing.T) {
	opened, err := systemFS().OpenReadWrite(filepath.Join(t.TempDir(), "a"), vfs.WriteCategoryUnspecified)
	check(t, err)
	defer opened.Close()
	file := opened.(*directFile)
	counted := &countedSyncs{File: file.File}
	file.File = counted
	for i, size := range []int{pageSize, pageSize, 100, pageSize, mostDirectBytes + pageSize} {
		_, err := file.WriteAt(make([]byte, size), 0)
		check(t, err)
		check(t, file.SyncData())
		if counted.syncs != i+1 {
			t.Fatalf("write %d, of %d bytes, was not synced", i, size)
		}
	}
}
