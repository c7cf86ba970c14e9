package storage_test

import (
	"errors"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"intentledger/internal/server/storage"
)

// tear gives what a power cut leaves if a file's new size has reached the disk, and its new bytes have not.
func tear(mem *vfs.MemFS, path string) (*vfs.MemFS, error) {
	var synced int64
	if info, err := mem.CrashClone(vfs.CrashCloneCfg{}).Stat(path); err == nil {
		synced = info.Size()
	}
	left := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRand(1)})
	info, err := left.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := left.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(make([]byte, info.Size()-synced), synced)
	return left, errors.Join(err, file.Close())
}

func TestATornFirstStartKeepsNothingThatCouldPassForData(t *testing.T) {
	t.Parallel()
	manifest := regexp.MustCompile(`^MANIFEST-\d+$`)
	mem, cuts := vfs.NewCrashableMem(), make(chan *vfs.MemFS, 100)
	d, err := storage.OpenOn(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSync || !manifest.MatchString(filepath.Base(op.Path)) {
			return nil
		}
		left, err := tear(mem, op.Path)
		cuts <- left
		return err
	})), "/data", tiny)
	must(t, errors.Join(err, d.Close()))
	close(cuts)
	if len(cuts) < 2 {
		t.Fatalf("the manifest was synced %d times", len(cuts))
	}
	for left := range cuts {
		for range 2 {
			d, err := storage.OpenOn(left, "/data", tiny)
			must(t, err)
			same(t, d.Kept(), storage.Kept{})
			must(t, d.Close())
		}
	}
}
