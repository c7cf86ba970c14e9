package storage

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAProcessThatWakesBetweenALoadAndItsStoreIsStoppedAtItsNextWrite(t *testing.T) {
	for later := uint64(1); later <= 4; later++ {
		file, err := vfs.Default.OpenReadWrite(filepath.Join(t.TempDir(), "witness"), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		w := &witnessFile{file: file, slots: alignedSectors(2 * sectorSize)}
		running := &lasting{LastingWitness: w}
		err = running.advance(Stamp{Sum: 1})

		// The snapshot has read stamp 1, and is about to store stamp 2.
		snapshot := &witnessFile{file: file, slots: alignedSectors(2 * sectorSize), count: w.count}
		for sum := range later + 1 {
			running.prepare()
			err = errors.Join(err, running.advance(Stamp{Sum: 2 + sum}))
		}
		if err := errors.Join(err, snapshot.Store(Stamp{Sum: 2})); err != nil {
			t.Fatal(err)
		}
		woken := &lasting{snapshot, Stamp{Sum: 2}}
		if err := errors.Join(woken.advance(Stamp{Sum: 99}), file.Close()); !errors.Is(err, ErrWitnessMoved) {
			t.Errorf("after %d later writes: %v", later, err)
		}
	}
}
