package storage

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsFull reports whether an error is for lack of room on the disk, or in a quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// patientFS tries a change again until the disk has room for it. A full disk is then a disk that hangs, which
// neither the log nor Pebble needs to know of.
//
// A sync is never tried again: after one has failed, the kernel may have dropped the pages and the next may succeed.
type patientFS struct {
	vfs.FS
	await func(cause error)
}

// patientIf leaves fs as it is if await is nil.
func patientIf(fs vfs.FS, await func(cause error)) vfs.FS {
	if await == nil {
		return fs
	}
	return patientFS{fs, await}
}

func (fs patientFS) insist(change func() error) error {
	for {
		err := change()
		if !IsFull(err) {
			return err
		}
		fs.await(err)
	}
}

func (fs patientFS) insistOnFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := fs.insist(func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return &patientFile{file, fs}, nil
}

func (fs patientFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.insistOnFile(func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs patientFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.insistOnFile(func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

func (fs patientFS) Link(from, to string) error {
	return fs.insist(func() error { return fs.FS.Link(from, to) })
}

func (fs patientFS) Rename(from, to string) error {
	return fs.insist(func() error { return fs.FS.Rename(from, to) })
}

func (fs patientFS) MkdirAll(path string, mode os.FileMode) error {
	return fs.insist(func() error { return fs.FS.MkdirAll(path, mode) })
}

func (fs patientFS) Lock(path string) (lock io.Closer, err error) {
	err = fs.insist(func() (err error) { lock, err = fs.FS.Lock(path); return err })
	return lock, err
}

type patientFile struct {
	vfs.File
	fs patientFS
}

func (f *patientFile) Write(b []byte) (done int, err error) {
	err = f.fs.insist(func() error {
		n, err := f.File.Write(b[done:])
		done += n
		return err
	})
	return done, err
}

func (f *patientFile) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.fs.insist(func() (err error) { n, err = f.File.WriteAt(b, offset); return err })
	return n, err
}
