// Package refetch gets back the entries whose data a damaged log has lost.
//
// Such a log still knows an entry's index and term, and any peer's entry with the same two is the
// same entry.
//
// A lost entry that the state shows matters only to a peer that lags. One beyond the state's mark
// may be a change of members, so the replica takes no part in its group until it has the entry
// again, has a state that shows it, or has dropped it because no replica has it.
package refetch

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/replica/raftdriver"
	"intentledger/internal/server/replica/standing"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	maxEntriesAsked = 512
	// Renewing the whole state is the last resort, so a peer's log gets this long to answer.
	renewAfter = time.Second
	// Nothing waits for lost entries that the state shows.
	askForOldEvery = time.Second
)

// DroppedInDoubt is logged with the hold for a lost entry.
const DroppedInDoubt = "no replica has a lost entry that may have been acknowledged; a partition is held until intentledger release-hold"

// Log is a group's log, as storage.GroupLog describes it.
type Log interface {
	FirstIndex() (uint64, error)
	Last() storage.Point
	HardState() (term, vote, commit uint64)
	Missing() []storage.Point
	Has(storage.Point) bool
	MayBeTorn(storage.Point) bool
	Entry(storage.Point) *pb.Entry
	Supply(*pb.Entry)
	DropThrough(index uint64)
	CutAfter(index uint64)
}

// Replica is the search's owner.
type Replica interface {
	Now() time.Duration
	// Peers lists the other members that may hold a replica.
	Peers() []uint64
	// Configs lists those under which an entry may have been committed.
	Configs() []*wire.Config
	// Mark is the index up to which the state shows every entry.
	Mark() uint64
	// Dispensable is the index up to which the replica no longer needs its log.
	Dispensable() uint64
	// AskForEntries sends each of the peers an EntryRequest.
	AskForEntries(peers []uint64, entries []*wire.Position)
	// RenewState has the state copied from peers whose own show an entry, unless that is under way.
	RenewState(index uint64)
	// RequireHold has the group held, durably with the next write to the log.
	RequireHold()
	// Reopen ends a search that blocked the replica.
	Reopen(news string)
}

// Search is one replica's, from its opening on.
type Search struct {
	self    uint64
	log     Log
	replica Replica
	logger  *slog.Logger

	lost    []storage.Point // ascending
	blocks  bool            // at the start, one lay beyond the mark
	askAt   time.Duration
	round   uint64
	savedBy map[uint64]uint64 // the mark of each peer that has answered
	sought  soughtEntry       // the first lost entry beyond the mark
}

// Start looks for lost entries. If it reports that they block the replica, that lasts until Reopen.
func Start(self uint64, log Log, replica Replica, logger *slog.Logger) (s *Search, blocks bool) {
	s = &Search{self: self, log: log, replica: replica, logger: logger, lost: log.Missing(), savedBy: map[uint64]uint64{}}
	s.blocks = len(s.lostAfter(replica.Mark())) > 0
	if len(s.lost) > 0 {
		logger.Warn("the log has lost entries; asking the other replicas for them", "entries", len(s.lost))
	}
	return s, s.blocks
}

// Round must go with each request. An answer to an earlier round is not for Receive.
func (s *Search) Round() uint64 { return s.round }

// Active reports whether any entry is still lost.
func (s *Search) Active() bool { return len(s.lost) > 0 }

// lostAfter returns the lost entries beyond an index.
func (s *Search) lostAfter(index uint64) []storage.Point {
	byIndex := func(p storage.Point, index uint64) int { return cmp.Compare(p.Index, index) }
	first, _ := slices.BinarySearchFunc(s.lost, index+1, byIndex)
	return s.lost[first:]
}

// ReadableBefore returns hi, or the index of the first lost entry from lo on if that is lower.
func (s *Search) ReadableBefore(lo, hi uint64) uint64 {
	if lost := s.lostAfter(lo - 1); len(lost) > 0 {
		return min(hi, lost[0].Index)
	}
	return hi
}

// Tick asks the peers again, if that is due.
func (s *Search) Tick() {
	if s.Active() && s.replica.Now() >= s.askAt {
		s.ask(s.replica.Peers())
	}
}

