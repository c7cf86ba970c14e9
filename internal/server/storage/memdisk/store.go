package memdisk

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidwall/btree"

	"intentledger/internal/server/storage"
)

// record is immutable, so that copies of a tree can share it.
type record struct {
	value   string
	spoiled bool
}

// tree copies on write, so a snapshot costs nothing.
type tree = btree.Map[string, record]

// change sets the key lo if there is a record, and otherwise deletes [lo, hi).
type change struct {
	lo, hi string
	record *record
}

type store struct {
	now       *tree
	flushed   *tree
	unflushed [][]change
	lost      []storage.KeyRange
	found     []error // By the last open.
	// writesOnce holds chunks to the rule of real history files.
	writesOnce bool
}

func newStore() store {
	empty := btree.NewMap[string, record](8)
	return store{now: empty, flushed: empty.Copy()}
}

func apply(t *tree, batch []change) {
	for _, c := range batch {
		if c.record != nil {
			t.Set(c.lo, *c.record)
			continue
		}
		var keys []string
		t.Ascend(c.lo, func(key string, _ record) bool {
			if key < c.hi {
				keys = append(keys, key)
			}
			return key < c.hi
		})
		for _, key := range keys {
			t.Delete(key)
		}
	}
}

// rewind keeps the first n unflushed batches, as if the store had flushed by itself after them.
func (s *store) rewind(n int) {
	for _, batch := range s.unflushed[:n] {
		apply(s.flushed, batch)
	}
	s.now, s.unflushed = s.flushed.Copy(), nil
}

func (s *store) clone() store {
	return store{now: s.flushed.Copy(), flushed: s.flushed.Copy(), lost: s.lost}
}

func (s *store) corrupt(rng *rand.Rand) {
	if s.flushed.Len() == 0 {
		return
	}
	key, _, _ := s.flushed.GetAt(rng.IntN(s.flushed.Len()))
	s.spoil(key)
}

func (s *store) spoil(key string) bool {
	r, ok := s.flushed.Get(key)
	if !ok {
		return false
	}
	spoiled := record{value: r.value, spoiled: true}
	s.flushed.Set(key, spoiled)
	current, ok := s.now.Get(key)
	if ok && current == r {
		s.now.Set(key, spoiled)
	}
	return true
}

// Spoil damages the flushed record under a GroupState's StoredKey, and reports whether there is one.
// A read of it fails, and at the next Open it becomes a hole of that one key.
func (d *Disk) Spoil(storedKey []byte) bool { return d.store.spoil(string(storedKey)) }

// Spoiled counts the damaged records that no Open has dealt with yet.
func (d *Disk) Spoiled() int { return len(spoiledKeys(d.store.flushed)) }

func spoiledKeys(t *tree) (keys []string) {
	t.Scan(func(key string, r record) bool {
		if r.spoiled {
			keys = append(keys, key)
		}
		return true
	})
	return keys
}

// open mends the vital keys, as the real store does from their copies, and cuts out the other
// spoiled ones. Nothing is unflushed, since no process has the store open.
func (s *store) open() {
	s.found = nil
	for _, key := range spoiledKeys(s.flushed) {
		s.found = append(s.found, errSpoiled)
		r, _ := s.flushed.Delete(key)
		if storage.Vital.Contains([]byte(key)) {
			s.flushed.Set(key, record{value: r.value})
		} else {
			s.lost = append(slices.Clip(s.lost), storage.OneKey([]byte(key)))
		}
	}
	s.now = s.flushed.Copy()
}

func (o openStore) Lost() ([]storage.KeyRange, error) { return o.disk.store.lost, o.alive() }

func (o openStore) ForgetLost() error {
	if len(o.disk.store.lost) == 0 {
		return nil
	}
	return o.do(func() { o.disk.store.lost = nil })
}

func (o openStore) Damage() []error { return o.disk.store.found }

