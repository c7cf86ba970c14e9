package standing

import (
	"slices"
	"time"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// AskEvery is how often a replica asks its peers for the reports that it needs.
const AskEvery = 100 * time.Millisecond

// inquiry is what a replica has learned from its peers since this start.
//
// It needs a report from every other voter. An old disk has an old idea of who they are,
// so it goes by the newest committed Config that anyone reports, and by every later one
// in anyone's log: an entry under a still later Config would need one of those committed
// first, by a majority that includes one of the reporters.
//
// It asks them all twice. A leader may count this replica's forgotten acknowledgement, and that of a peer which
// has already reported, and then crash before its own disk has the entry. Once that leader has reported, it has
// either synced the entry or stopped counting. So the reports to a later round show all that was committed.
type inquiry struct {
	nonce      uint64
	round      uint64   // from 0
	inRound    []uint64 // the peers that have answered this round
	before     []uint64 // and those that answered an earlier one
	askAt      time.Duration
	reportedAt map[uint64]time.Duration
	topTerm    uint64
	newest     *wire.Config
	pending    []*wire.Config

	losses map[uint64]diskLoss // see rollback.go
}

// renew makes all reports so far, and those that are on their way, count for nothing.
func (q *inquiry) renew(nonce uint64) {
	q.nonce, q.round, q.inRound, q.before = nonce, 0, nil, nil
	clear(q.reportedAt)
}

func (q *inquiry) nextRound() {
	q.round, q.inRound, q.before, q.askAt = q.round+1, nil, members.Union(q.before, q.inRound), 0
}

// FirstNonce identifies this start of the replica. An answer to an earlier start proves nothing, since
// the disk may have been replaced after it was given.
func (s *Standing) FirstNonce() uint64 { return s.inquiry.nonce }

// Nonce identifies the present round of this start.
func (s *Standing) Nonce() uint64 { return s.inquiry.nonce + s.inquiry.round }

// NoteConfigs takes a peer's newest committed Config, which may be nil, and the later ones in its log.
func (s *Standing) NoteConfigs(committed *wire.Config, pending []*wire.Config) {
	q := &s.inquiry
	// A history that was given up may have a longer log, but its plans are below those that have been settled since.
	givenUp := committed.GetPlan() > q.newest.GetPlan() && q.newest.GetPlan() < s.replica.Placement().Settled
	if committed != nil && (q.newest == nil || committed.Index > q.newest.Index || givenUp) {
		q.newest = committed
	}
	for _, c := range pending {
		if !slices.ContainsFunc(q.pending, c.EqualVT) {
			q.pending = append(q.pending, c)
		}
	}
	q.pending = slices.DeleteFunc(q.pending, func(c *wire.Config) bool { return members.Overtaken(c, q.newest) })
}

// Configs lists those under which an entry may have been committed: the newest that is known to be
// committed, and the later ones.
func (s *Standing) Configs() []*wire.Config {
	return append([]*wire.Config{s.inquiry.newest}, s.inquiry.pending...)
}

// Voters lists the voters of all Configs. The replica needs the word of each, apart from itself.
func (s *Standing) Voters() (ids []uint64) {
	for _, c := range s.Configs() {
		ids = members.Union(ids, members.Voters(c))
	}
	return ids
}

// Unreported lists the other voters that have not answered this round. At the end of the last, it lists those that must answer again.
func (s *Standing) Unreported() []uint64 {
	silent := s.votersBut(s.inquiry.inRound)
	if s.vouched || len(silent) > 0 || len(s.votersBut(s.inquiry.before)) > 0 {
		return silent
	}
	return s.oldLosses()
}

func (s *Standing) votersBut(ids []uint64) []uint64 {
	return slices.DeleteFunc(s.Voters(), func(id uint64) bool { return id == s.self || slices.Contains(ids, id) })
}

// PeersToAsk returns those to send an Ask now, and counts them as asked.
func (s *Standing) PeersToAsk() []uint64 {
	now := s.replica.Now()
	needsReports := !s.vouched || len(s.floors) > 0
	if !needsReports || now < s.inquiry.askAt {
		return nil
	}
	s.inquiry.askAt = now + AskEvery
	ids := s.FloorPeers()
	if !s.vouched {
		// Those that have answered may yet report a Config without a voter that is gone.
		ids = members.Union(ids, members.Union(s.Voters(), s.replica.Placement().Holders()))
	}
	return members.Without(ids, []uint64{s.self})
}

// Receive takes a peer's answer to an Ask. It returns true if that answer vouches for the replica,
// which may then start Raft once the log is synced.
func (s *Standing) Receive(from uint64, report *wire.Report) (vouches bool) {
	q := &s.inquiry
	if report.Nonce != s.Nonce() {
		return false
	}
	repeated := slices.Contains(q.inRound, from)
	q.reportedAt[from], q.inRound = s.replica.Now(), members.Union(q.inRound, []uint64{from})
	q.losses[from] = diskLoss{report.WentBack, report.Blank}
	q.topTerm = max(q.topTerm, report.Term)
	s.NoteConfigs(report.Config, report.Pending)
	s.moveFloor(from, report, repeated)

	switch {
	case s.vouched:
		return false
	case s.welcomedBy(report.Config):
		s.welcomedAt = report.Config.Index
		s.vouch(q.topTerm)
	default:
		s.vouchIfAllReported()
	}
	return s.vouched
}

// moveFloor raises a peer's floor at most once in a round, and lowers it at any time.
//
// A floor from an earlier start may be too low for this one. Only a peer that can campaign sets
// one, or no log might ever reach it. A peer's log shrinks when a leader overwrites what was never
// committed, or when it loses its data, and the floor follows it down. Every peer that still holds
// a committed entry keeps its own floor up.
func (s *Standing) moveFloor(peer uint64, report *wire.Report, repeated bool) {
	last := Point(report.Last)
	if !slices.Contains(s.Voters(), peer) {
		// It has left, and will never lead. Whatever it committed, a majority of the new voters took.
		last = storage.Point{}
	}
	mayRise := !s.vouched && !repeated && members.Votes(report.Config, peer)
	rises := mayRise && Behind(s.floors[peer], last)
	falls := Behind(last, s.floors[peer])
	if falls && report.Blank {
		s.logger.Warn("a peer has lost entries that this replica was waiting for", "peer", peer)
	}
	if rises || falls {
		s.floors[peer] = last
		s.store()
		s.Synced()
	}
}

// welcomedBy reports whether a committed Config made this very start a learner. No vote or
// acknowledgement from before it counts any more. That is how a replica joins while a voter is gone
// for good.
func (s *Standing) welcomedBy(c *wire.Config) bool {
	return slices.ContainsFunc(c.GetLearners(), func(l *wire.Learner) bool {
		return l.Id == s.self && l.Nonce-s.inquiry.nonce <= s.inquiry.round
	})
}

// knownVoter distrusts a Config from before the last plan that the directory has
// seen settled: its voters may have erased their replicas since, and have new ones now.
// That includes the plan's own Configs, up to the one that settled it.
func (s *Standing) knownVoter() bool {
	current := members.Current(s.inquiry.newest, s.inquiry.pending, s.replica.Placement())
	// One that has just left counts too: voters that have not heard so may need its vote.
	return current && (slices.Contains(s.Voters(), s.self) || !s.blank)
}

// Reconsider is for a sole voter, which gets no reports, while the directory may come to agree with it. It returns as Receive does.
func (s *Standing) Reconsider() (vouches bool) {
	if s.vouched || !slices.Equal(s.Voters(), []uint64{s.self}) {
		return false
	}
	s.vouchIfAllReported()
	return s.vouched
}

func (s *Standing) vouchIfAllReported() {
	switch {
	case !s.knownVoter() || len(s.Unreported()) > 0:
	case len(s.votersBut(s.inquiry.before)) > 0:
		s.inquiry.nextRound()
	default:
		s.settleLosses()
		s.vouch(s.inquiry.topTerm)
	}
}
