package memdisk

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"

	"intentledger/internal/server/storage"
)

// sectorSize is the unit in which a write tears. It is small so that small frames tear too.
const sectorSize = 32

// file is what readers see, and how to take back the part of it that is not durable.
type file struct {
	data     []byte
	unsynced []overwrite
}

type overwrite struct {
	offset, length int
	old            []byte // Shorter than length where the file grew.
	oldSize        int
	// forgotten is set by a failed sync. As on Linux, later syncs then succeed without this write.
	forgotten bool
}

func (f *file) write(b []byte, offset int) {
	size, end := len(f.data), offset+len(b)
	old := bytes.Clone(f.data[min(offset, size):min(end, size)])
	f.unsynced = append(f.unsynced, overwrite{offset: offset, length: len(b), old: old, oldSize: size})
	f.data = append(f.data, make([]byte, max(0, end-size))...)
	copy(f.data[offset:], b)
}

// sync leaves only forgotten writes unsynced, and of those only the bytes not written since.
func (f *file) sync() {
	var left []overwrite
	for _, w := range f.unsynced {
		if w.forgotten {
			left = append(left, w)
			continue
		}
		for i := range left {
			lost := &left[i]
			lost.old = append(bytes.Clone(lost.old), make([]byte, lost.length-len(lost.old))...)
			lost.oldSize = len(f.data)
			if lo, hi := max(lost.offset, w.offset), min(lost.offset+lost.length, w.offset+w.length, len(f.data)); lo < hi {
				copy(lost.old[lo-lost.offset:], f.data[lo:hi])
			}
		}
	}
	f.unsynced = left
}

func (f *file) crash(rng *rand.Rand) {
	for _, w := range slices.Backward(f.unsynced) {
		end := min(w.offset+w.length, len(f.data))
		fate := rng.IntN(4)
		cut := w.offset + rng.IntN(w.length+1)
		for lo := w.offset; lo < end; {
			hi := min(lo-lo%sectorSize+sectorSize, end)
			// Fate 0 keeps all, 1 nothing, 2 a prefix and 3 most sectors.
			if fate == 1 || fate == 2 && lo >= cut || fate == 3 && rng.IntN(4) == 0 {
				clear(f.data[lo:hi])
				copy(f.data[lo:hi], w.old[min(lo-w.offset, len(w.old)):])
			}
			lo = hi
		}
		if fate != 0 && w.oldSize < len(f.data) && rng.IntN(2) == 0 {
			f.data = f.data[:w.oldSize+rng.IntN(len(f.data)-w.oldSize)]
		}
	}
	f.unsynced = nil
}

// move gives a file its first or a new name atomically. With no name it is a removal.
type move struct {
	from, to string // from is empty for a new file.
	file     *file
}

func (m move) apply(names map[string]*file) {
	if names[m.from] == m.file {
		delete(names, m.from)
	} else if m.from != "" { // A file has one name, even if a crash lost an earlier move.
		maps.DeleteFunc(names, func(_ string, f *file) bool { return f == m.file })
	}
	if m.to != "" {
		names[m.to] = m.file
	}
}

type dir struct {
	names    map[string]*file
	durable  map[string]*file
	unsynced []move
}

func newDir() dir { return dir{names: map[string]*file{}, durable: map[string]*file{}} }

func (d *dir) list() []string { return slices.Sorted(maps.Keys(d.names)) }

func (d *dir) move(m move) {
	m.apply(d.names)
	d.unsynced = append(d.unsynced, m)
}

func (d *dir) sync() {
	for _, m := range d.unsynced {
		m.apply(d.durable)
	}
	d.unsynced = nil
}

// crash makes some of the unsynced moves durable, and takes back the others.
func (d *dir) crash(rng *rand.Rand) {
	d.unsynced = slices.DeleteFunc(d.unsynced, func(move) bool { return rng.IntN(2) != 0 })
	d.sync()
	d.names = maps.Clone(d.durable)
	for _, name := range d.list() {
		d.names[name].crash(rng)
	}
}

// clone copies what readers see, as a backup does.
func (d *dir) clone() dir {
	c := newDir()
	for name, f := range d.names {
		c.names[name] = &file{data: bytes.Clone(f.data)}
	}
	c.durable = maps.Clone(c.names)
	return c
}

func (d *dir) corrupt(rng *rand.Rand) {
	names := d.list()
	if len(names) == 0 {
		return
	}
	name := names[rng.IntN(len(names))]
	f := d.names[name]
	used := len(bytes.TrimRight(f.data, "\x00"))
	switch kind := rng.IntN(8); {
	case kind == 0 || used == 0:
		d.move(move{from: name, file: f})
	case kind == 1:
		f.data = f.data[:rng.IntN(used)]
	case kind == 2:
		size := sectorSize << rng.IntN(4)
		start := rng.IntN(used) / size * size
		clear(f.data[start:min(start+size, len(f.data))])
	default:
		f.data[rng.IntN(used)] ^= 1 << rng.IntN(8)
	}
}

// CorruptLog is Corrupt for the log alone.
func (d *Disk) CorruptLog(rng *rand.Rand) { d.dir.corrupt(rng) }

// Files returns the log's files by name. A change to their bytes is a change to the disk.
func (d *Disk) Files() map[string][]byte {
	files := map[string][]byte{}
	for name, f := range d.dir.names {
		files[name] = f.data
	}
	return files
}

// SetFile durably replaces one of the log's files, or removes it if data is nil.
func (d *Disk) SetFile(name string, data []byte) {
	delete(d.dir.names, name)
	if data != nil {
		d.dir.names[name] = &file{data: bytes.Clone(data)}
	}
	d.dir.durable, d.dir.unsynced = maps.Clone(d.dir.names), nil
}

// openDir is a storage.Dir.
type openDir struct{ *process }

func (o openDir) List() ([]string, error) { return o.disk.dir.list(), o.alive() }

func (o openDir) Open(name string) (storage.File, error) {
	d := &o.disk.dir
	if d.names[name] == nil {
		if err := o.do(func() { d.move(move{to: name, file: &file{}}) }); err != nil {
			return nil, err
		}
	}
	return openFile{o.process, d.names[name]}, o.alive()
}

func (o openDir) Rename(from, to string) error {
	d := &o.disk.dir
	if d.names[from] == nil {
		return &fs.PathError{Op: "rename", Path: from, Err: fs.ErrNotExist}
	}
	return o.do(func() { d.move(move{from, to, d.names[from]}) })
}

func (o openDir) Remove(name string) error { return o.Rename(name, "") }

func (o openDir) Sync() error {
	return o.do(o.disk.dir.sync)
}

// openFile is a storage.File.
type openFile struct {
	*process
	file *file
}

func (o openFile) Size() (int64, error) { return int64(len(o.file.data)), o.alive() }

func (o openFile) Close() error { return nil }

func (o openFile) ReadAt(b []byte, offset int64) (int, error) {
	if err := o.alive(); err != nil {
		return 0, err
	}
	n := copy(b, o.file.data[min(int(offset), len(o.file.data)):])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (o openFile) WriteAt(b []byte, offset int64) (int, error) {
	first, err := o.step()
	switch {
	case first:
		b = b[:len(bytes.TrimRight(b, "\x00"))/3] // Half could hold a whole frame, without its outline.
	case err != nil:
		return 0, err
	}
	o.file.write(b, int(offset))
	return len(b), err
}

func (o openFile) Sync() error {
	first, err := o.step()
	if err == nil {
		o.file.sync()
	} else if first {
		for i := range o.file.unsynced {
			o.file.unsynced[i].forgotten = true
		}
	}
	return err
}
