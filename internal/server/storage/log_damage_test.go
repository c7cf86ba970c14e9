package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// small has pages of 256 bytes, which hold a few frames each.
var small = storage.Options{Retention: 4000, SegmentSize: 2040}

const smallPage = 256

type entryID struct {
	Group uint32
	storage.Point
}

// contents is what an entry holds in the logs here, on whichever replica.
func (e entryID) contents() *raftpb.Entry {
	return entry(e.Index, e.Term, fmt.Appendf(nil, "<%d/%d/%d>", e.Group, e.Index, e.Term))
}

func appendEntries(l *storage.Log, group uint32, after, term uint64, count int) {
	var entries []*raftpb.Entry
	for i := range uint64(count) {
		entries = append(entries, entryID{group, storage.Point{Index: after + 1 + i, Term: term}}.contents())
	}
	l.Group(group).Append(entries)
}

// groupView is all that a group's log says, but for its entries' data.
type groupView struct {
	Positions          []storage.Point
	Term, Vote, Commit uint64
	Standing           string
}

func viewOf(l *storage.Log) map[uint32]groupView {
	views := map[uint32]groupView{}
	for _, id := range l.Groups() {
		g := l.Group(id)
		v := groupView{Standing: string(g.Standing())}
		v.Term, v.Vote, v.Commit = g.HardState()
		for i, _ := g.FirstIndex(); i <= g.Last().Index; i++ {
			term, _ := g.Term(i)
			v.Positions = append(v.Positions, storage.Point{Index: i, Term: term})
		}
		views[id] = v
	}
	return views
}

func segmentsOf(m *memdisk.Disk) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Files())), func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

// reinforce does what a node does when its log stays quiet.
func reinforce(t testing.TB, l *storage.Log) {
	l.Reinforce()
	l.Reinforce()
	if !l.Staged() {
		t.Fatal("a quiet log was not reinforced")
	}
	must(t, syncLog(l))
}

// history is a closed disk whose log has recycled files, elections, overwritten entries, a dropped
// group, and frames with entries of several groups.
type history struct {
	disk *memdisk.Disk
	want map[uint32]groupView
}

func newHistory(t *testing.T, quiet bool) history {
	m := memdisk.New(1)
	d, err := m.Open(small)
	must(t, err)
	for id := range uint32(3) {
		must(t, put(d.State.Group(id), 1000))
	}
	for i := range uint64(52) {
		d.Log.Compact(func(uint32) uint64 { return 1000 })
		for id := range uint32(1 + i%2) {
			g := d.Log.Group(id)
			after, term := g.Last().Index, 1+i/7
			if term != g.Last().Term && after > 0 {
				after--
			}
			appendEntries(d.Log, id, after, term, 2+int(i%2))
			g.SetHardState(term, 1+term%3, after)
		}
		switch i {
		case 40:
			appendEntries(d.Log, 2, 0, 1, 1)
			d.Log.Group(2).SetHardState(1, 1, 0)
		case 44:
			d.Log.Drop(2)
		case 47:
			d.Log.Group(1).SetStanding([]byte("vouched"))
		}
		must(t, syncLog(d.Log))
	}
	if quiet {
		reinforce(t, d.Log)
	}
	h := history{m, viewOf(d.Log)}
	must(t, d.Close())
	if names := segmentsOf(m); len(names) < 3 || names[0] == firstSegment {
		t.Fatalf("the history must be compacted and have several segments, but has %v", names)
	}
	return h
}

// spoiledIn lists the entries whose stored bytes differ between the history's disk and m.
func (h history) spoiledIn(m *memdisk.Disk, intact *storage.Log) (spoiled []entryID) {
	before, after := h.disk.Files(), m.Files()
	for _, id := range slices.Sorted(maps.Keys(h.want)) {
		for _, p := range h.want[id].Positions {
			name, offset, size, _ := intact.Group(id).Locate(p.Index)
			if int64(len(after[name])) < offset+size || !bytes.Equal(before[name][offset:][:size], after[name][offset:][:size]) {
				spoiled = append(spoiled, entryID{id, p})
			}
		}
	}
	return spoiled
}

func (h history) open(t *testing.T) *storage.Log {
	d, err := h.disk.Clone().Open(small)
	must(t, err)
	return d.Log
}

// missingFrom lists the missing entries, and requires all others to read right.
func missingFrom(t *testing.T, l *storage.Log) (missing []entryID) {
	t.Helper()
	for _, id := range l.Groups() {
		for _, p := range l.Group(id).Missing() {
			missing = append(missing, entryID{id, p})
		}
	}
	for id, view := range viewOf(l) {
		for _, p := range view.Positions {
			want := entryID{id, p}.contents().GetData()
			if slices.Contains(missing, entryID{id, p}) {
				want = nil
			}
			if got := l.Group(id).Entry(p).GetData(); !bytes.Equal(got, want) {
				t.Fatalf("entry %v of group %d reads %q, want %q", p, id, got, want)
			}
		}
	}
	return missing
}