func (s *Search) ask(peers []uint64) {
	now, mark := s.replica.Now(), s.replica.Mark()
	s.lost = s.log.Missing() // the log may have been shortened
	var wanted []storage.Point
	switch {
	case !s.blocks:
		wanted, s.askAt = s.lostAfter(s.lowestMark()), now+askForOldEvery
	case len(s.lostAfter(mark)) == 0:
		s.replica.Reopen("fetched the lost entries")
		return
	default:
		wanted, s.askAt = s.lostAfter(mark), now+standing.AskEvery
		if wanted[0] != s.sought.Point {
			s.sought = soughtEntry{Point: wanted[0], since: now}
		}
		if len(s.replica.Peers()) == 0 && s.carryOut(s.verdict()) { // No answer will come to weigh.
			return
		}
	}
	var entries []*wire.Position
	for _, p := range wanted[:min(len(wanted), maxEntriesAsked)] {
		entries = append(entries, standing.Position(p))
	}
	s.replica.AskForEntries(peers, entries)
}

// Receive takes a peer's answer to this search.
func (s *Search) Receive(from uint64, reply *wire.EntryReply) {
	for _, found := range reply.Found {
		s.log.Supply(raftdriver.DecodeEntry(found.Index, found.Entry))
	}
	s.savedBy[from] = reply.Saved
	supplied := len(reply.Found) > 0 && len(s.log.Missing()) < len(s.lost)
	unanswered := members.Without(s.replica.Peers(), slices.Collect(maps.Keys(s.savedBy)))
	switch {
	case supplied:
		s.ask([]uint64{from})
	case s.blocks:
		s.weigh(from, reply)
	case len(unanswered) == 0:
		s.dropUnneeded()
	}
}

// lowestMark is that of this replica and of the peers that have answered. None of them needs the
// entries up to it.
func (s *Search) lowestMark() uint64 {
	lowest := s.replica.Mark()
	for _, id := range s.replica.Peers() {
		if saved, answered := s.savedBy[id]; answered {
			lowest = min(lowest, saved)
		}
	}
	return lowest
}

func (s *Search) dropUnneeded() {
	unneeded := len(s.lost) - len(s.lostAfter(min(s.lowestMark(), s.replica.Dispensable())))
	if unneeded > 0 {
		s.logger.Info("dropped lost entries that no replica needs")
		s.log.DropThrough(s.lost[unneeded-1].Index)
		s.lost = s.lost[unneeded:]
	}
}

// weigh looks for a way past the first lost entry, which a peer could not supply.
func (s *Search) weigh(from uint64, reply *wire.EntryReply) {
	absent := reply.Absent != nil && standing.Point(reply.Absent) == s.sought.Point
	if absent {
		s.sought.noteAbsence(from, reply)
	}
	// The leader that wrote the end of that log came after all that this replica has acknowledged,
	// and lacked the entry. It would have had it, were it committed.
	superseded := absent && reply.Report.Last.GetTerm() > s.log.Last().Term
	onlyInItsState := reply.Saved >= s.sought.Index && s.replica.Now()-s.sought.since > renewAfter
	v := s.verdict()
	if superseded {
		v = drop
	} else if e := &s.sought; v != wait && len(members.Without(e.lackedBy, e.lackedBefore)) > 0 {
		e.lackedBefore, e.lackedBy = members.Union(e.lackedBefore, e.lackedBy), nil
		v, s.round, s.askAt = wait, s.round+1, 0
	}
	if !s.carryOut(v) && onlyInItsState {
		s.replica.RenewState(s.sought.Index)
	}
}

func (s *Search) verdict() verdict {
	if _, _, commit := s.log.HardState(); commit >= s.sought.Index {
		return wait
	}
	return s.sought.judge(s.self, s.replica.Configs(), s.log.MayBeTorn(s.sought.Point))
}

// carryOut reports whether the verdict has ended the search.
func (s *Search) carryOut(v verdict) (ended bool) {
	news := "dropped a lost entry that was never committed"
	switch v {
	case wait:
		return false
	case dropAndHold:
		s.logger.Warn(DroppedInDoubt, "entry", s.sought.Index)
		s.replica.RequireHold()
		news = "dropped a lost entry"
	case drop:
	}
	s.GiveUp()
	s.replica.Reopen(news)
	return true
}

// GiveUp ends the log before the first lost entry that the state does not show.
func (s *Search) GiveUp() {
	s.log.CutAfter(s.lostAfter(s.replica.Mark())[0].Index - 1)
}

// WaitsFor says in words what blocks the replica.
func (s *Search) WaitsFor() string {
	if len(s.sought.unsure) > 0 {
		return fmt.Sprintf("a good copy of entry %d of its log; a peer that has lost data too cannot say that it was never committed", s.sought.Index)
	}
	return fmt.Sprintf("a good copy of entry %d of its log, or word from every voter that it was never committed", s.sought.Index)
}
