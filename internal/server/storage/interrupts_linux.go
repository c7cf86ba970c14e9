package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A signal can interrupt a sync, on a FUSE or a network file system. Unlike any other failure of one, that says
// nothing of the data, so the sync is repeated. Package os does that for Sync, but Pebble makes these calls itself.

func despiteSignals(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (f *directFile) SyncData() error { return despiteSignals(f.File.SyncData) }

func (fs *directFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return createdFile{file}, nil
}

type createdFile struct{ vfs.File }

func (f createdFile) SyncData() error { return despiteSignals(f.File.SyncData) }

func (f createdFile) SyncTo(length int64) (fullSync bool, err error) {
	err = despiteSignals(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}