// sameBeyondState compares two logs, of which got may have brought back a prefix that was compacted.
func sameBeyondState(got, want map[uint32]groupView) bool {
	return maps.EqualFunc(got, want, func(g, w groupView) bool {
		extra := len(g.Positions) - len(w.Positions)
		return extra >= 0 && slices.Equal(g.Positions[extra:], w.Positions) &&
			g.Term == w.Term && g.Vote == w.Vote && g.Commit == w.Commit && g.Standing == w.Standing
	})
}

// requireRepair requires a damaged copy of the history to have lost the data of the spoiled entries
// at most, and to be whole again once those are supplied. It returns how many were missing.
func (h history) requireRepair(t *testing.T, m *memdisk.Disk, spoiled []entryID, witnessed bool, what string) int {
	t.Helper()
	d, err := m.Open(small)
	must(t, err)
	if got := viewOf(d.Log); !sameBeyondState(got, h.want) || d.Log.Witnessed() != witnessed || d.Log.LostRecords() {
		t.Fatalf("%s: witnessed is %v, and the log differs:\n%s", what, d.Log.Witnessed(), cmp.Diff(h.want, got))
	}
	missing := missingFrom(t, d.Log)
	for _, e := range missing {
		if !slices.Contains(spoiled, e) && slices.Contains(h.want[e.Group].Positions, e.Point) {
			t.Fatalf("%s: %v is missing, but only %v were touched", what, e, spoiled)
		}
		d.Log.Group(e.Group).Supply(e.contents())
	}
	if len(missing) > 0 && len(d.Log.Damage()) == 0 {
		t.Fatalf("%s: entries are missing, but no damage is reported", what)
	}
	must(t, syncLog(d.Log))
	must(t, d.Close())

	d, err = m.Open(small)
	must(t, err)
	if !sameBeyondState(viewOf(d.Log), h.want) || !d.Log.Witnessed() || len(d.Log.Damage()) > 0 || len(missingFrom(t, d.Log)) > 0 {
		t.Fatalf("%s: after the repair, witnessed is %v, damage %v, missing %v", what, d.Log.Witnessed(), d.Log.Damage(), missingFrom(t, d.Log))
	}
	return len(missing)
}

// requireOldDisk requires a log that may have lost its end to admit it, and to hold nothing false.
func (h history) requireOldDisk(t *testing.T, m *memdisk.Disk, what string) {
	t.Helper()
	d, err := m.Open(small)
	must(t, err)
	if d.Log.Witnessed() {
		t.Fatalf("%s: the log is witnessed", what)
	}
	for _, e := range missingFrom(t, d.Log) {
		d.Log.Group(e.Group).Supply(e.contents())
	}
	views := viewOf(d.Log)
	for id, v := range views {
		last := d.Log.Group(id).Last()
		if v.Commit > last.Index || v.Term < last.Term {
			t.Fatalf("%s: group %d ends at %v, with term %d and commit %d", what, id, last, v.Term, v.Commit)
		}
		for _, p := range v.Positions {
			want := h.want[id].Positions
			if p.Index <= v.Commit && len(want) > 0 && p.Index >= want[0].Index && !slices.Contains(want, p) {
				t.Fatalf("%s: group %d takes the overwritten entry %v for committed", what, id, p)
			}
		}
	}
	must(t, syncLog(d.Log))
	must(t, d.Close())
	history{want: views}.requireRepair(t, m, nil, true, what+", at the next start")
}

func TestAnyFlippedBitLosesAtMostItsEntry(t *testing.T) {
	t.Parallel()
	h := newHistory(t, false)
	intact := h.open(t)
	for _, name := range segmentsOf(h.disk) {
		for place := range 8 {
			t.Run(fmt.Sprint(name, " bit ", place), func(t *testing.T) {
				t.Parallel()
				lost := 0
				for bit := place; bit < len(h.disk.Files()[name])*8; bit += 8 {
					m := h.disk.Clone()
					m.Files()[name][bit/8] ^= 1 << (bit % 8)
					hasWitness := bit%3 > 0
					if !hasWitness {
						m.Reboot(newRand(1))
					}
					lost += h.requireRepair(t, m, h.spoiledIn(m, intact), hasWitness, fmt.Sprintf("bit %d", bit))
				}
				if lost == 0 {
					t.Error("no entry was lost")
				}
			})
		}
	}
}

