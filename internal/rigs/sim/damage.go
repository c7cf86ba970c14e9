package sim

import (
	"errors"
	"slices"
	"time"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
)

// Unlike the faults of dataloss.go, this one strikes all the disks of a group at once. It spoils
// nothing on two of them, so the group must mend all of it with no operator.

var errScrubbed = errors.Join(storage.ErrDamaged, errors.New("a scrub found it"))

// A record is one of a group's stored records on one machine.
type record struct {
	keys storage.KeyRange // Its one key, unless it stands for a run of records.
	// For a chunk of a history: its task, and the part of the history that it holds.
	task     ledger.Key
	from, to uint64
}

// shares reports whether two records hold some of the same information.
func (r record) shares(other record) bool {
	return r.keys.Overlaps(other.keys) || r.task == other.task && r.from < other.to && other.from < r.to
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
	// The others run on, until they meet the damage.
	together := a.chance(0.4)
	stopping := slices.DeleteFunc(slices.Clone(holders), func(*machine) bool { return !together && a.chance(0.7) })
	inState := a.chance(0.7)
	if inState {
		a.damageStates(group, holders, stopping)
	}
	if !inState || a.chance(0.5) {
		a.damageLogs(group, holders, inState)
	}
	for _, m := range stopping {
		anyEnd(m)
		a.forAWhile(m.start)
	}
}

func (w *world) damageStates(group uint32, holders, stopping []*machine) {
	stored := map[*machine][]record{}
	for _, m := range holders {
		stored[m] = m.records(group)
	}
	var spoiled []record
	for _, m := range stopping {
		spoiled = w.loseBlock(m, group, stored[m], spoiled)
	}
	for range 1 + w.IntN(4) {
		for _, m := range holders {
			spoiled = w.spoilAnotherRecord(m, group, stored[m], spoiled)
		}
	}
}

func (w *world) damageLogs(group uint32, holders []*machine, besideHoles bool) {
	// An entry that a peer has compacted is replaced from that peer's state, which must then be
	// whole. So beside holes, only those entries are lost that two other logs hold.
	otherCopies := 0
	if besideHoles {
		otherCopies = 2
	}
	var spoiled []storage.Point
	for range 1 + w.IntN(4) {
		for _, m := range holders {
			spoiled = w.spoilAnotherEntry(m, group, spoiled, otherCopies)
		}
	}
}

func (w *world) spoilAnotherRecord(m *machine, group uint32, stored, spoiled []record) []record {
	free := slices.DeleteFunc(slices.Clone(stored), func(r record) bool { return slices.ContainsFunc(spoiled, r.shares) })
	if len(free) == 0 {
		return spoiled
	}
	victim := pick(w.dice, free...)
	m.spoilRecord(group, victim.keys.Lo)
	return append(spoiled, victim)
}

// loseBlock makes a hole of a run of records, with bounds that need not be keys, as Pebble's are
// not. The process must then end.
func (w *world) loseBlock(m *machine, group uint32, stored, spoiled []record) []record {
	if len(stored) == 0 {
		return spoiled
	}
	first := w.IntN(len(stored))
	block := stored[first:min(first+1+w.IntN(pick(w.dice, 4, 30)), len(stored))]
	lo := block[0].keys.Lo
	hole := storage.KeyRange{Lo: lo[:len(lo)-w.IntN(min(len(lo), 20))], Hi: block[len(block)-1].keys.Hi}
	lost := slices.DeleteFunc(slices.Clone(stored), func(r record) bool { return !r.keys.Overlaps(hole) })
	lost = append(lost, record{keys: hole})
	if slices.ContainsFunc(lost, func(r record) bool { return slices.ContainsFunc(spoiled, r.shares) }) {
		return spoiled
	}
	m.loseKeys(group, hole)
	return append(spoiled, lost...)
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

// droppedInDoubt follows a machine's word that it is dropping an entry that may have been committed. No peer may have
// a copy, and one must have lost data, or be unsure of the end of its log. Only then does an operator come to end the hold.
func (m *machine) droppedInDoubt(group uint32, index uint64) {
	v := m.process.view(group)
	term, _ := v.log.Term(index)
	entry := storage.Point{Index: index, Term: term}
	peers := slices.DeleteFunc(m.w.others(m.original()), func(peer *machine) bool { return peer.process != nil && peer.process.view(group) == nil })
	mayHaveHeldIt := func(peer *machine) bool {
		return peer.suspect || peer.lostRecordsAt > 0 && (peer.process == nil || !peer.process.view(group).InGoodStanding())
	}
	hasCopy := func(peer *machine) bool {
		p := peer.process
		if p == nil && !peer.suspect {
			p = peer.lastProcess
		}
		return p != nil && p.view(group) != nil && p.view(group).log.Has(entry)
	}
	isLost := index > v.Applied().Index && slices.Contains(v.log.Missing(), entry)
	if !isLost || slices.ContainsFunc(peers, hasCopy) || !slices.ContainsFunc(peers, mayHaveHeldIt) {
		m.w.fail(checkDurable, "%v doubts entry %v of group %d, which it or a peer has, or which none can have lost", m, entry, group)
	}
	m.w.releaseHolds()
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
			r := record{keys: storage.OneKey(key)}
			if task, ok := taskstore.TaskAround(key); ok {
				if at, ok := taskstore.ChunkOffset(task, key); ok {
					r.task, r.from, r.to = task, at, at+uint64(len(value))
				}
			}
			records = append(records, r)
			return true
		})
		return nil
	}) // A disk that fails has fewer records to choose from.
	return records
}

// loseKeys, spoilRecord and spoilEntry are for a machine on which a process runs.
func (m *machine) loseKeys(group uint32, hole storage.KeyRange) {
	m.w.tracef(m, "has a hole in group %d: %v", group, hole)
	m.w.count("disk: a run of records lost")
	_ = m.process.store.State.Group(group).MarkHole(hole) // On a disk that fails, there may be none.
	m.noteDamage()
}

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
