package storage

import (
	"fmt"
	"sync/atomic"
)

// GroupState is one group's part of the State. Its reads are safe beside the lane, and each sees
// the group at one instant. They panic with an error if the disk fails them.
type GroupState struct {
	state   *State
	id      uint32
	version atomic.Pointer[version]

	lastChanges atomic.Int64 // How many the last batch had, and so the next is likely to.
}

// Mark returns the mark of the last Write or Install. Its Config must not be changed.
func (g *GroupState) Mark() Mark { return g.version.Load().mark }

// space returns where the records are now. A space is cleared only after the group has left it, so
// a read is good if the group is still there once the read has begun.
func (g *GroupState) space() uint32 { return g.version.Load().space }

// Get returns a copy of a record, or nil if there is none.
func (g *GroupState) Get(key []byte) []byte {
	for {
		space := g.space()
		value, err := g.state.kv.Get(spaceKey(space, key))
		g.must(err)
		if value != nil || g.space() == space {
			return value
		}
	}
}

// Scan visits the records in [lo, hi) in ascending order, until visit returns false. A nil hi is
// no bound. visit's arguments are valid only during the call.
func (g *GroupState) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	g.scan(lo, hi, false, visit)
}

// ScanBack is Scan in descending order.
func (g *GroupState) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	g.scan(lo, hi, true, visit)
}

func (g *GroupState) scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) {
	for {
		space, found := g.space(), false
		g.must(scanSpace(g.state.kv, space, lo, hi, backward, func(key, value []byte) bool {
			found = true
			return visit(key, value)
		}))
		if found || g.space() == space {
			return
		}
	}
}

func scanSpace(r Reader, space uint32, lo, hi []byte, backward bool, visit func(key, value []byte) bool) error {
	end := spaceKey(space+1, nil)
	if hi != nil {
		if string(lo) >= string(hi) {
			return nil
		}
		end = spaceKey(space, hi)
	}
	return r.Scan(spaceKey(space, lo), end, backward, func(key, value []byte) bool {
		return visit(key[prefixSize:], value)
	})
}

func (g *GroupState) must(err error) {
	if err != nil {
		panic(fmt.Errorf("read the state of group %d: %w", g.id, err))
	}
}

// Write applies b and moves the mark, atomically. It is durable after the next Flush. LANE.
func (g *GroupState) Write(b *Batch, m Mark) error {
	if b.space != g.space() {
		panic(fmt.Sprintf("storage: group %d is given a batch from before its last Install or Drop", g.id))
	}
	g.lastChanges.Store(int64(len(b.changes)))
	v := storedVersion(b.space, m)
	changes := b.build(g.state.kv)
	changes.Put(groupKey(g.id), v.encode())
	if err := changes.Commit(); err != nil {
		return fmt.Errorf("write the state of group %d: %w", g.id, err)
	}
	g.version.Store(v)
	return nil
}
