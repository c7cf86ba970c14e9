package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"intentledger/internal/server/pace"
)

// The state's keys in the KV, with numbers big-endian:
//
//	'c'                  the node's record of the time
//	'd'                  the keys whose tables an erasure must rewrite
//	'e'                  since when an erasure is owed
//	'f' space            the entry after which its history files show every change
//	'f' space  number    a historyFile
//	'g' group            space, index, term, config
//	'h' group  lo        the end of a hole
//	'm' group            a note of what its holes lack
//	'n' 0      key       a second copy of a record of OwnGroup
//	'o'                  the id of the log that this state belongs to
//	'p'                  the ScrubRecord
//	's' space  key       a record
//
// A group's records lie in one numbered space. An import fills another, so that one write to the
// group's key installs it. A space that no group names is garbage.
const (
	ownerKey       = "o"
	scrubKey       = "p"
	tableDebtKey   = "d"
	filePrefix     = 'f'
	groupPrefix    = 'g'
	holePrefix     = 'h'
	holeNotePrefix = 'm'
	ownCopyPrefix  = 'n'
	spacePrefix    = 's'
	prefixSize     = 5
)

// Vital is the KV's keys that are not records. No peer can supply them, so a KV must take more
// care of them: if one is lost, so is the whole state.
var Vital = KeyRange{Hi: []byte{spacePrefix}}

func appendKey(b []byte, prefix byte, number uint32, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(b, prefix), number), key...)
}

func groupKey(id uint32) []byte { return appendKey(nil, groupPrefix, id, nil) }

func spaceKey(space uint32, key []byte) []byte {
	return appendKey(make([]byte, 0, prefixSize+len(key)), spacePrefix, space, key)
}

// Mark says how far a group's state has come.
type Mark struct {
	Point
	Config []byte // Opaque.
}

// version is what a group's key holds, and its holes. It is immutable.
type version struct {
	space  uint32
	mark   Mark
	holes  rangeSet
	stored bool // The group has a key.
}

func (v *version) encode() []byte {
	return appendBytes(appendNumbers(nil, uint64(v.space), v.mark.Index, v.mark.Term), v.mark.Config)
}

func parseVersion(b []byte) (*version, error) {
	d := decoder{rest: b}
	space, point, config := d.number(), d.point(), d.bytes()
	if d.bad || len(d.rest) > 0 || space >= math.MaxUint32 {
		return nil, damaged("a group's mark is malformed")
	}
	return &version{space: uint32(space), mark: Mark{point, append([]byte(nil), config...)}, stored: true}, nil
}

// State holds every group's records, ordered by key.
type State struct {
	kv    KV
	files *histories // The same, if it is that of a real folder.
	run   uint64     // Random for each Open.

	clockRecord []byte
	scrubRecord ScrubRecord
	Erasure     Erasure
	// Pacer paces all of the node's background work.
	Pacer       *pace.Pacer
	filterBytes int64
	spareRooms  chan batchRoom

	mu        sync.Mutex // Never held across I/O.
	groups    map[uint32]*GroupState
	nextSpace uint32
}

func newState(p Parts, o Options) *State {
	s := &State{kv: p.KV, run: p.Random(), groups: map[uint32]*GroupState{}, Pacer: &pace.Pacer{}, filterBytes: o.CacheBytes}
	s.spareRooms = make(chan batchRoom, mostSpareRooms)
	if s.files, _ = p.KV.(*histories); s.files != nil {
		s.Pacer = &s.files.pacer.background
	}
	s.Erasure.state = s
	return s
}

// UseHistoryFiles gives the folder format 3, which 0.6.0 refuses. It moves no record. LANE.
func (s *State) UseHistoryFiles() error { return s.kv.UseHistoryFiles() }

// spacesWithFiles lists those that have history files, whether or not they have records.
func (s *State) spacesWithFiles() []uint32 {
	if s.files == nil {
		return nil
	}
	return s.files.usedSpaces()
}

// lost returns the KV's keys that damage has taken since the last Open.
func (s *State) lost() (rangeSet, error) {
	ranges, err := s.kv.Lost()
	lost := union(ranges)
	if err == nil && len(lost.overlapping(Vital)) > 0 {
		err = beyondRepair("the marks of the state's groups are lost")
	}
	return lost, err
}

// owner returns 0 for a new state.
func (s *State) owner() (uint64, error) {
	b, err := s.kv.Get([]byte(ownerKey))
	d := decoder{rest: b}
	return d.number(), err
}

func (s *State) setOwner(log uint64) error {
	b := s.kv.NewBatch()
	b.Put([]byte(ownerKey), appendNumbers(nil, log))
	return s.commitDurably(b)
}

