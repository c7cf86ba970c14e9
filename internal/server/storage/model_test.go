package storage_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

const modelGroups = 3

// groupModel is what a GroupLog must say.
type groupModel struct {
	*raft.MemoryStorage
	hard     [3]uint64
	standing string
	durable  uint64 // Entries up to here may be compacted, and are never overwritten.
}

type logModel map[uint32]*groupModel

func (g *groupModel) bounds() (first, last uint64) {
	first, _ = g.FirstIndex()
	last, _ = g.LastIndex()
	return first, last
}

func resumeAt(p storage.Point) *raft.MemoryStorage {
	m := raft.NewMemoryStorage()
	_ = m.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &p.Index, Term: &p.Term}})
	return m
}

func (m logModel) clone() logModel {
	c := logModel{}
	for id, g := range m {
		first, last := g.bounds()
		term, _ := g.Term(first - 1)
		entries, _ := g.Entries(first, last+1, math.MaxUint64)
		c[id] = &groupModel{resumeAt(storage.Point{Index: first - 1, Term: term}), g.hard, g.standing, g.durable}
		_ = c[id].Append(entries)
	}
	return c
}

func (m logModel) differs(l *storage.Log, rng *rand.Rand) error {
	if got, want := l.Groups(), slices.Sorted(maps.Keys(m)); !slices.Equal(got, want) {
		return fmt.Errorf("groups %v, want %v", got, want)
	}
	for _, id := range l.Groups() {
		if err := m[id].differs(l.Group(id), rng); err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
	}
	return nil
}

func (g *groupModel) differs(real *storage.GroupLog, rng *rand.Rand) error {
	first, last := g.bounds()
	gotFirst, _ := real.FirstIndex()
	gotLast, _ := real.LastIndex()
	lastTerm, _ := g.Term(last)
	if gotFirst != first || gotLast != last || real.Last() != (storage.Point{Index: last, Term: lastTerm}) {
		return fmt.Errorf("entries %d to %v, want %d to %d", gotFirst, real.Last(), first, last)
	}
	if term, vote, commit := real.HardState(); [3]uint64{term, vote, commit} != g.hard || string(real.Standing()) != g.standing {
		return fmt.Errorf("hard state %d %d %d %q, want %v %q", term, vote, commit, real.Standing(), g.hard, g.standing)
	}
	for i := max(first, 2) - 2; i <= last+1; i++ {
		got, gotErr := real.Term(i)
		if want, err := g.Term(i); got != want || !errors.Is(gotErr, err) {
			return fmt.Errorf("term of %d is %d (%w), want %d (%w)", i, got, gotErr, want, err)
		}
	}
	if real.Missing() != nil {
		return nil // The driver supplies them, and compares again.
	}
	lo := first - 1 + rng.Uint64N(last-first+3)
	for _, q := range [][3]uint64{{first, last + 1, math.MaxUint64}, {lo, lo + rng.Uint64N(last+2-lo), rng.Uint64N(200)}} {
		got, gotErr := real.Entries(q[0], q[1], q[2])
		want, err := g.Entries(q[0], q[1], q[2])
		if !errors.Is(gotErr, err) || !slices.EqualFunc(got, want, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
			return fmt.Errorf("Entries%v = %v (%w), want %v (%w)", q, got, gotErr, want, err)
		}
	}
	return nil
}

// driver does the same random things to a log and to its model.
type driver struct {
	t    *testing.T
	rng  *rand.Rand
	open func() (*storage.Disk, error)
	log  *storage.Log
	out  *storage.Write

	now, sealed, acked logModel
	armed              bool // A Write has succeeded since the witness was lost.
	compactions        int

	// With uniquePositions, no two entries ever have the same index and term, as in Raft. Repair
	// relies on that. term is then the last one that was given out.
	uniquePositions bool
	term            uint64
	termAtStart     uint64
	supplied        int

	// With hasStuckGroup, the state of group 0 never takes an entry, and segments expire at random.
	hasStuckGroup bool
}

// termAfter returns the term of a new entry that follows one of the given term.
func (d *driver) termAfter(term uint64, overwrites bool) uint64 {
	step := d.rng.Uint64N(5) / 4
	if !d.uniquePositions {
		return term + step
	}
	if step == 0 && !overwrites && term > d.termAtStart {
		return term
	}
	d.term++
	return d.term
}

// supply puts back what the log is missing, as peers would.
func (d *driver) supply() {
	for _, id := range d.log.Groups() {
		for _, p := range d.log.Group(id).Missing() {
			if !d.uniquePositions && !d.log.Group(id).MayBeTorn(p) {
				d.t.Fatalf("entry %v of group %d is missing after a mere crash", p, id)
			}
			entries, err := d.acked[id].Entries(p.Index, p.Index+1, math.MaxUint64)
			must(d.t, err)
			d.log.Group(id).Supply(entries[0])
			d.supplied++
		}
		same(d.t, d.log.Group(id).Missing(), []storage.Point(nil))
	}
}

