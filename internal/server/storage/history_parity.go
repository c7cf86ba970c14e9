package storage

import (
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
)

// mostHeldParities bounds the memory of the open history files, to about 25 MiB. A node may have thousands
// of those. Each further one has its parity brought up to date from the disk, in each sync.
const mostHeldParities = 128

// storeParityFromDisk takes the size that is durable. If the file cannot be read, its parity stays behind, as
// after a crash. That damage is for its readers and the scrub to report.
func (w *historyWriter) storeParityFromDisk(files *parityFS, size int64) error {
	p := &parity{width: usualWidth}
	if stored, err := files.dir.read(w.id.name() + paritySuffix); err == nil && xxhash.Sum64(stored) == w.storedSum {
		p = parseParity(stored)
	}
	if readable := p.extend(files.dir, w.id.name(), size) == nil; !readable {
		return nil
	}
	sum := xxhash.New()
	if err := p.writeTo(sum); err != nil {
		return err
	}
	w.storedSum = sum.Sum64()
	return files.finishHistory(w.id.name(), p)
}

// extend adds the bytes of a file up to a size. It may follow parseParity.
func (p *parity) extend(dir folder, name string, size int64) (err error) {
	file, err := dir.fs.Open(dir.join(name))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	begun := p.size % sectorSize
	p.last.Reset()
	if _, err := io.CopyN(&p.last, io.NewSectionReader(file, p.size-begun, begun), begun); err != nil {
		return err
	}
	for buffer := make([]byte, min(size-p.size, writeBackEvery)); p.size < size; {
		data := buffer[:min(size-p.size, writeBackEvery)]
		if _, err := file.ReadAt(data, p.size); err != nil {
			return err
		}
		p.add(data)
	}
	return nil
}