func (s *State) commitDurably(b KVBatch) error {
	if err := b.Commit(); err != nil {
		return err
	}
	return s.kv.Flush()
}

func (s *State) recover(lost rangeSet) error {
	var bad error
	live := map[uint32]bool{}
	err := s.kv.Scan([]byte{groupPrefix}, []byte{groupPrefix + 1}, false, func(key, value []byte) bool {
		v, err := parseVersion(value)
		if err != nil || len(key) != prefixSize {
			bad = damaged("the mark under key %x is malformed", key)
			return false
		}
		id := binary.BigEndian.Uint32(key[1:])
		v.holes, bad = readHoles(s.kv, id)
		s.addGroup(id, v)
		live[v.space], s.nextSpace = true, max(s.nextSpace, v.space+1)
		return bad == nil
	})
	if err != nil {
		return err
	}
	if bad != nil {
		return bad
	}
	if err := s.isolate(lost); err != nil {
		return err
	}
	if s.clockRecord, err = s.kv.Get([]byte(clockKey)); err != nil {
		return err
	}
	return s.sweep(live)
}

// sweep removes the spaces that a crash left without a group.
func (s *State) sweep(live map[uint32]bool) error {
	for _, space := range s.spacesWithFiles() {
		s.nextSpace = max(s.nextSpace, space+1) // Its files go in the background, so it cannot be used again yet.
		if !live[space] {
			if err := s.clear(space); err != nil {
				return err
			}
		}
	}
	for space := uint32(0); ; space++ {
		for live[space] {
			space++
		}
		found := false
		err := s.kv.ScanKeys(spaceKey(space, nil), []byte{spacePrefix + 1}, func(key []byte) bool {
			space, found = binary.BigEndian.Uint32(key[1:]), true
			return false
		})
		if err == nil && found && !live[space] {
			err = s.clear(space)
		}
		if err != nil || !found {
			return err
		}
	}
}

func (s *State) clear(space uint32) error {
	used := slices.Contains(s.spacesWithFiles(), space)
	if err := s.kv.ScanKeys(spaceKey(space, nil), spaceKey(space+1, nil), func([]byte) bool { used = true; return false }); err != nil || !used {
		return err
	}
	b := s.kv.NewBatch()
	b.DeleteRange(spaceKey(space, nil), spaceKey(space+1, nil))
	s.Erasure.owe(b)
	return b.Commit()
}

func (s *State) newSpace() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nextSpace++
	return s.nextSpace - 1
}

func (s *State) addGroup(id uint32, v *version) *GroupState {
	g := &GroupState{state: s, id: id}
	g.version.Store(v)
	s.groups[id] = g
	return g
}

// Groups returns, in order, the groups that have been written or installed.
func (s *State) Groups() []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids := slices.Sorted(maps.Keys(s.groups))
	return slices.DeleteFunc(ids, func(id uint32) bool { return !s.groups[id].version.Load().stored })
}

// Group returns a group's state, which has no records and a zero Mark if the group is new.
func (s *State) Group(id uint32) *GroupState {
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.groups[id]; g != nil {
		return g
	}
	s.nextSpace++
	return s.addGroup(id, &version{space: s.nextSpace - 1})
}

// Flush makes all earlier writes durable. Before that, a crash loses a suffix of them. LANE.
func (s *State) Flush() error { return s.kv.Flush() }

// Drop durably empties a group, whose GroupState is then as new. The drop of the group's log must
// already be durable. LANE.
func (s *State) Drop(id uint32) error {
	return s.Group(id).replace(&version{space: s.newSpace()})
}

// replace durably moves a group to another space, and then clears the one that it left.
func (g *GroupState) replace(v *version) error {
	b := g.state.kv.NewBatch()
	if g.version.Load().stored { // Its log may hold payloads, even if it has no records.
		g.state.Erasure.owe(b)
	}
	if v.stored {
		b.Put(groupKey(g.id), v.encode())
	} else {
		b.Delete(groupKey(g.id))
	}
	g.putHoles(b, g.Holes(), nil)
	if g.id == OwnGroup {
		b.DeleteRange([]byte{ownCopyPrefix}, []byte{ownCopyPrefix + 1})
	}
	if err := g.state.commitDurably(b); err != nil {
		return fmt.Errorf("replace the state of group %d: %w", g.id, err)
	}
	return g.state.clear(g.version.Swap(v).space)
}

func storedVersion(space uint32, m Mark) *version {
	return &version{space: space, mark: Mark{m.Point, bytes.Clone(m.Config)}, stored: true}
}