// start opens the disk, which must hold all that was acknowledged and all or none of the Write
// that was out. Only entries of that Write may lack their data, after a reboot. It returns only an injected error.
func (d *driver) start() (*storage.Disk, error) {
	disk, err := d.open()
	if errors.Is(err, memdisk.ErrInjected) {
		return nil, err
	}
	must(d.t, err)
	d.log, d.out, d.termAtStart = disk.Log, nil, d.term
	if err := d.acked.differs(d.log, d.rng); err != nil {
		if d.sealed == nil || d.sealed.differs(d.log, d.rng) != nil {
			d.t.Fatalf("after a restart: %v", err)
		}
		d.acked = d.sealed
	}
	d.supply()
	must(d.t, d.acked.differs(d.log, d.rng))
	d.now, d.sealed = d.acked.clone(), nil
	if damage := d.log.Damage(); len(damage) > 0 && !d.uniquePositions {
		d.t.Fatalf("a crash was taken for damage: %v", damage)
	}
	if d.armed && !d.log.Witnessed() {
		d.t.Fatal("the log lost nothing, but is not witnessed")
	}
	// A state far ahead lets the log start anywhere.
	for id := range uint32(modelGroups) {
		if err := put(disk.State.Group(id), math.MaxUint32); err != nil {
			return disk, err
		}
	}
	return disk, disk.State.Flush()
}

func (d *driver) run(steps int, check bool) error {
	for range steps {
		if err := d.step(); err != nil {
			return err
		}
		if check {
			must(d.t, d.now.differs(d.log, d.rng))
		}
	}
	return nil
}

func (d *driver) step() error {
	switch id, roll := d.rng.Uint32N(modelGroups), d.rng.IntN(100); {
	case roll < 35 && d.out == nil:
		d.out, d.sealed = d.log.Seal(), d.now.clone()
	case roll < 35:
		if err := d.out.Run(); err != nil {
			return err
		}
		d.log.Done(d.out)
		d.out, d.acked, d.sealed, d.armed = nil, d.sealed, nil, true
	case roll < 43:
		d.compact()
	case roll < 44:
		d.log.Drop(id)
		delete(d.now, id)
	case d.now[id] == nil:
		d.now[id] = &groupModel{MemoryStorage: raft.NewMemoryStorage(), standing: "new"}
		d.log.Group(id).SetStanding([]byte("new"))
	default:
		d.change(d.log.Group(id), d.now[id])
	}
	return nil
}

func (d *driver) change(real *storage.GroupLog, g *groupModel) {
	rng := d.rng
	_, last := g.bounds()
	switch roll := rng.IntN(100); {
	case roll < 55:
		from := last + 1
		if rng.IntN(5) == 0 {
			from -= rng.Uint64N(last - g.durable + 1)
		}
		term, _ := g.Term(from - 1)
		var entries []*raftpb.Entry
		for i := range 1 + rng.Uint64N(3) {
			term = d.termAfter(term, i == 0 && from <= last)
			e := entry(from+i, term, nil)
			if size := rng.IntN(60); size > 5 {
				e.Data = randomBytes(rng, size)
			} else if size > 3 {
				e.Type = raftpb.EntryConfChangeV2.Enum()
			}
			entries = append(entries, e)
		}
		real.Append(entries)
		must(d.t, g.Append(entries))
	case roll < 65:
		g.hard[rng.IntN(3)]++
		real.SetHardState(g.hard[0], g.hard[1], g.hard[2])
	case roll < 68:
		g.standing = string(randomBytes(rng, rng.IntN(8)))
		real.SetStanding([]byte(g.standing))
	case roll < 70:
		to := storage.Point{Index: g.durable + 1 + rng.Uint64N(20), Term: 1 + rng.Uint64N(9)}
		if d.uniquePositions {
			to.Term = d.termAfter(0, true)
		}
		real.Reset(to)
		g.MemoryStorage, g.durable = resumeAt(to), to.Index
	case roll < 80:
		real.Release(rng.Uint64N(2*last + 1))
	case d.hasStuckGroup && g == d.now[0]:
	default:
		g.durable = last - rng.Uint64N(last-g.durable+1)/2
	}
}

func (d *driver) compact() {
	if d.hasStuckGroup {
		d.log.Group(0).SetNeed(storage.UntilMended)
		if d.rng.IntN(4) == 0 {
			d.log.Expire(d.log.EndSegment())
		}
	}
	d.log.Compact(func(id uint32) uint64 { return d.now[id].durable })
	for id, g := range d.now {
		first, _ := d.log.Group(id).FirstIndex()
		if first-1 > g.durable {
			d.t.Fatalf("group %d was compacted to %d, past its durable index %d", id, first-1, g.durable)
		}
		if g.Compact(first-1) == nil {
			d.compactions++
		}
	}
}

