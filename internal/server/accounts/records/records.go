// Package records keeps plain keys and values of a partition. The leader logs their new values, never
// differences, so an entry may be applied twice. Every replica writes them at its next checkpoint.
package records

import (
	"bytes"
	"slices"
	"strings"

	"intentledger/internal/server/facts"
)

// Store is the partition's. A failure panics inside it.
type Store interface {
	Get(key []byte) []byte
	Scan(lo, hi []byte, visit func(key, value []byte) bool)
}

// Writer collects a checkpoint, and copies its arguments.
type Writer interface {
	Put(key, value []byte)
	Delete(key []byte)
}

// A Table shows the store with the changes that it lacks. An empty value is an absent one. Values are never changed in place.
type Table struct {
	store           Store
	unsaved, saving map[string]*record
	unlogged        []*record
	// fetched has what was read beside the loop. It is true until a checkpoint changes the store.
	fetched map[string][]byte
	saves   int
}

type record struct {
	facts.Record      // New means that the store lacks the key, and is not about to have it.
	unlogged     bool // It is in that list.
	addedInEntry bool
}

// New returns a table that shows only the store.
func New(store Store) *Table { return &Table{store: store} }

// AtHand is Get without a read of the store.
func (t *Table) AtHand(key []byte) (value []byte, known bool) {
	if r := t.unsaved[string(key)]; r != nil {
		return r.Value, true
	}
	if r := t.saving[string(key)]; r != nil {
		return r.Value, true
	}
	value, known = t.fetched[string(key)]
	return value, known
}

// Get returns nil for a key that is absent.
func (t *Table) Get(key []byte) []byte {
	if value, known := t.AtHand(key); known {
		return value
	}
	return t.store.Get(key)
}

// Fetch returns a read for another goroutine, and what must follow it on the loop. The keys are then nearly always AtHand.
func (t *Table) Fetch(keys []string) (read, done func()) {
	values, saves := make([][]byte, 0, len(keys)), t.saves
	read = func() {
		for _, key := range keys {
			values = append(values, t.store.Get([]byte(key)))
		}
	}
	return read, func() {
		if t.saves != saves {
			return
		}
		if t.fetched == nil {
			t.fetched = map[string][]byte{}
		}
		for i, value := range values {
			t.fetched[keys[i]] = value
		}
	}
}

func (t *Table) set(key, value []byte, isNew bool) *record {
	r := t.unsaved[string(key)]
	if r == nil {
		if t.unsaved == nil {
			t.unsaved = make(map[string]*record, len(t.saving))
		}
		r = &record{Record: facts.Record{Key: string(key), New: isNew}}
		t.unsaved[r.Key] = r
	}
	if r.Value = value; len(value) == 0 {
		r.Value = nil
	}
	return r
}

// dropIfGone spares the store a record that came and went between two checkpoints, as nearly all rows do.
func (t *Table) dropIfGone(r *record) {
	if r.New && r.Value == nil {
		delete(t.unsaved, r.Key)
	}
}

// Put is for a leader that is judging an entry. It keeps the value, and deletes the key if that is empty.
func (t *Table) Put(key, value []byte) { t.put(key, value, false) }

// Add is Put for a key that is known to be absent.
func (t *Table) Add(key, value []byte) { t.put(key, value, true) }

func (t *Table) put(key, value []byte, isNew bool) {
	if r := t.set(key, value, isNew); !r.unlogged {
		r.unlogged, r.addedInEntry, t.unlogged = true, isNew, append(t.unlogged, r)
	}
}

// Changed reports whether Log has anything to append.
func (t *Table) Changed() bool { return len(t.unlogged) > 0 }

// Log ends an entry. It appends the last value of each key that was put.
func (t *Table) Log(list []facts.Record) []facts.Record {
	for _, r := range t.unlogged {
		list, r.unlogged = append(list, facts.Record{Key: r.Key, Value: r.Value, New: r.addedInEntry}), false
		t.dropIfGone(r)
	}
	clear(t.unlogged)
	t.unlogged = t.unlogged[:0]
	return list
}

// Fold copies an entry's records. With mayRepeat, the store may show that entry or later ones already.
func (t *Table) Fold(list []facts.Record, mayRepeat bool) {
	for _, r := range list {
		t.dropIfGone(t.set(r.KeyBytes(), bytes.Clone(r.Value), r.New && !mayRepeat))
	}
}

// Save writes all changes. Saved must be called before the next Save.
func (t *Table) Save(w Writer) {
	for _, r := range t.unsaved {
		if r.Value == nil {
			w.Delete(r.KeyBytes())
		} else {
			w.Put(r.KeyBytes(), r.Value)
		}
	}
	t.saving, t.unsaved = t.unsaved, nil
}

// Saved says that the store shows the last Save.
func (t *Table) Saved() {
	t.saving, t.fetched = nil, nil
	t.saves++
}

// IsSaved reports whether the store shows a key as it is.
func (t *Table) IsSaved(key string) bool { return t.unsaved[key] == nil && t.saving[key] == nil }

// Scan returns the first records with a prefix whose keys are not below from, in order. It looks at every unsaved change.
func (t *Table) Scan(prefix, from string, limit int) []facts.Record {
	var list []facts.Record
	for _, changes := range [...]map[string]*record{t.unsaved, t.saving} {
		for key, r := range changes {
			if key >= from && strings.HasPrefix(key, prefix) && r.Value != nil && (t.unsaved[key] == nil || t.unsaved[key] == r) {
				list = append(list, r.Record)
			}
		}
	}
	stored := 0
	t.store.Scan([]byte(max(prefix, from)), End(prefix), func(key, value []byte) bool {
		if t.IsSaved(string(key)) {
			list, stored = append(list, facts.Record{Key: string(key), Value: bytes.Clone(value)}), stored+1
		}
		return stored < limit
	})
	slices.SortFunc(list, func(a, b facts.Record) int { return strings.Compare(a.Key, b.Key) })
	return list[:min(len(list), limit)]
}

// End is the first key after all those with a prefix.
func End(prefix string) []byte {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
