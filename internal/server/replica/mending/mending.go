// Package mending fills the holes in a replica's state from its own store, its peers' stores and its log.
// Package mend puts the pieces together. This one decides whom to ask, for what, and when.
//
// A replica whose state has holes stays in Raft, so its group keeps its majority. But its machine
// is neither loaded nor given entries, and its mark stays where it is. It fills the holes from
// peers whose marks are at least as high, and is then opened again, to fold its log from that mark.
//
// The replica with the lowest mark can take from every peer. Once whole it moves on, and the others
// can take from it. So a group mends itself even if all its replicas are damaged.
package mending

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/bulk"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/mend"
	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	// Both waits double with each pass that leaves something unmended, up to 16 times. The first counts only silence.
	salvageTimeout = 500 * time.Millisecond
	mendAgainAfter = 100 * time.Millisecond
	// Peers may need a checkpoint or two before they are recent enough. After this many passes the
	// status says that there is no good copy.
	quietPasses = 6
	// Reading the log holds the loop up, so it is a late resort.
	passesBeforeLog = 4
	// A lost file of values leaves a hole for each, so one request asks for many.
	maxRangesAtOnce = 512
	// A task is put together in memory, which takes several times its size. One of more than this many pages is read twice
	// instead, so the replica would rather have a snapshot. It goes on only once none has been on its way for snapshotWait.
	largeTaskPages, snapshotWait = 32, 5 * time.Second
	// So it would with more holes than this. A snapshot copies whole files, many times faster than their tasks can be mended.
	manyHoles = 20_000
)

// Replica is the mending's owner.
type Replica interface {
	Now() time.Duration
	Rand() *rand.Rand
	// Peers lists the other members that may hold a replica.
	Peers() []uint64
	// MayPull reports whether it is this replica's turn among the node's. It keeps its place by asking in every tick.
	MayPull() bool
	// Gone reports that a peer answers no ping.
	Gone(peer uint64) bool
	// Transferring reports that a long transfer to or from a peer is getting on.
	Transferring(peer uint64) bool
	AskForRecords(peer uint64, request *wire.SalvageRequest)
	// Work runs work on the state lane, and then done on the loop. It runs neither once m has been overtaken.
	Work(m *Mending, work func() error, done func())
	// Contradicts reports whether a peer's mark belongs to another history than this replica's.
	Contradicts(mark storage.Point) bool
	// MeetLevel stops the replica, and returns false, at a level that this release cannot read.
	MeetLevel(level uint32) bool
	// NoteShown notes that mended records may show the entries up to an index.
	NoteShown(index uint64)
	// MarkAhead adds to a mark what has been noted.
	MarkAhead(storage.Mark) storage.Mark
	// EntriesAfterMark also returns the index up to which they are committed.
	EntriesAfterMark() (entries []*pb.Entry, committed uint64)
	// Pulling reports whether a snapshot is being received.
	Pulling() bool
	// Reopen ends the mending.
	Reopen(news string)
}

// Config says what to mend.
type Config struct {
	Self      uint64
	Replica   Replica
	State     *storage.GroupState
	Tasks     ledger.Env // for laying out the tasks; it needs no store
	PageBytes int
}

// Mending works through ranges of keys in passes, and through a pass one assembly at a time.
type Mending struct {
	config  Config
	replica Replica

	recentIndex uint64 // as in mend.Assembly
	logged      loggedHistories
	// renewal is set if all of the state is being replaced, because an entry cannot be folded. It is
	// the lowest mark of the stores that were drawn on, and becomes this replica's.
	renewal *storage.Mark

	todo, unmended []storage.KeyRange // of this pass
	rest           []storage.KeyRange // what the last assembly had no room for
	silent         []uint64           // peers that have not answered in this pass
	silentBefore   []uint64           // the same, of the last pass
	progressed     bool               // this pass has mended something
	failedPasses   int
	resumeAt       time.Duration

	assembly *mend.Assembly     // used only on the lane
	taken    []storage.KeyRange // what it began with
	sources  []uint64           // the stores that it has yet to read, this replica's own first
	lacking  []storage.KeyRange
	gathered int               // bytes of the pages that it has been given
	large    []*mend.LargeTask // what it has left to be written a page at a time

	paused      []storage.KeyRange // what to ask sources[0] for, if no snapshot comes
	pausedUntil time.Duration      // 0 if it has never paused
	unstarted   bool               // there are manyHoles, and a snapshot may yet come

	request *wire.SalvageRequest // the one that is out, to sources[0]
	wait    bulk.Wait
}

