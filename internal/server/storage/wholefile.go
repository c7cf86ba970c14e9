package storage

import (
	"errors"
	"io"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	chunkSize       = 256 << 10
	temporarySuffix = ".new"
)

// uncachedFile reads a file from its start, from the disk itself.
type uncachedFile struct {
	file   vfs.File
	size   int64
	offset int64
	buffer []byte
}

func (f folder) openUncached(name string) (*uncachedFile, error) {
	file, err := f.fs.Open(f.join(name))
	if err != nil {
		return nil, err
	}
	size, err := realFile{file}.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	bypassCache(file, true)
	return &uncachedFile{file: file, size: size, buffer: alignedSectors(min(chunkSize, (size/sectorSize+1)*sectorSize))}, nil
}

// alignedSectors returns a buffer that starts at a sector's bound, as I/O past the page cache needs.
func alignedSectors(length int64) []byte {
	room := make([]byte, length+sectorSize)
	skip := -uintptr(unsafe.Pointer(&room[0])) % sectorSize
	return room[skip:][:length]
}

// next returns the next bytes, which are valid until the next call, or none at the end.
func (u *uncachedFile) next() ([]byte, error) {
	if u.offset >= u.size {
		return nil, nil
	}
	n, err := u.file.ReadAt(u.buffer, u.offset)
	if u.offset+int64(n) >= u.size {
		err = nil // ReadAt asks again after a short read, at an offset that is not aligned.
	}
	if errors.Is(err, syscall.EINVAL) { // This file system wants reads aligned in some other way.
		bypassCache(u.file, false)
		n, err = u.file.ReadAt(u.buffer, u.offset)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	u.offset += int64(len(u.buffer))
	return u.buffer[:n], nil
}

// read returns a file's contents, or nil if it is missing.
func (f folder) read(name string) ([]byte, error) {
	u, err := f.openUncached(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data := make([]byte, 0, u.size)
	for {
		chunk, err := u.next()
		if len(chunk) == 0 {
			return data, errors.Join(err, u.file.Close())
		}
		data = append(data, chunk...)
	}
}

// replace gives a file new contents in one step. They are durable only if write syncs them, and the
// folder is then synced.
func (f folder) replace(name string, write func(vfs.File) error) error {
	file, err := f.fs.Create(f.join(name+temporarySuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Close()); err != nil {
		return err
	}
	return f.Rename(name+temporarySuffix, name)
}

// replaceDurably may change data.
func (f folder) replaceDurably(name string, data []byte) error {
	err := f.replace(name, func(file vfs.File) error {
		_, err := file.Write(data)
		return errors.Join(err, file.Sync())
	})
	if err != nil {
		return err
	}
	return f.Sync()
}

func (f folder) has(name string) (bool, error) {
	_, err := f.fs.Stat(f.join(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (f folder) removeIfThere(name string) error {
	if err := f.Remove(name); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// writeParity leaves the folder unsynced. Pebble syncs it before a new file counts.
func (f folder) writeParity(name string, p *parity) error {
	return f.replace(name+paritySuffix, func(file vfs.File) error {
		return errors.Join(p.writeTo(file), file.Sync())
	})
}

// readParity returns nil if the file has no usable parity.
func (f folder) readParity(name string) (*parity, error) {
	data, err := f.read(name + paritySuffix)
	return parseParity(data), err
}