func memDriver(t *testing.T, seed int) (*driver, *memdisk.Disk) {
	m := memdisk.New(uint64(seed))
	return &driver{t: t, rng: newRand(seed), open: func() (*storage.Disk, error) { return m.Open(tiny) }}, m
}

// end stops the process in one of three ways.
func (d *driver) end(m *memdisk.Disk, how int) {
	[]func(*rand.Rand){m.Kill, m.Crash, m.Reboot}[how](d.rng)
	d.armed = d.armed && how != 2
}

func TestLogAgreesWithMemoryStorageAcrossCrashes(t *testing.T) {
	t.Parallel()
	compactions := 0
	for seed := range 40 {
		d, m := memDriver(t, seed)
		for range 12 {
			m.Fail(d.rng.IntN(80))
			if _, err := d.start(); err == nil {
				_ = d.run(100, true)
			}
			d.end(m, d.rng.IntN(3))
		}
		compactions += d.compactions
	}
	if compactions < 100 {
		t.Errorf("only %d compactions ran", compactions)
	}
}

func TestCarriedEntriesOutlastCrashes(t *testing.T) {
	t.Parallel()
	for seed := range 150 {
		d, m := memDriver(t, seed)
		d.uniquePositions, d.hasStuckGroup = true, true
		for range 12 {
			m.Fail(d.rng.IntN(80))
			if _, err := d.start(); err == nil {
				_ = d.run(100, true)
			}
			d.end(m, d.rng.IntN(2))
		}
		if d.supplied > 0 {
			t.Fatalf("seed %d: %d entries were missing after mere crashes", seed, d.supplied)
		}
	}
}

// quiesce writes all that is staged, and then what a quiet node adds.
func (d *driver) quiesce() {
	if d.out != nil {
		must(d.t, d.out.Run())
		d.log.Done(d.out)
	}
	must(d.t, syncLog(d.log))
	reinforce(d.t, d.log)
	d.out, d.acked, d.sealed, d.armed = nil, d.now.clone(), nil, true
}

// Damage adds up here: a damaged segment stays until it is compacted, and supplied copies rot too.
func TestLogAgreesWithMemoryStorageAcrossDamageAndRepair(t *testing.T) {
	t.Parallel()
	damageAndRepair(t, false)
}

func TestCarriedEntriesOutlastDamageAndRepair(t *testing.T) {
	t.Parallel()
	damageAndRepair(t, true)
}

func damageAndRepair(t *testing.T, hasStuckGroup bool) {
	supplied := 0
	for seed := range 150 {
		d, m := memDriver(t, seed)
		d.uniquePositions, d.hasStuckGroup = true, hasStuckGroup
		for range 12 {
			_, err := d.start()
			must(t, errors.Join(err, d.run(40, true)))
			d.quiesce()
			d.end(m, d.rng.IntN(2))
			names := segmentsOf(m)
			older := names[:len(names)-1] // The loss of the log's end has tests of its own.
			if len(older) == 0 {
				continue
			}
			name := older[d.rng.IntN(len(older))]
			file := m.Files()[name]
			switch at := d.rng.IntN(len(file)); d.rng.IntN(3) {
			case 0:
				file[at] ^= 1 << d.rng.IntN(8)
			case 1:
				clear(file[at:min(at+d.rng.IntN(300), len(file))])
			case 2:
				m.SetFile(name, nil)
			}
		}
		supplied += d.supplied
	}
	if supplied < 500 {
		t.Errorf("only %d entries were supplied", supplied)
	}
}

func TestLogSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for how := range 3 {
		for step := 0; ; step++ {
			d, m := memDriver(t, how)
			m.Fail(step)
			_, err := d.start()
			if err == nil {
				if err = d.run(600, false); err == nil {
					if d.compactions == 0 {
						t.Fatal("no segment was dropped")
					}
					break
				}
			}
			wantError(t, err, memdisk.ErrInjected)
			d.rng = newRand(step)
			d.end(m, how)
			// A second crash, during or soon after recovery, exposes what the first left unsynced.
			for _, failAfter := range []int{step % 5, 9 + step%20, math.MaxInt32} {
				m.Fail(failAfter)
				if _, err := d.start(); err == nil {
					_ = d.run(40, false)
				}
				d.end(m, d.rng.IntN(2))
			}
		}
	}
}

func TestLogAgreesWithMemoryStorageOnRealFiles(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d := &driver{t: t, rng: newRand(1), open: func() (*storage.Disk, error) { return tiny.Open(dir, dir) }}
	for range 4 {
		disk, err := d.start()
		must(t, err)
		must(t, d.run(300, true))
		must(t, disk.Close())
		d.armed = false // Not every system has a witness.
	}
	if d.compactions == 0 {
		t.Error("no segment was dropped")
	}
}
