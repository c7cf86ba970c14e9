package storage

import (
	"bytes"
	"cmp"
	"slices"
)

// Batch is a set of changes to one group, which is written at most once. It is filled on the loop,
// so it leaves the copying of large values, and all that the KV does, to the lane.
type Batch struct {
	space uint32
	batchRoom
	mends  []KeyRange
	purges []KeyRange
	size   int
	reach  uint64 // 0 if it is not known.
}

// A batchRoom is the memory that passes from a written batch to a later one.
type batchRoom struct {
	changes []change
	parts   [][]byte // Of all values.
	copies  []byte   // The latest keys and small values.
}

type change struct {
	key        []byte
	number     int // Its place in the batch. Of two changes to a key, the later wins.
	first, end int // Its value's parts.
	deletes    bool
}

const leastCopiesBytes, mostCopiesBytes = 4 << 10, 256 << 10

// NewBatch returns an empty batch, which must not be written after an Install or a Drop.
func (g *GroupState) NewBatch() *Batch {
	b := &Batch{space: g.space()}
	select {
	case b.batchRoom = <-g.state.spareRooms:
	default:
	}
	return b
}

// A State keeps up to mostSpareRooms, each of up to 1 MB: mostSpareChanges are those of about 4,000 tasks.
const mostSpareRooms, mostSpareChanges = 4, 8192

// recycle empties a batch that has been written.
func (s *State) recycle(b *Batch) {
	room := b.batchRoom
	b.batchRoom = batchRoom{}
	if cap(room.changes) > mostSpareChanges || cap(room.copies) > mostCopiesBytes {
		return
	}
	clear(room.changes)
	clear(room.parts)
	select {
	case s.spareRooms <- batchRoom{room.changes[:0], room.parts[:0], room.copies[:0]}:
	default:
	}
}

func (b *Batch) copyOf(data []byte) []byte {
	if len(data) > cap(b.copies)-len(b.copies) {
		b.copies = make([]byte, 0, max(len(data), min(2*cap(b.copies), mostCopiesBytes), leastCopiesBytes))
	}
	b.copies = append(b.copies, data...)
	return b.copies[len(b.copies)-len(data):]
}

// Put sets a record. It copies its arguments.
func (b *Batch) Put(key, value []byte) { b.PutLasting(key, [][]byte{b.copyOf(value)}) }

// PutLasting sets a record to the concatenation of parts, whose bytes must never change.
func (b *Batch) PutLasting(key []byte, parts [][]byte) {
	b.changes = append(b.changes, change{key: b.copyOf(key), number: len(b.changes), first: len(b.parts), end: len(b.parts) + len(parts)})
	b.parts = append(b.parts, parts...)
	b.size += len(key)
	for _, part := range parts {
		b.size += len(part)
	}
}

// Delete removes a record.
func (b *Batch) Delete(key []byte) {
	b.PutLasting(key, nil)
	b.changes[len(b.changes)-1].deletes = true
}

// Mend deletes the records in r, and closes that part of any hole. All of the batch's Puts and
// Deletes take effect after its Mends, whatever the order of the calls.
func (b *Batch) Mend(r KeyRange) {
	b.mends = append(b.mends, r.clone())
	b.size += len(r.Lo) + len(r.Hi)
}

// Purge is Mend for a range of very many records. It reads none of them, and starts a compaction
// that frees their space.
func (b *Batch) Purge(r KeyRange) {
	if !r.Empty() {
		b.purges = append(b.purges, r.clone())
	}
}

// Reaches says that no record of the group, with this batch, shows a later entry of its log than index.
func (b *Batch) Reaches(index uint64) { b.reach = index }

// Size returns the bytes of all keys and values so far.
func (b *Batch) Size() int { return b.size }

// sort orders the changes by key. Each is then inserted near the last, so the search for its place
// in Pebble's memtable finds most of its path in the processor's cache.
func (b *Batch) sort() {
	slices.SortFunc(b.changes, func(x, y change) int { return cmp.Or(bytes.Compare(x.key, y.key), x.number-y.number) })
}

func (b *Batch) addTo(out KVBatch, prefix byte, number uint32) {
	var key, joined []byte
	for _, c := range b.changes {
		key = appendKey(key[:0], prefix, number, c.key)
		switch parts := b.parts[c.first:c.end]; {
		case c.deletes:
			out.Delete(key)
		case len(parts) == 1:
			out.Put(key, parts[0])
		default:
			joined = joined[:0]
			for _, part := range parts {
				joined = append(joined, part...)
			}
			out.Put(key, joined)
		}
	}
}
