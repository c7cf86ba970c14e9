package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/replica/raftdriver"
	"intentledger/internal/server/replica/standing"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A damaged log still knows the index and term of an entry whose data is lost, and any peer's entry
// with the same two is the same entry.
//
// A lost entry that the state shows matters only to a peer that lags. One beyond the state's mark
// may be a change of members, so the replica takes no part in its group until it has the entry
// again, has a state that shows it, or knows that it was never committed.

const (
	maxEntriesAsked = 512
	// Renewing the whole state is the last resort, so a peer's log gets this long to answer.
	renewAfter = time.Second
	// Nothing waits for lost entries that the state shows.
	askForOldEvery = time.Second
)

// refetch is the search for lost entries.
type refetch struct {
	lost      []storage.Point // ascending
	blocked   bool            // at Open, one lay beyond the mark
	refetchAt time.Duration
	savedBy   map[uint64]uint64 // the mark of each peer that has answered

	sought soughtEntry // the first lost entry beyond the mark
}

func (r *Replica) startRefetch() {
	f := &r.refetch
	f.lost, f.savedBy = r.log.Missing(), map[uint64]uint64{}
	f.blocked = len(r.lostAfter(r.saved)) > 0
	if len(f.lost) > 0 {
		r.logger.Warn("the log has lost entries; asking the other replicas for them", "entries", len(f.lost))
	}
}

// lostAfter returns the lost entries beyond an index.
func (r *Replica) lostAfter(index uint64) []storage.Point {
	lost := r.refetch.lost
	byIndex := func(p storage.Point, index uint64) int { return cmp.Compare(p.Index, index) }
	first, _ := slices.BinarySearchFunc(lost, index+1, byIndex)
	return lost[first:]
}

// readableBefore returns hi, or the index of the first lost entry from lo on if that is lower.
func (r *Replica) readableBefore(lo, hi uint64) uint64 {
	if lost := r.lostAfter(lo - 1); len(lost) > 0 {
		return min(hi, lost[0].Index)
	}
	return hi
}

func (r *Replica) tickRefetch(now time.Duration) {
	if len(r.refetch.lost) > 0 && !r.closed && now >= r.refetch.refetchAt {
		r.askForEntries(r.peers())
	}
}

func (r *Replica) askForEntries(peers []uint64) {
	f, now := &r.refetch, r.host.Now()
	f.lost = r.log.Missing() // the log may have been shortened
	var wanted []storage.Point
	switch {
	case !f.blocked:
		wanted, f.refetchAt = r.lostAfter(r.lowestMark()), now+askForOldEvery
	case len(r.lostAfter(r.saved)) == 0:
		r.reopen("fetched the lost entries")
		return
	default:
		wanted, f.refetchAt = r.lostAfter(r.saved), now+standing.AskEvery
		if wanted[0] != f.sought.Point {
			f.sought = soughtEntry{Point: wanted[0], since: now}
		}
	}
	request := &wire.EntryRequest{Nonce: r.standing.Nonce()}
	for _, p := range wanted[:min(len(wanted), maxEntriesAsked)] {
		request.Entries = append(request.Entries, standing.Position(p))
	}
	for _, id := range peers {
		r.send(id, &wire.GroupMessage{Kind: &wire.GroupMessage_EntryRequest{EntryRequest: request}})
	}
}

func (r *Replica) answerEntries(to uint64, request *wire.EntryRequest) {
	reply := &wire.EntryReply{Report: r.report(request.Nonce), Saved: r.saved, Unsure: r.standing.MayHaveLostEntries()}
	size := 0
	for _, p := range request.Entries {
		if size >= r.tuning.MessageBytes {
			break
		}
		if e := r.log.Entry(standing.Point(p)); e != nil {
			size += len(e.Data)
			entry := &wire.RaftEntry{Term: p.Term, Type: int32(e.GetType()), Data: e.Data}
			reply.Found = append(reply.Found, &wire.FoundEntry{Index: p.Index, Entry: entry})
		}
	}
	if len(request.Entries) > 0 && r.lacks(standing.Point(request.Entries[0])) {
		reply.Absent = request.Entries[0]
	}
	r.afterSync(func() { r.send(to, &wire.GroupMessage{Kind: &wire.GroupMessage_EntryReply{EntryReply: reply}}) })
}

