package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/mend"
	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A replica whose state has holes stays in Raft, so its group keeps its majority. But its machine
// is neither loaded nor given entries, and its mark stays where it is. It fills the holes from
// peers whose marks are at least as high, and is then opened again, to fold its log from that mark.
//
// The replica with the lowest mark can take from every peer. Once whole it moves on, and the others
// can take from it. So a group mends itself even if all its replicas are damaged.

const (
	// Both waits double with each pass that leaves something unmended, up to 16 times.
	salvageTimeout = 500 * time.Millisecond
	mendAgainAfter = 100 * time.Millisecond
	// Peers may need a checkpoint or two before they are recent enough. After this many passes the
	// status says that there is no good copy.
	quietPasses = 6
	// Reading the log holds the loop up, so it is a late resort, and reads only so much.
	passesBeforeLog = 4
	maxLogBytesRead = 16 << 20
	// A lost file of values leaves a hole for each, so one request asks for many.
	maxRangesAtOnce = 512
)

// mending works through ranges of keys in passes, and through a pass one assembly at a time.
type mending struct {
	recentIndex uint64                // as in mend.Assembly
	ends        map[ledger.Key]uint64 // see endsAtMark
	// renewal is set if all of the state is being replaced, because an entry cannot be folded. It is
	// the lowest mark of the stores that were drawn on, and becomes this replica's.
	renewal *storage.Mark

	todo, unmended []storage.KeyRange // of this pass
	silent         []uint64           // peers that have not answered in this pass
	failedPasses   int
	resumeAt       time.Duration

	assembly *mend.Assembly     // used only on the lane
	taken    []storage.KeyRange // what it began with
	sources  []uint64           // the stores that it has yet to read, this replica's own first
	lacking  []storage.KeyRange

	request *wire.SalvageRequest // the one that is out, to sources[0]
	askedAt time.Duration
}

func (m *mending) backOff(d time.Duration) time.Duration { return d << min(m.failedPasses, 4) }

// drewOn keeps renewal at the lowest mark among the stores that are recent enough.
func (m *mending) drewOn(page *wire.Salvage) {
	if m.renewal == nil || page.Index < m.recentIndex {
		return
	}
	if m.renewal.Index == 0 || page.Index < m.renewal.Index {
		m.renewal = &storage.Mark{Point: storage.Point{Index: page.Index, Term: page.Term}, Config: slices.Clone(page.Config)}
	}
}

// Damaged reports whether the replica must be mended before its machine can run.
func (r *Replica) Damaged() bool { return r.mending != nil || r.refetch.blocked }

func (r *Replica) startMending() {
	holes := r.state.Holes()
	if len(holes) > 0 {
		r.logger.Warn("the state has holes; mending them from the other replicas", "holes", len(holes))
		r.mending = &mending{recentIndex: r.saved, todo: mend.Widen(holes)}
	}
}

// startRenewal gets past an entry that cannot be folded, and that the peers' states show. It
// overwrites a task only with a whole and recent copy, so nothing is lost if it never ends.
func (r *Replica) startRenewal(index uint64) {
	r.logger.Warn("renewing the state from the other replicas", "index", index)
	r.stale = true
	r.mending = &mending{recentIndex: index, renewal: &storage.Mark{}, todo: []storage.KeyRange{{}}}
}

func (r *Replica) tickMending(now time.Duration) {
	switch m := r.mending; {
	case m == nil:
	case m.assembly == nil && now >= m.resumeAt:
		r.beginAssembly(m)
	case m.request != nil && now-m.askedAt > m.backOff(salvageTimeout):
		m.request, m.silent = nil, append(m.silent, m.sources[0])
		r.nextSource(m)
	}
}

// mendOnLane does nothing once m has been overtaken. Work that followed a snapshot's installation
// would put old records into the new state.
func (r *Replica) mendOnLane(m *mending, work func() error, done func()) {
	current := func() bool { return r.mending == m && !r.receiver.Installing() && !r.closed }
	if !current() {
		return
	}
	r.host.Work(work, func() {
		if current() {
			done()
		}
	})
}

func (r *Replica) beginAssembly(m *mending) {
	count := min(len(m.todo), maxRangesAtOnce)
	m.taken, m.todo = m.todo[:count], m.todo[count:]
	m.assembly = mend.NewAssembly(m.taken, m.recentIndex, m.ends)
	m.sources = slices.Concat([]uint64{r.self}, members.Without(r.peers(), m.silent))
	r.askSource(m, m.taken)
}

// peers lists the other members that may hold a replica.
func (r *Replica) peers() []uint64 {
	return members.Without(members.Union(r.placement().Holders(), r.standing.Voters()), []uint64{r.self})
}

func (r *Replica) askSource(m *mending, keys []storage.KeyRange) {
	request := &wire.SalvageRequest{Id: r.host.Rand().Uint64(), Keys: mend.ToWire(keys)}
	if source := m.sources[0]; source != r.self {
		m.request, m.askedAt = request, r.host.Now()
		r.send(source, &wire.GroupMessage{Kind: &wire.GroupMessage_SalvageRequest{SalvageRequest: request}})
		return
	}
	var page *wire.Salvage
	r.mendOnLane(m, func() (err error) {
		page, err = mend.Read(r.state, request, r.tuning.PageBytes)
		return err
	}, func() { r.addPage(m, request, page) })
}

