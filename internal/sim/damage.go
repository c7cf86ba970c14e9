package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"intentledger/internal/ledger"
	"intentledger/internal/storage"
)

// Unlike the faults of dataloss.go, this one strikes all the disks of a group at once. It spoils
// nothing on two of them, so the group must mend all of it with no operator.

const severalDisksDamaged = "several disks are damaged at once"

var errScrubbed = errors.Join(storage.ErrDamaged, errors.New("a scrub found it"))

// A record is one of a group's stored records on one machine.
type record struct {
	key []byte
	// For a chunk of a history: its task, and the part of the history that it holds.
	task     ledger.Key
	from, to uint64
}

// shares reports whether two records hold some of the same information.
func (r record) shares(other record) bool {
	return bytes.Equal(r.key, other.key) || r.task == other.task && r.from < other.to && other.from < r.to
}

func (a *actor) damageSeveralDisks(*machine) {
	group := a.anyGroup()
	holders := a.holders(group)
	unfit := func(m *machine) bool {
		return m.suspect || !a.mayLoseData(m) || !a.history.member(m.process) || m.process.view(group) == nil
	}
	if slices.ContainsFunc(holders, unfit) {
		return
	}
	a.count("disk: several damaged at once")
	inState, inLog := a.chance(0.7), a.chance(0.6)
	// An entry that a peer has compacted is replaced from that peer's state, which must then be
	// whole. So beside holes, only those entries are lost that two other logs hold.
	otherCopies := 0
	if inState {
		otherCopies = 2
	}
	var records []record
	var entries []storage.Point
	for range 1 + a.IntN(4) {
		for _, m := range holders {
			if inState {
				records = a.spoilAnotherRecord(m, group, records)
			}
			if inLog || !inState {
				entries = a.spoilAnotherEntry(m, group, entries, otherCopies)
			}
		}
	}
	together := a.chance(0.4)
	for _, m := range holders {
		if together || a.chance(0.3) {
			anyEnd(m)
			a.forAWhile(m.start)
		}
	}
}

func (w *world) spoilAnotherRecord(m *machine, group uint32, spoiled []record) []record {
	free := slices.DeleteFunc(m.records(group), func(r record) bool { return slices.ContainsFunc(spoiled, r.shares) })
	if len(free) == 0 {
		return spoiled
	}
	victim := pick(w.dice, free...)
	m.spoilRecord(group, victim.key)
	return append(spoiled, victim)
}

func (w *world) spoilAnotherEntry(m *machine, group uint32, spoiled []storage.Point, otherCopies int) []storage.Point {
	log := m.process.store.Log.Group(group)
	first, _ := log.FirstIndex()
	last := log.Last().Index
	if first > last {
		return spoiled
	}
	// The newest matter most: the state does not show them, and they may not be committed.
	index := last - w.Uint64N(min(last-first+1, pick[uint64](w.dice, 1, 4, 1000)))
	term, _ := log.Term(index)
	victim, copies := storage.Point{Index: index, Term: term}, 0
	for _, other := range without(w.holders(group), m) {
		if other.hasWritten(group, victim) {
			copies++
		}
	}
	if slices.Contains(spoiled, victim) || copies < otherCopies || !m.spoilEntry(group, index) {
		return spoiled
	}
	return append(spoiled, victim)
}

func without(machines []*machine, m *machine) []*machine {
	return slices.DeleteFunc(machines, func(other *machine) bool { return other == m })
}

func (m *machine) hasWritten(group uint32, entry storage.Point) bool {
	log := m.process.store.Log.Group(group)
	_, _, _, written := log.Locate(entry.Index)
	return written && log.Has(entry)
}

// records flushes the state, as Pebble may at any time, and lists a group's readable records.
func (m *machine) records(group uint32) (records []record) {
	state := m.process.store.State
	_ = storage.CatchDamage(func() error {
		if err := state.Flush(); err != nil {
			return err
		}
		state.Group(group).Scan(nil, nil, func(key, value []byte) bool {
			r := record{key: bytes.Clone(key)}
			if task, ok := ledger.TaskAround(key); ok {
				if at, ok := ledger.ChunkOffset(task, key); ok {
					r.task, r.from, r.to = task, at, at+uint64(len(value))
				}
			}
			records = append(records, r)
			return true
		})
		return nil
	}) // A disk that fails or is damaged already has fewer records to choose from.
	return records
}

// spoilRecord and spoilEntry are for a machine on which a process runs.
func (m *machine) spoilRecord(group uint32, key []byte) {
	if m.disk.Spoil(m.process.store.State.Group(group).StoredKey(key)) {
		m.w.tracef(m, "has a damaged record in group %d: %q", group, key)
		m.w.count("disk: a record damaged")
		m.noteDamage()
	}
}

// spoilEntry changes a whole byte, since the log corrects single bits by itself.
func (m *machine) spoilEntry(group uint32, index uint64) bool {
	file, offset, size, ok := m.process.store.Log.Group(group).Locate(index)
	if ok {
		m.w.tracef(m, "has a damaged entry %d in group %d", index, group)
		m.w.count("disk: an entry damaged")
		m.disk.Files()[file][offset+m.w.Int64N(size)] ^= 0xff
		m.noteDamage()
	}
	return ok
}

func (m *machine) noteDamage() {
	m.suspect, m.spoiled = true, true
	m.w.mendAfter(m.w.between(200*ms, 5*time.Second), m.scrub)
}

// scrub stands in for the node's own, which is paced for days: it finds damage that no read has met.
func (m *machine) scrub() {
	if m.spoiled && m.process != nil {
		m.process.post(func() { panic(errScrubbed) })
	}
}
