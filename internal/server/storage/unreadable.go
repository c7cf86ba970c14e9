package storage

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// probeFile exists while a disk is being tested, or if a crash ended that.
const probeFile = "probe" + temporarySuffix

// zeroingFS reads a sector that the disk cannot read as zeros. The checksum that covers the sector
// then fails, and it is mended like any other damage.
//
// A disk that fails as a whole has lost nothing, and must not be repaired. So a sector counts as
// bad only if it still fails after a new file beside it has been written and read back.
//
// Only ReadAt is changed. Pebble reads its manifest with Read, and would take zeros for its end.
type zeroingFS struct {
	vfs.FS
	probing sync.Mutex
}

func (fs *zeroingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &zeroingFile{File: file, fs: fs, path: path}, nil
}

func (fs *zeroingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return &zeroingFile{File: file, fs: fs, path: path}, nil
}

// probe writes a sector to a new file in a folder, and reads it back from the disk.
func (fs *zeroingFS) probe(dir string) error {
	fs.probing.Lock()
	defer fs.probing.Unlock()
	f := folder{fs.FS, dir}
	file, err := f.fs.Create(f.join(probeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, sectorSize))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		_, err = f.read(probeFile)
	}
	return errors.Join(err, f.removeIfThere(probeFile))
}

// isUnreadable knows what Linux reports for a bad sector. A read past the page cache gets the
// device's own word: a fault of the medium, or of the device's checksum.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EILSEQ)
}

type zeroingFile struct {
	vfs.File
	fs   *zeroingFS
	path string
	bad  sync.Map // Its keys are the offsets of the sectors that were read as zeros.
}

func (f *zeroingFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if !isUnreadable(err) {
		return n, err
	}
	if failure := f.fs.probe(f.fs.PathDir(f.path)); failure != nil {
		return n, fmt.Errorf("%w, and the disk fails other files too: %s", err, failure.Error())
	}
	return f.readSectors(b, offset)
}

func (f *zeroingFile) readSectors(b []byte, offset int64) (done int, err error) {
	size, err := realFile{f.File}.Size()
	for err == nil && done < len(b) {
		at := offset + int64(done)
		if at >= size {
			return done, io.EOF
		}
		piece := b[done:min(len(b), done+int(sectorSize-at%sectorSize))]
		var n int
		if n, err = f.File.ReadAt(piece, at); isUnreadable(err) {
			f.bad.Store(at-at%sectorSize, nil)
			clear(piece)
			n, err = int(min(int64(len(piece)), size-at)), nil
		}
		done += n
	}
	return done, err
}

// WriteAt first replaces each bad sector that it touches. The kernel would otherwise try to read
// one, in order to change a part of it.
func (f *zeroingFile) WriteAt(b []byte, offset int64) (n int, err error) {
	for key := range f.bad.Range {
		if sector := key.(int64); sector < offset+int64(len(b)) && offset < sector+sectorSize {
			if _, err := f.File.WriteAt(make([]byte, sectorSize), sector); err != nil {
				return 0, err
			}
			f.bad.Delete(key)
		}
	}
	return f.File.WriteAt(b, offset)
}