// Scrub's cursor is the next key.
func (o openStore) Scrub(cursor []byte, budget int64) (storage.ScrubStep, error) {
	step, err := storage.ScrubStep{Finished: true}, o.alive()
	o.disk.store.flushed.Scan(func(key string, r record) bool {
		size := int64(len(key) + len(r.value))
		step.Total += size
		switch {
		case key < string(cursor):
		case step.Bytes < budget:
			step.Bytes += size
			if r.spoiled && err == nil {
				err = errSpoiled
			}
		case step.Finished:
			step.Cursor, step.Finished, step.Left = []byte(key), false, size
		default:
			step.Left += size
		}
		return true
	})
	return step, err
}

// Records counts the keys in the store, the state's own and any garbage included.
func (d *Disk) Records() int { return d.store.now.Len() }

// view is a storage.Snapshot.
type view struct {
	*process
	tree *tree
}

var errSpoiled = fmt.Errorf("%w: a record of the state is spoiled", storage.ErrDamaged)

func (v view) Get(key []byte) ([]byte, error) {
	r, ok := v.tree.Get(string(key))
	switch err := v.alive(); {
	case err != nil || !ok:
		return nil, err
	case r.spoiled:
		return nil, errSpoiled
	}
	return append([]byte{}, r.value...), nil
}

func (v view) Scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) error {
	err := v.alive()
	// One buffer serves every record and is then cleared, which exposes a visitor that keeps it.
	var buf []byte
	each := func(key string, r record) bool {
		if backward && key == string(hi) {
			return true
		}
		if err != nil || key < string(lo) || key >= string(hi) {
			return false
		}
		if r.spoiled {
			err = errSpoiled
			return false
		}
		buf = append(append(buf[:0], key...), r.value...)
		defer clear(buf)
		return visit(buf[:len(key):len(key)], buf[len(key):])
	}
	if backward {
		v.tree.Descend(string(hi), each)
	} else {
		v.tree.Ascend(string(lo), each)
	}
	return err
}

func (view) Close() error { return nil }

// openStore is a storage.KV.
type openStore struct{ *process }

func (o openStore) Get(key []byte) ([]byte, error) { return view{o.process, o.disk.store.now}.Get(key) }

func (o openStore) ScanKeys(lo, hi []byte, visit func(key []byte) bool) error {
	return o.Scan(lo, hi, false, func(key, _ []byte) bool { return visit(key) })
}

func (o openStore) Scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) error {
	return view{o.process, o.disk.store.now}.Scan(lo, hi, backward, visit)
}

func (o openStore) Snapshot() (storage.Snapshot, error) {
	return view{o.process, o.disk.store.now.Copy()}, o.alive()
}

func (o openStore) UseHistoryFiles() error {
	o.disk.store.writesOnce = true
	return nil
}

func (o openStore) Flush() error {
	s := &o.disk.store
	return o.do(func() { s.flushed, s.unflushed = s.now.Copy(), nil })
}

func (o openStore) Close() error {
	if o.alive() == nil {
		o.disk.process = nil
		o.disk.store.rewind(0)
	}
	return nil
}

func (o openStore) NewBatch() storage.KVBatch { return &batch{process: o.process} }

type batch struct {
	*process
	changes []change
}

func (b *batch) Put(key, value []byte) {
	b.changes = append(b.changes, change{lo: string(key), record: &record{value: string(value)}})
}

func (b *batch) Delete(key []byte) {
	b.changes = append(b.changes, change{lo: string(key), hi: string(key) + "\x00"})
}

func (b *batch) DeleteRange(lo, hi []byte) {
	b.changes = append(b.changes, change{lo: string(lo), hi: string(hi)})
}

func (b *batch) Commit() error {
	s := &b.disk.store
	return b.do(func() {
		for i, c := range b.changes {
			s.checkFirstWrite(c)
			apply(s.now, b.changes[i:i+1])
		}
		s.unflushed = append(s.unflushed, b.changes)
	})
}

func (s *store) checkFirstWrite(c change) {
	const spaceBytes = 5
	if !s.writesOnce || c.record == nil || len(c.lo) <= spaceBytes || !storage.IsChunk([]byte(c.lo[spaceBytes:])) {
		return
	}
	if _, there := s.now.Get(c.lo); there {
		panic(fmt.Sprintf("memdisk: chunk %q is written twice, so a real erasure would miss its first copy", c.lo))
	}
}