func eachZeroedSector(h history, visit func(m *memdisk.Disk, what string)) {
	for _, name := range segmentsOf(h.disk) {
		for _, size := range []int{16, 64, smallPage} {
			for at := 0; at < len(h.disk.Files()[name]); at += size {
				m := h.disk.Clone()
				file := m.Files()[name]
				clear(file[at:min(at+size, len(file))])
				visit(m, fmt.Sprintf("%d zeros at %s:%d", size, name, at))
			}
		}
	}
}

func TestAZeroedSectorOfAQuietLogLosesOnlyItsEntries(t *testing.T) {
	t.Parallel()
	h := newHistory(t, true)
	intact, lost, unwitnessed := h.open(t), 0, 0
	eachZeroedSector(h, func(m *memdisk.Disk, what string) {
		// The sector may take the last frame and its outline. They held nothing new, but nothing shows that.
		witnessed := isWitnessed(t, m)
		if !witnessed {
			unwitnessed++
			d, err := m.Clone().Open(small)
			must(t, err)
			if !sameBeyondState(viewOf(d.Log), h.want) || len(missingFrom(t, d.Log)) > 0 {
				t.Fatalf("%s: the log differs:\n%s", what, cmp.Diff(h.want, viewOf(d.Log)))
			}
			h.requireOldDisk(t, m, what)
			return
		}
		lost += h.requireRepair(t, m, h.spoiledIn(m, intact), true, what)
	})
	if lost == 0 || unwitnessed > 3 {
		t.Errorf("%d entries were lost, and %d logs were not witnessed", lost, unwitnessed)
	}
}

func isWitnessed(t *testing.T, m *memdisk.Disk) bool {
	d, err := m.Clone().Open(small)
	must(t, err)
	return d.Log.Witnessed()
}

// requireRepairOrOldDisk is for damage that may reach the end of the log.
func (h history) requireRepairOrOldDisk(t *testing.T, m *memdisk.Disk, intact *storage.Log, what string) (witnessed bool) {
	t.Helper()
	witnessed = isWitnessed(t, m)
	if witnessed {
		h.requireRepair(t, m, h.spoiledIn(m, intact), true, what)
	} else {
		h.requireOldDisk(t, m, what)
	}
	return witnessed
}

func TestAZeroedSectorOfABusyLogIsNeverForgottenUnawares(t *testing.T) {
	t.Parallel()
	h := newHistory(t, false)
	intact, names := h.open(t), segmentsOf(h.disk)
	outcomes := map[bool]int{}
	eachZeroedSector(h, func(m *memdisk.Disk, what string) {
		witnessed := h.requireRepairOrOldDisk(t, m, intact, what)
		outcomes[witnessed]++
		if !witnessed && !strings.Contains(what, names[len(names)-1]) {
			t.Errorf("%s: not witnessed, although a later segment has a summary", what)
		}
	})
	if outcomes[false] == 0 {
		t.Errorf("no sector took a whole frame of the log's end: %v", outcomes)
	}
}

func TestASegmentThatIsMissingMisplacedOrCutLosesOnlyItsEntries(t *testing.T) {
	t.Parallel()
	h := newHistory(t, false)
	intact, names := h.open(t), segmentsOf(h.disk)
	for i, name := range names {
		replacements := [][]byte{nil, h.disk.Files()[names[(i+1)%len(names)]]}
		for size := range h.disk.Files()[name] {
			replacements = append(replacements, h.disk.Files()[name][:size])
		}
		for n, replacement := range replacements {
			m, what := h.disk.Clone(), fmt.Sprintf("replacement %d of %s", n, name)
			m.SetFile(name, replacement)
			witnessed := h.requireRepairOrOldDisk(t, m, intact, what)
			isNewest := i == len(names)-1
			if !isNewest && !witnessed || isNewest && n < 2 && witnessed {
				t.Fatalf("%s: witnessed is %v", what, witnessed)
			}
		}
	}
}

func TestRandomCorruptionIsNeverAWrongAnswer(t *testing.T) {
	t.Parallel()
	h := newHistory(t, false)
	outcomes := map[bool]int{}
	for seed := range 3000 {
		m, rng := h.disk.Clone(), newRand(seed)
		for range 1 + rng.IntN(4) {
			m.CorruptLog(rng)
		}
		if len(segmentsOf(m)) == 0 {
			continue
		}
		// Several faults can also take both copies of a frame's records, and so any entry.
		var all []entryID
		for id, v := range h.want {
			for _, p := range v.Positions {
				all = append(all, entryID{id, p})
			}
		}
		what, witnessed := fmt.Sprint("seed ", seed), isWitnessed(t, m)
		outcomes[witnessed]++
		if witnessed {
			h.requireRepair(t, m, all, true, what)
		} else {
			h.requireOldDisk(t, m, what)
		}
	}
	if outcomes[true] < 2000 || outcomes[false] == 0 {
		t.Errorf("logs that were witnessed, and not: %v", outcomes)
	}
}

