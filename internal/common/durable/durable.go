// Package durable makes files and folders that outlast a power cut.
//
// A file system promises little: a file's bytes last once the file is synced, and a name lasts once the
// folder that holds it is synced. Until then, changes may reach the disk in any order.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// TemporarySuffix ends the name of a file that WriteFile has not finished.
const TemporarySuffix = ".new"

// sync is replaced in tests.
var sync = (*os.File).Sync

// MakeDir makes a private folder and its parents. It syncs all the folders above it, even if it made
// none: whoever made them may not have.
func MakeDir(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		err = syncDir(filepath.Dir(path))
		if errors.Is(err, syscall.EROFS) { // It holds no new name.
			err = nil
		}
	}
	return err
}

// WriteFile replaces a file in one step. A reader, or a power cut, finds all of the old bytes or all of the new.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path+TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, sync(file), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

// syncDir passes over a folder that cannot be synced: one that we may not read, any on Windows, and
// any on a file system that has no such call.
func syncDir(path string) error {
	dir, err := os.Open(path)
	if err == nil {
		err = errors.Join(sync(dir), dir.Close())
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