// NoEntries answers an EntryRequest for a node that has no replica of the group, as ReportNothing
// answers an Ask.
func NoEntries(m *wire.GroupMessage) *wire.GroupMessage {
	request := m.GetEntryRequest()
	reply := &wire.EntryReply{Report: &wire.Report{Nonce: request.Nonce, Blank: true}, Unsure: true}
	if len(request.Entries) > 0 {
		reply.Absent = request.Entries[0]
	}
	return &wire.GroupMessage{Group: m.Group, Kind: &wire.GroupMessage_EntryReply{EntryReply: reply}}
}

// lacks reports whether the log does not lead through an entry. A write that a power cut may have
// torn counts as not made, or two replicas that were both making it would wait for each other.
func (r *Replica) lacks(entry storage.Point) bool {
	// With a later term after it, the entry was in the log of that term's leader.
	torn := r.log.MayBeTorn(entry) && r.log.Last().Term == entry.Term
	absent := !r.log.Has(entry) || torn
	// This comes last because the log may be compacted at any moment. A committed entry that has
	// just gone must not pass for one that was never here, or the asker would drop it.
	first, _ := r.log.FirstIndex()
	return absent && entry.Index >= first
}

func (r *Replica) receiveEntries(from uint64, reply *wire.EntryReply) {
	f := &r.refetch
	if reply.Report.GetNonce() != r.standing.Nonce() || len(f.lost) == 0 {
		return
	}
	r.standing.NoteConfigs(reply.Report.Config, reply.Report.Pending)
	for _, found := range reply.Found {
		r.log.Supply(raftdriver.DecodeEntry(found.Index, found.Entry))
	}
	f.savedBy[from] = reply.Saved
	supplied := len(reply.Found) > 0 && len(r.log.Missing()) < len(f.lost)
	unanswered := members.Without(r.peers(), slices.Collect(maps.Keys(f.savedBy)))
	switch {
	case supplied:
		r.askForEntries([]uint64{from})
	case f.blocked:
		r.weighAnswer(from, reply)
	case len(unanswered) == 0:
		r.dropUnneededEntries()
	}
}

// lowestMark is that of this replica and of the peers that have answered. None of them needs the
// entries up to it.
func (r *Replica) lowestMark() uint64 {
	lowest := r.saved
	for _, id := range r.peers() {
		if saved, answered := r.refetch.savedBy[id]; answered {
			lowest = min(lowest, saved)
		}
	}
	return lowest
}

func (r *Replica) dropUnneededEntries() {
	f := &r.refetch
	unneeded := len(f.lost) - len(r.lostAfter(min(r.lowestMark(), r.Dispensable())))
	if unneeded > 0 {
		r.logger.Info("dropped lost entries that no replica needs")
		r.log.DropThrough(f.lost[unneeded-1].Index)
		f.lost = f.lost[unneeded:]
	}
}

// weighAnswer looks for a way past the first lost entry, which a peer could not supply.
func (r *Replica) weighAnswer(from uint64, reply *wire.EntryReply) {
	f := &r.refetch
	absent := reply.Absent != nil && standing.Point(reply.Absent) == f.sought.Point
	if absent {
		f.sought.lackedBy(from, reply.Unsure)
	}
	// The leader that wrote the end of that log came after all that this replica has acknowledged,
	// and lacked the entry. It would have had it, were it committed.
	superseded := absent && reply.Report.Last.GetTerm() > r.log.Last().Term
	renewing := r.mending != nil && r.mending.renewal != nil
	onlyInItsState := reply.Saved >= f.sought.Index && r.host.Now()-f.sought.since > renewAfter
	switch {
	case superseded || r.neverCommitted():
		r.cutLostEntries()
		r.reopen("dropped a lost entry that was never committed")
	case onlyInItsState && !renewing:
		r.startRenewal(f.sought.Index)
	}
}

func (r *Replica) neverCommitted() bool {
	sought := &r.refetch.sought
	_, _, commit := r.log.HardState()
	return commit < sought.Index && sought.neverCommitted(r.self, r.standing.Configs(), r.log.MayBeTorn(sought.Point))
}

// cutLostEntries ends the log before the first lost entry that the state does not show.
func (r *Replica) cutLostEntries() {
	r.log.CutAfter(r.lostAfter(r.saved)[0].Index - 1)
}