// OfHoles fills holes in a state whose mark is at an index.
func OfHoles(c Config, mark uint64, holes []storage.KeyRange) *Mending {
	m := &Mending{config: c, replica: c.Replica, recentIndex: mark, todo: mend.Widen(holes)}
	if m.unstarted = len(m.todo) > manyHoles; m.unstarted {
		m.pausedUntil = m.replica.Now() + snapshotWait
	}
	return m
}

// Renewal gets past an entry that cannot be folded, and that the peers' states show. It
// overwrites a task only with a whole and recent copy, so nothing is lost if it never ends.
func Renewal(c Config, index uint64) *Mending {
	return &Mending{config: c, replica: c.Replica, recentIndex: index, renewal: &storage.Mark{}, todo: []storage.KeyRange{{}}}
}

// Renews reports whether this is a Renewal.
func (m *Mending) Renews() bool { return m.renewal != nil }

// Tick begins a pass, or gives up on a peer, if that is due.
//
// A node's replicas take turns at their passes. That bounds the pages on its links, and the pieces in its memory.
func (m *Mending) Tick() {
	now := m.replica.Now()
	if now < m.resumeAt {
		return
	}
	switch hasTurn := m.replica.MayPull(); {
	case m.WantsSnapshot():
		m.awaitSnapshot(now)
	case m.assembly == nil && hasTurn:
		m.beginAssembly()
	case m.request != nil:
		m.awaitPage(now, m.sources[0])
	}
}

func (m *Mending) awaitPage(now time.Duration, peer uint64) {
	silence := m.wait.Silence(now, m.replica.Transferring(peer))
	if silence > m.backOff(salvageTimeout) || silence > 0 && m.replica.Gone(peer) {
		m.request, m.silent = nil, append(m.silent, peer)
		m.nextSource()
	}
}

// WantsSnapshot reports whether the mending has paused at a large task, or before many. Any state that shows the replica's mark would do.
func (m *Mending) WantsSnapshot() bool { return m.paused != nil || m.unstarted }

// Offered says that a snapshot is to be had, though the node may have no room for it yet.
func (m *Mending) Offered() { m.pausedUntil = m.replica.Now() + snapshotWait }

func (m *Mending) awaitSnapshot(now time.Duration) {
	switch {
	case m.replica.Pulling():
		m.Offered()
	case now >= m.pausedUntil && m.unstarted:
		m.unstarted, m.pausedUntil = false, 0
	case now >= m.pausedUntil:
		keys := m.paused
		m.paused = nil
		m.askSource(keys)
	}
}

// goOn asks a source for more of one task.
func (m *Mending) goOn(keys []storage.KeyRange) {
	if !m.Renews() && m.gathered > m.largeTaskBytes() && m.pausedUntil == 0 {
		m.paused, m.pausedUntil = keys, m.replica.Now()+snapshotWait
		return
	}
	m.askSource(keys)
}

func (m *Mending) largeTaskBytes() int { return largeTaskPages * m.config.PageBytes }

func (m *Mending) backOff(d time.Duration) time.Duration { return d << min(m.failedPasses, 4) }

func (m *Mending) beginAssembly() {
	count := min(len(m.todo), maxRangesAtOnce-len(m.rest))
	m.taken, m.rest, m.todo = slices.Concat(m.rest, m.todo[:count]), nil, m.todo[count:]
	m.assembly = mend.NewAssembly(m.taken, m.recentIndex, m.logged.ends, m.largeTaskBytes())
	m.assembly.Add(mend.OwnLog, nil, &wire.Salvage{Index: m.recentIndex, Pieces: m.logged.pieces})
	m.sources = slices.Concat([]uint64{m.config.Self}, members.Without(m.replica.Peers(), m.silent))
	m.askSource(m.taken)
}

func (m *Mending) askSource(keys []storage.KeyRange) {
	request := &wire.SalvageRequest{Id: m.replica.Rand().Uint64(), Keys: mend.ToWire(keys)}
	if source := m.sources[0]; source != m.config.Self {
		m.request, m.wait = request, bulk.WaitFrom(m.replica.Now())
		m.replica.AskForRecords(source, request)
		return
	}
	var page *wire.Salvage
	m.replica.Work(m, func() (err error) {
		page, err = mend.Read(m.config.State, request, m.config.PageBytes)
		return err
	}, func() { m.addPage(request, page) })
}

// Receive takes a peer's answer.
func (m *Mending) Receive(page *wire.Salvage) {
	if m.request == nil || page.Id != m.request.Id {
		return
	}
	request := m.request
	m.request = nil
	if m.replica.Contradicts(storage.Point{Index: page.Index, Term: page.Term}) {
		m.nextSource()
		return
	}
	m.addPage(request, page)
}

