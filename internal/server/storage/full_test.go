package storage_test

import (
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// halfFS takes only half of each append that is not of one byte, as a disk does that fills in its middle.
type halfFS struct{ vfs.FS }

type halfFile struct{ vfs.File }

func (fs halfFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return halfFile{file}, err
}

func (f halfFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b[:(len(b)+1)/2])
	if err == nil && n < len(b) {
		err = syscall.ENOSPC
	}
	return n, err
}

func TestChangesThatFindNoRoomWaitAndLoseNothing(t *testing.T) {
	t.Parallel()
	var changes, waits atomic.Int64
	mem := vfs.NewCrashableMem()
	full := errorfs.Wrap(halfFS{mem}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpLink, errorfs.OpRename, errorfs.OpMkdirAll, errorfs.OpLock, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			if changes.Add(1)%3 != 0 {
				return syscall.ENOSPC
			}
		default:
		}
		return nil
	}))
	options := tiny
	options.AwaitRoom = func(error) { waits.Add(1) }
	d, err := storage.OpenOn(full, "/data", options)
	must(t, err)
	must(t, d.State.UseHistoryFiles())
	var written []string
	for i := range 50 {
		written = append(written, fmt.Sprint(i, strings.Repeat("x", 100)))
		write(t, d, written[i])
	}
	want := fill(t, d.State.Group(1))
	must(t, d.State.Flush())
	left := mem.CrashClone(vfs.CrashCloneCfg{})
	must(t, d.Close())

	d, err = storage.OpenOn(left, "/data", tiny)
	must(t, err)
	same(t, payloads(d), written)
	same(t, records(d.State.Group(1)), want)
	if len(d.Damage()) > 0 || waits.Load() == 0 {
		t.Errorf("after %d waits, the damage is %v", waits.Load(), d.Damage())
	}
	must(t, d.Close())
}

func TestASyncThatFindsNoRoomIsNotTriedAgain(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	options := tiny
	options.AwaitRoom = func(error) { full.Store(false) }
	d, err := storage.OpenOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	})), "/data", options)
	must(t, err)
	full.Store(true)
	d.Log.Group(1).SetStanding([]byte("a"))
	wantError(t, syncLog(d.Log), syscall.ENOSPC)
	full.Store(false)
	must(t, d.Close())
}

func TestALogThatIsKeptShortGivesItsRoomBack(t *testing.T) {
	m := memdisk.New(1)
	d, err := m.Open(storage.Options{Retention: 64 << 10})
	must(t, err)
	used := func() int64 {
		for range 500 {
			write(t, d, strings.Repeat("x", 200))
			d.Log.Compact(func(uint32) uint64 { return math.MaxUint64 })
		}
		return m.Used()
	}
	usual := used()
	d.Log.KeepShort(true)
	if short := used(); usual < 64<<10 || short > usual/3 {
		t.Errorf("it takes %d bytes, and took %d", short, usual)
	}
}