// answerSalvage needs no standing: even an old disk's state holds only what was committed.
func (r *Replica) answerSalvage(to uint64, request *wire.SalvageRequest) {
	var page *wire.Salvage
	r.host.Work(func() (err error) {
		page, err = mend.Read(r.state, request, r.tuning.PageBytes)
		return err
	}, func() {
		r.send(to, &wire.GroupMessage{Kind: &wire.GroupMessage_Salvage{Salvage: page}})
	})
}

func (r *Replica) receiveSalvage(page *wire.Salvage) {
	m := r.mending
	if m == nil || m.request == nil || page.Id != m.request.Id {
		return
	}
	request := m.request
	m.request = nil
	if r.contradictsApplied(storage.Point{Index: page.Index, Term: page.Term}) {
		r.nextSource(m)
		return
	}
	r.addPage(m, request, page)
}

// contradictsApplied reports whether a peer's mark belongs to another history than this replica's.
// That happens when an operator has given up writes, and their holder returns.
func (r *Replica) contradictsApplied(mark storage.Point) bool {
	if mark.Index > r.applied.Index {
		return mark.Term < r.applied.Term
	}
	term, err := r.log.Term(mark.Index)
	return err == nil && term != mark.Term
}

func (r *Replica) addPage(m *mending, request *wire.SalvageRequest, page *wire.Salvage) {
	config := members.Decode(page.Config)
	if !r.meetLevel(config.Level) {
		return
	}
	r.aheadUntil = max(r.aheadUntil, page.Index, config.AheadUntil)
	m.drewOn(page)
	var next, lacking []storage.KeyRange
	assembly := m.assembly
	r.mendOnLane(m, func() error {
		next = assembly.Add(request, page)
		if len(next) == 0 {
			lacking = assembly.Lacking()
		}
		return nil
	}, func() {
		if len(next) > 0 {
			r.askSource(m, next)
			return
		}
		m.lacking = lacking
		r.nextSource(m)
	})
}

func (r *Replica) nextSource(m *mending) {
	m.sources = m.sources[1:]
	if len(m.sources) > 0 && len(m.lacking) > 0 {
		r.askSource(m, m.lacking)
		return
	}
	assembly, mark := m.assembly, r.markAhead(r.state.Mark())
	r.mendOnLane(m, func() error {
		batch := r.state.NewBatch()
		err := assembly.Write(batch, r.tasks)
		if err != nil || batch.Size() == 0 {
			return err
		}
		return r.state.Write(batch, mark)
	}, func() { r.endAssembly(m) })
}

func (r *Replica) endAssembly(m *mending) {
	m.todo = slices.Concat(storage.Subtract(m.taken, m.assembly.Keys()), m.todo)
	m.unmended = append(m.unmended, m.lacking...)
	m.assembly, m.taken = nil, nil
	switch {
	case len(m.todo) > 0:
		r.beginAssembly(m)
	case len(m.unmended) > 0:
		m.resumeAt = r.host.Now() + m.backOff(mendAgainAfter)
		m.todo, m.unmended, m.silent = storage.Subtract(m.unmended, nil), nil, nil
		m.failedPasses++
		if m.renewal == nil && m.failedPasses >= passesBeforeLog {
			m.ends = r.endsAtMark()
		}
	case m.renewal != nil:
		m.resumeAt = math.MaxInt64
		mark := r.markAhead(*m.renewal)
		writeMark := func() error { return r.state.Write(r.state.NewBatch(), mark) }
		r.mendOnLane(m, writeMark, func() { r.reopen("renewed the state") })
	default:
		r.reopen("mended the state")
	}
}

// endsAtMark returns where the histories of some tasks ended at the mark: the next entry to name a
// task says so. That is needed if every replica has lost the last piece of a history, though each
// another one, because their marks differ.
func (r *Replica) endsAtMark() map[ledger.Key]uint64 {
	ends, first := map[ledger.Key]uint64{}, r.saved+1
	end := r.readableBefore(first, r.log.Last().Index+1)
	entries, _ := r.log.Entries(first, end, maxLogBytesRead) // An error means that there are none.
	for _, e := range entries {
		if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		var entry facts.Entry
		if entry.Decode(e.Data) != nil {
			break // It may have changed any task.
		}
		for _, c := range entry.Changes {
			task := ledger.Key{Namespace: c.Namespace, Name: c.Task}
			if _, named := ends[task]; !named {
				ends[task] = c.Offset
			}
		}
	}
	return ends
}

// reopen replaces the replica with one that starts from what the disk holds now.
func (r *Replica) reopen(news string) {
	r.logger.Info(news)
	r.Close()
	r.host.LeaderChanged(r)
	r.host.Reopen(r)
}

// markAhead adds to a mark what the records from peers require.
func (r *Replica) markAhead(mark storage.Mark) storage.Mark {
	return r.markAt(mark.Point, members.Decode(mark.Config))
}

// describeDamage says what a damaged replica waits for.
func (r *Replica) describeDamage() string {
	m, sought := r.mending, r.refetch.sought
	switch {
	case m == nil && len(sought.unsure) > 0:
		return fmt.Sprintf("a good copy of entry %d of its log; a peer that has lost data too cannot say that it was never committed", sought.Index)
	case m == nil:
		return fmt.Sprintf("a good copy of entry %d of its log, or word from every voter that it was never committed", sought.Index)
	case m.renewal != nil:
		return "its peers' states, in place of entries that its log has lost"
	case m.failedPasses < quietPasses:
		return "its damaged records to be fetched from its peers"
	}
	left := len(m.todo) + len(m.taken) + len(m.unmended)
	return fmt.Sprintf("a good copy of its damaged records, which no running replica has; ranges of keys left: %d", left)
}
