package storage_test

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"intentledger/internal/server/storage"
)

// A file system may store a change to a folder before an earlier one. Each cut here keeps one change to
// a marker, and nothing else that was not synced.
func TestAMarkerThatOvertakesOtherNamesIsNoDamage(t *testing.T) {
	t.Parallel()
	mem, want := filledFolder(t)

	var cuts sync.Map
	d, err := storage.OpenOn(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !strings.Contains(op.Path, "/marker.") || op.Kind != errorfs.OpCreate && op.Kind != errorfs.OpRemove {
			return nil
		}
		left := mem.CrashClone(vfs.CrashCloneCfg{})
		cuts.Store(op.Kind, left)
		if op.Kind == errorfs.OpRemove {
			return left.Remove(op.Path)
		}
		marker, err := left.Create(op.Path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return marker.Close()
	})), "/data", tiny)
	must(t, errors.Join(err, d.Close()))

	for _, change := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpRemove} {
		left, _ := cuts.Load(change)
		d, err := storage.OpenOn(left.(*vfs.MemFS), "/data", tiny)
		must(t, err)
		must(t, errors.Join(d.Damage()...))
		same(t, payloads(d), []string{"kept"})
		same(t, records(d.State.Group(1)), want)
		must(t, d.Close())
	}
}
