package storage

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"
)

func TestAnInterruptedSyncIsRepeatedAndAFailedOneIsNot(t *testing.T) {
	var answers []error
	fs := &directFS{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
		if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSyncTo {
			err, answers = answers[0], answers[1:]
		}
		return err
	}))}
	segment, err := fs.OpenReadWrite(filepath.Join(t.TempDir(), "segment"), vfs.WriteCategoryUnspecified)
	check(t, err)
	defer segment.Close()
	table, err := fs.Create(filepath.Join(t.TempDir(), "table"), vfs.WriteCategoryUnspecified)
	check(t, err)
	defer table.Close()
	syncTo := func() error {
		_, err := table.SyncTo(0)
		return err
	}
	for i, sync := range []func() error{realFile{segment}.Sync, table.SyncData, syncTo} {
		answers = []error{unix.EINTR, unix.EINTR, nil, unix.EINTR, unix.EIO, nil}
		if first, second := sync(), sync(); first != nil || second == nil || len(answers) != 1 {
			t.Errorf("sync %d gave %v and %v, and left %v", i, first, second, answers)
		}
	}
}
