package backup

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/ledger/taskstore"
)

// From level 5, a file of facts lists the tasks whose payloads it holds, after its blocks. Each is the hash
// of a name, in 8 bytes, little-endian. So an erasure reads about a 40th of a file to see that it can stay.

// Contents says where that list is. It is zero if the file has none.
type Contents struct {
	At       int64  `json:"at"`
	Size     int64  `json:"size"`
	Checksum number `json:"checksum"`
}

// A file with more tasks than this gets no list, which would have to wait in memory.
const mostListedTasks = 16 << 20

// contentsWriter gathers the list. A nil one makes none.
type contentsWriter struct{ list []byte }

func (w *contentsWriter) add(hash uint64) {
	if w != nil && len(w.list) <= 8*mostListedTasks && (len(w.list) == 0 || binary.LittleEndian.Uint64(w.list[len(w.list)-8:]) != hash) {
		w.list = binary.LittleEndian.AppendUint64(w.list, hash)
	}
}

func (w *contentsWriter) finish(at int64) ([]byte, Contents) {
	if w == nil || len(w.list) > 8*mostListedTasks {
		return nil, Contents{}
	}
	return w.list, Contents{at, int64(len(w.list)), number(xxhash.Sum64(w.list))}
}

func (f *Folder) readContents(listed File) ([]byte, error) {
	where := listed.Contents
	if where == (Contents{}) {
		return nil, nil
	}
	file, err := f.store.open(listed)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	list := make([]byte, min(max(where.Size, 0), 8*mostListedTasks)&^7)
	if _, err := file.ReadAt(list, where.At); err != nil {
		return nil, err
	}
	if number(xxhash.Sum64(list)) != where.Checksum {
		return nil, damaged(listed.Name, "its list of tasks has a wrong checksum")
	}
	return list, nil
}

// holdsAny reports whether a file has payloads of a task with one of some hashes, which are in order.
func (f *Folder) holdsAny(file File, hashes []uint64) (holds bool, err error) {
	tasks, overlaps := file.overlap(Range{number(hashes[0]), number(hashes[len(hashes)-1])})
	if !overlaps {
		return false, nil
	}
	first, _ := slices.BinarySearch(hashes, uint64(tasks.First))
	hashes = hashes[first:]
	look := func(hash uint64) {
		for len(hashes) > 0 && hashes[0] <= hash {
			holds, hashes = holds || hashes[0] == hash, hashes[1:]
		}
	}
	if file.Contents != (Contents{}) {
		list, err := f.readContents(file)
		for hash := range slices.Chunk(list, 8) {
			look(binary.LittleEndian.Uint64(hash))
		}
		return holds, err
	}
	err = f.eachIn([]File{file}, tasks, func(c change) error {
		if !taskstore.IsTombstone(c.Facts) {
			look(c.hash)
		}
		return nil
	})
	return holds, err
}