// garble spoils an entry beyond what a checksum can correct.
func garble(m *memdisk.Disk, e entryID) {
	for _, file := range m.Files() {
		if at := bytes.Index(file, e.contents().GetData()); at >= 0 {
			copy(file[at:], "????")
		}
	}
}

func TestThreeLogsDamagedInTheirLastFrameMendEachOther(t *testing.T) {
	t.Run("killed", func(t *testing.T) { mendEachOther(t, false) })
	t.Run("rebooted", func(t *testing.T) { mendEachOther(t, true) })
}

func mendEachOther(t *testing.T, rebooted bool) {
	var logs []*storage.GroupLog
	for node := range uint64(3) {
		m := memdisk.New(node)
		d := openMem(t, m)
		appendEntries(d.Log, 1, 0, 1, 3)
		must(t, syncLog(d.Log))
		m.Kill(newRand(1))
		if rebooted {
			m.Reboot(newRand(1))
		}
		lost := entryID{1, storage.Point{Index: 1 + node, Term: 1}}
		garble(m, lost)
		d = openMem(t, m)
		same(t, d.Log.Witnessed(), !rebooted)
		must(t, errors.Join(syncLog(d.Log), d.Close()))
		d = openMem(t, m)
		same(t, missingFrom(t, d.Log), []entryID{lost})
		same(t, d.Log.Group(1).MayBeTorn(lost.Point), rebooted)
		wantError(t, caught(func() { payloads(d) }), storage.ErrDamaged)
		logs = append(logs, d.Log.Group(1))
	}
	for node, g := range logs {
		g.Supply(logs[(node+1)%3].Entry(g.Missing()[0]))
		entries, err := g.Entries(1, 4, 1000)
		if err != nil || len(entries) != 3 || g.Missing() != nil {
			t.Errorf("node %d has %v, %v", node, entries, err)
		}
	}
}

func TestALastFrameThatIsLostWithItsOutlineIsAdmittedUnlessItWasTorn(t *testing.T) {
	for _, synced := range []bool{false, true} {
		for _, rebooted := range []bool{false, true} {
			m := memdisk.New(1)
			d := openMem(t, m)
			write(t, d, "a")
			d.Log.Group(1).Append([]*raftpb.Entry{entry(2, 1, []byte("<last>"))})
			if !synced {
				m.Fail(1)
			}
			same(t, syncLog(d.Log) == nil, synced)
			m.Kill(newRand(1))
			if rebooted {
				m = m.Clone() // Unsynced bytes stay, so that they can be zeroed.
				m.Reboot(newRand(1))
			}
			file := m.Files()[firstSegment]
			clear(file[bytes.Index(file, []byte("<last>")):])
			d = openMem(t, m)
			same(t, []any{payloads(d), d.Log.LostRecords()}, []any{[]string{"a"}, synced || rebooted})
		}
	}
}

func TestAMissingEntryCanBeGivenUp(t *testing.T) {
	second := storage.Point{Index: 2, Term: 1}
	for name, test := range map[string]struct {
		giveUp func(*storage.GroupLog)
		want   groupView
	}{
		"dropped": {func(g *storage.GroupLog) { g.DropThrough(2) }, groupView{Positions: []storage.Point{{Index: 3, Term: 1}}, Term: 1, Commit: 2}},
		"cut":     {func(g *storage.GroupLog) { g.CutAfter(1) }, groupView{Positions: []storage.Point{{Index: 1, Term: 1}}, Term: 1, Commit: 1}},
		"overwritten": {
			func(g *storage.GroupLog) {
				g.Append([]*raftpb.Entry{entryID{1, storage.Point{Index: 2, Term: 2}}.contents()})
			},
			groupView{Positions: []storage.Point{{Index: 1, Term: 1}, {Index: 2, Term: 2}}, Term: 1, Commit: 2},
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := memdisk.New(1)
			d := openMem(t, m)
			appendEntries(d.Log, 1, 0, 1, 3)
			d.Log.Group(1).SetHardState(1, 0, 2)
			must(t, errors.Join(put(d.State.Group(1), 2), syncLog(d.Log), d.Close()))
			garble(m, entryID{1, second})
			d = openMem(t, m)
			g := d.Log.Group(1)
			g.Supply(entry(2, 7, []byte("of another term")))
			same(t, g.Missing(), []storage.Point{second})

			test.giveUp(g)
			if g.Missing() != nil || g.Has(second) || !d.Log.Staged() {
				t.Errorf("missing %v, staged %v", g.Missing(), d.Log.Staged())
			}
			must(t, errors.Join(syncLog(d.Log), d.Close()))
			d = openMem(t, m)
			same(t, viewOf(d.Log)[1], test.want)
			same(t, missingFrom(t, d.Log), []entryID(nil))
		})
	}
}
