package storage

import (
	"bytes"
	"fmt"
	"math"
	"slices"
)

// A hole is a range of a group's keys in which records may be missing or stale. It is durable, and
// no read passes it. Writes may go into it, but only Batch.Mend, Install and Drop close it.

// ErrHole is the error of a read that reaches a hole. It wraps ErrDamaged, but opening the folder
// again does not cure it: look at Holes before reading.
var ErrHole = fmt.Errorf("%w: the records have not been mended yet", ErrDamaged)

// OwnGroup is the place in the state for what belongs to no Raft group. No peer could mend it, so
// it is stored twice.
const OwnGroup = math.MaxUint32

// Holes returns the group's holes in order. They must not be changed.
func (g *GroupState) Holes() []KeyRange { return g.version.Load().holes }

// Whole reports whether no hole overlaps r.
func (g *GroupState) Whole(r KeyRange) bool { return len(g.version.Load().holes.overlapping(r)) == 0 }

// MarkHole durably makes a hole of each range. The records in it stay until it is mended. LANE.
func (g *GroupState) MarkHole(ranges ...KeyRange) error {
	holes := make([]KeyRange, len(ranges))
	for i, r := range ranges {
		holes[i] = r.clone()
	}
	return g.markHoles(holes)
}

func (g *GroupState) markHoles(ranges []KeyRange) error {
	old := g.version.Load()
	v := storedVersion(old.space, old.mark)
	v.holes = union(slices.Concat(old.holes, ranges))
	b := g.state.kv.NewBatch()
	b.Put(groupKey(g.id), v.encode())
	g.putHoles(b, old.holes, v.holes)
	b.Delete(holeNoteKey(g.id))
	if err := g.state.commitDurably(b); err != nil {
		return fmt.Errorf("mark a hole in group %d: %w", g.id, err)
	}
	g.version.Store(v)
	return nil
}

// Holes counts the holes of all groups.
func (s *State) Holes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := 0
	for _, g := range s.groups {
		count += len(g.Holes())
	}
	return count
}

func (s *State) spacesWithHoles() (spaces []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.groups {
		if len(g.Holes()) > 0 {
			spaces = append(spaces, g.space())
		}
	}
	return spaces
}

// closeHoles returns the holes that are left. There may be millions, and mending works from the front. So it
// looks only at those near the keys, and copies none if those were the first.
func (g *GroupState) closeHoles(b KVBatch, keys rangeSet) rangeSet {
	before, near, after := g.version.Load().holes.around(keys)
	left := near.without(keys)
	g.putHoles(b, near, left)
	if len(before)+len(left) == 0 && len(after) > 0 {
		return after
	}
	return slices.Concat(before, left, after)
}

// putHoles writes the difference between two sets of holes. A hole's value is its Hi, which is
// empty only if there is no bound.
func (g *GroupState) putHoles(b KVBatch, before, after rangeSet) {
	for _, hole := range before {
		if !after.has(hole) {
			b.Delete(appendKey(nil, holePrefix, g.id, hole.Lo))
		}
	}
	for _, hole := range after {
		if !before.has(hole) {
			b.Put(appendKey(nil, holePrefix, g.id, hole.Lo), hole.Hi)
		}
	}
}

func readHoles(r Reader, group uint32) (rangeSet, error) {
	end := []byte{holePrefix + 1}
	if group < math.MaxUint32 {
		end = appendKey(nil, holePrefix, group+1, nil)
	}
	var holes rangeSet
	err := r.Scan(appendKey(nil, holePrefix, group, nil), end, false, func(key, value []byte) bool {
		holes = append(holes, KeyRange{bytes.Clone(key[prefixSize:]), append([]byte(nil), value...)})
		return true
	})
	return holes, err
}

// get is Reader.Get of a record.
func (v *version) get(r Reader, key []byte) ([]byte, error) {
	if len(v.holes) > 0 && len(v.holes.overlapping(OneKey(key))) > 0 {
		return nil, fmt.Errorf("%w: key %q", ErrHole, key)
	}
	return r.Get(spaceKey(v.space, key))
}

// scan visits the records before the first hole on its way, and fails if visit wants more.
func (v *version) scan(r Reader, keys KeyRange, backward bool, visit func(key, value []byte) bool) error {
	holes := v.holes.overlapping(keys)
	if len(holes) == 0 {
		return scanSpace(r, v.space, keys.Lo, keys.Hi, backward, visit)
	}
	hole := holes[0]
	before := KeyRange{keys.Lo, append([]byte{}, hole.Lo...)}
	if backward {
		hole = holes[len(holes)-1]
		before = KeyRange{hole.Hi, keys.Hi}
	}
	wantsMore := true
	if !backward || hole.Hi != nil {
		err := scanSpace(r, v.space, before.Lo, before.Hi, backward, func(key, value []byte) bool {
			wantsMore = visit(key, value)
			return wantsMore
		})
		if err != nil || !wantsMore {
			return err
		}
	}
	return fmt.Errorf("%w: keys %v", ErrHole, hole)
}

// isolate turns the keys that the KV has lost into holes. A crash only makes it happen again.
func (s *State) isolate(lost rangeSet) error {
	for _, id := range s.Groups() {
		g := s.Group(id)
		if holes := lost.inSpace(g.space()); len(holes) > 0 {
			if err := g.markHoles(holes); err != nil {
				return err
			}
		}
	}
	if err := s.kv.ForgetLost(); err != nil {
		return err
	}
	return s.mendOwn()
}

// inSpace turns keys of the KV into those of one space's records.
func (s rangeSet) inSpace(number uint32) (records []KeyRange) {
	space := storedRange(number, KeyRange{})
	for _, r := range s.overlapping(space) {
		r = r.Intersect(space)
		keys := KeyRange{Lo: r.Lo[prefixSize:]}
		if !bytes.Equal(r.Hi, space.Hi) {
			keys.Hi = r.Hi[prefixSize:]
		}
		records = append(records, keys)
	}
	return records
}

// mendOwn restores the node's own records from their second copy.
func (s *State) mendOwn() error {
	own := s.groups[OwnGroup]
	if own == nil || len(own.Holes()) == 0 {
		return nil
	}
	b := own.NewBatch()
	b.Mend(KeyRange{})
	err := s.kv.Scan([]byte{ownCopyPrefix}, []byte{ownCopyPrefix + 1}, false, func(key, value []byte) bool {
		b.Put(key[prefixSize:], value)
		return true
	})
	if err != nil {
		return err
	}
	if len(b.changes) == 0 {
		return beyondRepair("the node's own records are lost")
	}
	if err := own.Write(b, own.Mark()); err != nil {
		return err
	}
	return s.Flush()
}