func (m *Mending) addPage(request *wire.SalvageRequest, page *wire.Salvage) {
	config := members.Decode(page.Config)
	if !m.replica.MeetLevel(config.Level) {
		return
	}
	if len(m.large) > 0 {
		m.writeLarge(page)
		return
	}
	m.replica.NoteShown(max(page.Index, config.AheadUntil))
	m.drewOn(page)
	m.gathered += page.SizeVT()
	var next, lacking []storage.KeyRange
	assembly, source := m.assembly, m.sources[0]
	if source == m.config.Self {
		source = mend.OwnStore
	}
	m.replica.Work(m, func() error {
		next = assembly.Add(source, request, page)
		if len(next) == 0 {
			lacking = assembly.Lacking()
		}
		return nil
	}, func() {
		if len(next) > 0 {
			m.goOn(next)
			return
		}
		m.lacking = lacking
		m.nextSource()
	})
}

// drewOn keeps renewal at the lowest mark among the stores that are recent enough.
func (m *Mending) drewOn(page *wire.Salvage) {
	if m.renewal == nil || page.Index < m.recentIndex {
		return
	}
	if m.renewal.Index == 0 || page.Index < m.renewal.Index {
		m.renewal = &storage.Mark{Point: storage.Point{Index: page.Index, Term: page.Term}, Config: slices.Clone(page.Config)}
	}
}

func (m *Mending) nextSource() {
	if len(m.large) > 0 {
		m.giveUpLarge()
		return
	}
	m.sources = m.sources[1:]
	if len(m.sources) > 0 && len(m.lacking) > 0 {
		m.askSource(m.lacking)
		return
	}
	state := m.config.State
	assembly, mark := m.assembly, m.replica.MarkAhead(state.Mark())
	var large []*mend.LargeTask
	m.replica.Work(m, func() (err error) {
		batch := state.NewBatch()
		large, err = assembly.Write(batch, m.config.Tasks)
		if err != nil || batch.Size() == 0 {
			return err
		}
		return state.Write(batch, mark)
	}, func() {
		m.large = large
		m.readLarge()
	})
}

func (m *Mending) endAssembly() {
	m.rest = storage.Subtract(m.taken, m.assembly.Keys())
	m.unmended = append(m.unmended, m.lacking...)
	m.progressed = m.progressed || len(storage.Subtract(m.assembly.Keys(), m.lacking)) > 0
	m.assembly, m.taken, m.gathered = nil, nil, 0
	switch {
	case len(m.rest)+len(m.todo) > 0:
		m.beginAssembly()
	case len(m.unmended) > 0:
		m.planNextPass()
	case m.renewal != nil:
		m.resumeAt = math.MaxInt64
		state, mark := m.config.State, m.replica.MarkAhead(*m.renewal)
		writeMark := func() error { return state.Write(state.NewBatch(), mark) }
		m.replica.Work(m, writeMark, func() { m.replica.Reopen("renewed the state") })
	default:
		m.replica.Reopen("mended the state")
	}
}

func (m *Mending) planNextPass() {
	m.resumeAt = m.replica.Now() + m.backOff(mendAgainAfter)
	m.silentBefore, m.progressed = m.silent, false
	m.todo, m.unmended, m.silent = storage.Subtract(m.unmended, nil), nil, nil
	m.failedPasses++
	if m.renewal == nil && m.failedPasses >= passesBeforeLog {
		entries, committed := m.replica.EntriesAfterMark()
		m.logged = readHistories(entries, committed, m.todo)
		m.replica.NoteShown(m.logged.through)
	}
}

// WaitsFor says in words what keeps the replica from being whole.
func (m *Mending) WaitsFor(name func(member uint64) string) string {
	switch {
	case m.renewal != nil:
		return "its peers' states, in place of entries that its log has lost"
	case m.unstarted:
		return "a snapshot, since many of its records are damaged"
	case m.WantsSnapshot():
		return "a snapshot, since one of its damaged tasks is large"
	case m.failedPasses < quietPasses || m.progressed:
		return "its damaged records to be fetched from its peers"
	}
	if running := slices.DeleteFunc(slices.Clone(m.silentBefore), m.replica.Gone); len(running) > 0 {
		return fmt.Sprintf("its damaged records from %s, which runs but has not answered", name(running[0]))
	}
	left := len(m.todo) + len(m.taken) + len(m.unmended)
	return fmt.Sprintf("a good copy of its damaged records, which no running replica has; ranges of keys left: %d", left)
}
