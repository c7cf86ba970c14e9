package storage

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
)

// leastTableSize matters only where history files are made tiny, as in a scale model.
const leastTableSize = 64 << 10

// open repairs and opens Pebble, and then the history files, which only Pebble's records can list.
func (h *histories) open(originals folder) error {
	r := &repair{dir: h.dir, originals: originals, options: h.options}
	if err := h.pebbleKV.open(r, max(h.fileSize, leastTableSize)); err != nil {
		return err
	}
	defer h.pacer.hurry()()
	r.found = nil
	err := h.loadCatalog()
	if err == nil && r.manifestTorn { // The lost part may have listed them.
		err = h.eachUnlisted(func(name string) error { return h.dir.keepIn(originals, name) })
	}
	if err == nil {
		err = h.repairFiles(r)
	}
	if err == nil && len(r.losses.Anchors) > 0 {
		err = h.doubtLost(r.losses.Ranges)
	}
	if h.found, h.losses = append(h.found, r.found...), r.losses; err != nil {
		return errors.Join(err, h.Close())
	}
	return nil
}

// repairFiles reads no file of a store in which nothing is suspect, missing or short.
func (h *histories) repairFiles(r *repair) error {
	var budget int64
	if len(r.suspects) > 0 {
		budget = checkOthersUpTo
	}
	for _, space := range h.usedSpaces() {
		files, _ := h.filesOf(space)
		var broken []historyFile
		for _, f := range files {
			var size int64
			if info, err := h.dir.fs.Stat(h.dir.join(f.name())); err == nil {
				size = info.Size()
			} else if !errors.Is(err, os.ErrNotExist) {
				return err
			}
			if size > f.size { // A crash took the pointers to the rest. The log wrote those payloads again, elsewhere.
				f.dead++
				h.setFile(f)
			}
			h.files.list(f.name(), f.size)
			if budget -= f.size; size >= f.size && budget <= 0 && !r.suspects[f.name()] && !r.suspects[anyFile] {
				continue
			}
			if whole, err := r.examineHistory(f); err != nil {
				return err
			} else if !whole {
				broken = append(broken, f)
			}
		}
		if err := h.salvageFiles(r, broken); err != nil {
			return err
		}
	}
	return nil
}

// examineHistory mends a file from its parity if it needs it, as far as that goes.
func (r *repair) examineHistory(f historyFile) (whole bool, err error) {
	before := len(r.broken)
	err = r.examineWith(f.name(), func(data []byte) error { return f.verify(data, f.size) })
	return len(r.broken) == before, err
}

// salvageFiles replaces broken files of one space by editions with what can still be read. The other keys become holes.
func (h *histories) salvageFiles(r *repair, broken []historyFile) error {
	for some := range slices.Chunk(broken, mostReplaced) {
		uses := map[uint32][]historyUse{}
		for _, f := range some {
			uses[f.number] = nil
		}
		err := h.scanSmall(storedRange(some[0].space, KeyRange{}), func(key, small []byte, _ int) {
			at, isPointer := parsePointer(key, small)
			if _, isBroken := uses[at.number]; isPointer && isBroken {
				uses[at.number] = append(uses[at.number], historyUse{slices.Clone(key), at})
			}
		})
		for _, f := range some {
			if err == nil {
				err = h.salvageFile(r, f, uses[f.number])
			}
		}
		if err == nil {
			err = h.removeReplaced(0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type historyUse struct {
	key []byte
	at  pointer
}

func (h *histories) salvageFile(r *repair, f historyFile, uses []historyUse) error {
	data, err := h.dir.read(f.name())
	if err != nil {
		return err
	}
	var kept []historyRecord
	for _, use := range uses {
		record, damage := f.find(use.key[prefixSize:], use.at, func(offset, length int64) ([]byte, error) {
			if offset+length > int64(len(data)) {
				return nil, io.EOF
			}
			return data[offset:][:length], nil
		})
		if damage == nil {
			kept = append(kept, record)
		} else {
			r.losses.Ranges = append(r.losses.Ranges, OneKey(use.key))
		}
	}
	// The losses must be durable first, or a crash could leave a store that lacks records and does not know it.
	if err := r.recordLosses(f.name()); err != nil {
		return err
	}
	next, err := h.writeEdition(f, kept)
	if err != nil {
		return err
	}
	h.replaced = append(h.replaced, f.historyID)
	return h.change(func(c *historyChange) error {
		c.note(next)
		c.forgetNotes(f)
		return nil
	})
}

// doubtLost follows damage to tables. Nobody can say which records the lost pointers named.
func (h *histories) doubtLost(ranges []KeyRange) error {
	lost := union(ranges)
	if !h.enabled.Load() || len(lost) == 0 {
		return nil
	}
	err := h.change(func(c *historyChange) error {
		c.oweTables(allKeys)
		for _, space := range h.usedSpaces() {
			if len(lost.inSpace(space)) > 0 {
				c.doubt(space, allKeys)
			}
		}
		return nil
	})
	return errors.Join(err, h.flushNow())
}

// removeUnlisted removes the files that a crash left outside the catalog. It must wait until the state is known to belong
// with the log: if all of Pebble's files were lost, these are what a salvage has left.
func (h *histories) removeUnlisted() error { return h.eachUnlisted(h.dir.removeIfThere) }

func (h *histories) eachUnlisted(change func(name string) error) error {
	h.rewriting.Lock()
	defer h.rewriting.Unlock()
	names, err := h.dir.List()
	changed := false
	for _, name := range names {
		id, ok := parseHistoryName(strings.TrimSuffix(name, paritySuffix))
		if f, listed := h.file(id.space, id.number); ok && (!listed || f.historyID != id) && !slices.Contains(h.replaced, id) {
			err, changed = errors.Join(err, change(name)), true
		}
	}
	if err != nil || !changed {
		return err
	}
	return h.dir.Sync()
}
