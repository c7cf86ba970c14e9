package storage

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"intentledger/internal/server/aio"
)

// Every write waits for the log's sync. Through the page cache the kernel copies the frame, marks its pages and
// finds them again. A direct write takes half the CPU. In return an entry that is read back comes from the disk.
// journal/direct-log.md has the measurements.
//
// A sync follows each write all the same. O_DSYNC takes its place only where aio.Suits: FUSE may honour fsync and ignore that flag.
const (
	// mostDirectBytes bounds the aligned copy of a frame. A larger one goes through the page cache.
	mostDirectBytes = maxIdleBuffer
	// Whoever reads one entry back mostly wants the next ones too, and the other groups theirs. So the
	// first read in a stretch of the file has this many stretches read.
	stretchBytes, stretchesAhead = 512 << 10, 4
)

// directFS opens the log's segments, which are the only files that are opened for both reads and writes.
type directFS struct {
	vfs.FS

	mu sync.Mutex // Held during a write.
	// pages is the last direct write, in aligned memory. It went to this file and offset.
	pages  []byte
	file   *directFile
	offset int64
}

func systemFS() vfs.FS { return &directFS{FS: vfs.Default} }

func (fs *directFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	direct, err := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil && !refusesDirect(err) {
		return nil, errors.Join(err, file.Close())
	}
	return &directFile{File: file, fs: fs, direct: direct, suitsAIO: direct != nil && aio.Suits(direct.Fd())}, nil
}

// refusesDirect is true of a file system that has no direct writes, or that needs larger blocks for them.
func refusesDirect(err error) bool { return errors.Is(err, unix.EINVAL) }

type directFile struct {
	vfs.File
	fs       *directFS
	direct   *os.File // Nil if the file system refuses it.
	suitsAIO bool

	readAheadAt atomic.Uint64 // A bit for each stretch that has had a read. A segment of the usual size has 64.
}

// WriteAt writes directly if b ends at the end of a page, as a frame with its padding does.
func (f *directFile) WriteAt(b []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.direct != nil && (offset+int64(len(b)))%pageSize == 0 && len(b) <= mostDirectBytes {
		err := f.writeDirectly(b, offset)
		if err == nil {
			return len(b), nil
		}
		if !refusesDirect(err) {
			return 0, err
		}
	}
	if f.fs.file == f {
		f.fs.file = nil
	}
	return f.File.WriteAt(b, offset)
}

func (f *directFile) writeDirectly(b []byte, offset int64) error {
	if err := f.lay(b, offset); err != nil {
		return err
	}
	_, err := f.direct.WriteAt(f.fs.pages, f.fs.offset)
	if err != nil {
		f.fs.file = nil
	}
	return err
}

// continues reports whether the last direct write ended in the page of an offset, or just before it.
func (f *directFile) continues(offset int64) bool {
	return f.fs.file == f && f.fs.offset <= offset && offset <= f.fs.offset+int64(len(f.fs.pages))
}

// lay makes the pages of a write. They are whole, so it repeats what the first of them holds before the offset.
func (f *directFile) lay(b []byte, offset int64) error {
	fs, start := f.fs, offset-offset%pageSize
	last, continues := fs.pages, f.continues(offset)
	fs.pages, fs.file = alignedBytes(last, int(offset-start)+len(b)), nil
	before := fs.pages[:offset-start]
	if continues {
		copy(before, last[start-fs.offset:])
	} else if err := f.readOrZero(before, start); err != nil {
		return err
	}
	copy(fs.pages[len(before):], b)
	fs.file, fs.offset = f, start
	return nil
}

// pagesAfterLastWrite returns a way to lay out the write at an offset, or nil if the kernel cannot be left to
// make it. The write must follow, in one way or the other.
func pagesAfterLastWrite(file File, offset int64) func(b []byte) aio.Write {
	f := directOf(file)
	if f == nil || !f.suitsAIO || !f.continues(offset) {
		return nil
	}
	return func(b []byte) aio.Write {
		_ = f.lay(b, offset) // It has nothing to read.
		return aio.Write{File: f.direct.Fd(), Pages: f.fs.pages, Offset: f.fs.offset}
	}
}

// readOrZero gives zeros beyond the end of the file, as a write there would leave.
func (f *directFile) readOrZero(b []byte, offset int64) error {
	n, err := f.File.ReadAt(b, offset)
	if errors.Is(err, io.EOF) {
		clear(b[n:])
		return nil
	}
	return err
}

// alignedBytes returns memory that begins at a page. It reuses old if that has room.
func alignedBytes(old []byte, size int) []byte {
	if size <= cap(old) {
		return old[:size]
	}
	room := make([]byte, size+size/4+pageSize)
	skipped := -uintptr(unsafe.Pointer(unsafe.SliceData(room))) % pageSize
	return room[skipped:][:size]
}

func (f *directFile) ReadAt(b []byte, offset int64) (int, error) {
	if len(b) < stretchBytes {
		f.readAhead(offset / stretchBytes)
	}
	return f.File.ReadAt(b, offset)
}

// readAhead has a stretch and the next ones read into the page cache. That takes the CPU of a copy, and the
// caller may be a loop. So another goroutine does it, and the system's own read-ahead is turned off.
func (f *directFile) readAhead(stretch int64) {
	bit := uint64(1) << (stretch % 64)
	earlier := f.readAheadAt.Or(bit)
	if earlier == 0 {
		f.advise(0, 0, unix.FADV_RANDOM)
	}
	if earlier&bit == 0 {
		go f.advise(stretch*stretchBytes, stretchesAhead*stretchBytes, unix.FADV_WILLNEED)
	}
}

// advise is safe beside Close.
func (f *directFile) advise(offset, length int64, advice int) {
	if raw, err := f.File.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, length, advice) })
	}
}

func (f *directFile) Close() error {
	if f.direct == nil {
		return f.File.Close()
	}
	return errors.Join(f.direct.Close(), f.File.Close())
}

// dropCached makes the next reads of a segment come from the disk. Other readers share
// the file, so its reads cannot bypass the cache as the state's do.
func dropCached(file File) {
	if direct := directOf(file); direct != nil {
		direct.advise(0, 0, unix.FADV_DONTNEED)
	}
}

// directOf returns nil for a file that is not a real one.
func directOf(file File) *directFile {
	onDisk, _ := file.(realFile)
	zeroing, isReal := onDisk.File.(*zeroingFile)
	if !isReal {
		return nil
	}
	inner := zeroing.File
	if patient, isPatient := inner.(*patientFile); isPatient {
		inner = patient.File
	}
	direct, _ := inner.(*directFile)
	return direct
}
