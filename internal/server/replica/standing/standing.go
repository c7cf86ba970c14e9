// Package standing decides whether a replica may take part in its group, given that its disk may
// have gone back in time.
//
// Raft assumes that a disk never does, and an old disk looks like a good one from inside. So a
// restarted replica stays out of Raft until the witness, every other voter or an operator vouches
// for it. journal/recovery-rules.md has the rules and their reasons.
package standing

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Trust is what a node knows about its disk when it opens a replica.
type Trust int

const (
	// Unknown: the disk may be an old copy.
	Unknown Trust = iota
	// Witnessed: the disk is as this machine last left it.
	Witnessed
	// Founding: the cluster is being created, so there is no past to lose.
	Founding
	// Restored: an operator says that the disk is an old copy, as its peers' may be too.
	Restored
	// Contradicted: the witness, or a gap in the log, shows that the disk has lost synced writes.
	Contradicted
)

// Log is the part of a group's log that holds the standing. Changes are staged, and become durable
// in the order in which they were made.
type Log interface {
	Last() storage.Point
	HardState() (term, vote, commit uint64)
	SetHardState(term, vote, commit uint64)
	Standing() []byte
	SetStanding([]byte)
}

// Replica is the standing's owner.
type Replica interface {
	Now() time.Duration
	UnixMs() int64
	Rand() *rand.Rand
	// Synced is the end of the durable log.
	Synced() storage.Point
	// Placement is the directory's latest word on the group.
	Placement() *wire.Placement
}

// Standing is one replica's right to vote and to campaign.
type Standing struct {
	self    uint64
	log     Log
	replica Replica
	logger  *slog.Logger

	vouched bool
	blank   bool // it lost its data, and gives no vote until it has been rebuilt
	// welcomedAt is the index of the Config that made this replica a learner, or 0. It outlasts a
	// restart, which the leader may not hear of before it makes the replica a voter.
	welcomedAt uint64
	// lostRecords says that damage may have taken the end of its log. Until it has reached its floors,
	// the absence of an entry there proves nothing.
	lostRecords bool
	wentBack    bool // see rollback.go
	// floors holds each peer's reported log end that this replica's own has not reached. It
	// may have acknowledged that much, so it helps no shorter log to win.
	floors    map[uint64]storage.Point
	owedHolds []uint64 // Messages share it, so it is replaced and never changed.
	// starts has the highest start known of each member; see starts.go. Messages share it too.
	starts        []*wire.Start
	proposed      uint64 // its own number since it was last not vouched for, which starts may lack
	acceptedUntil time.Duration
	superseded    bool // it has just lost its standing to a later start

	inquiry inquiry
}

// New returns a standing that is not vouched for. Recover must come before any change to it.
func New(self uint64, log Log, replica Replica, logger *slog.Logger) *Standing {
	return &Standing{
		self: self, log: log, replica: replica, logger: logger,
		floors:  map[uint64]storage.Point{},
		inquiry: inquiry{reportedAt: map[uint64]time.Duration{}, losses: map[uint64]diskLoss{}},
	}
}

// Start is what a replica knows when it is opened.
type Start struct {
	Trust Trust
	// LostRecords says that the log was opened with damage that may have taken its end.
	LostRecords bool
	// The newest committed Config on the disk, and the later ones.
	Committed *wire.Config
	Pending   []*wire.Config
}

// Recover reads the stored standing, and stages what is left of it. That must be part of the log's
// first write, which arms the witness again: otherwise an old disk could pass at its next start.
//
// It reports whether the replica may start Raft at once. If not, and Vouched is true all the same,
// it may once the log is synced.
func (s *Standing) Recover(start Start) (trusted bool) {
	var stored wire.Standing
	if err := stored.UnmarshalVT(s.log.Standing()); err != nil {
		panic(fmt.Errorf("standing of a replica: %w: %w", storage.ErrDamaged, err))
	}
	s.blank = stored.Blank || s.log.Last().Index == 0
	s.vouched = start.Trust == Founding || start.Trust == Witnessed && stored.Vouched
	s.lostRecords = stored.LostRecords || start.LostRecords && !s.vouched
	s.wentBack = stored.WentBack || start.Trust == Contradicted && !s.blank
	s.welcomedAt, s.owedHolds = stored.WelcomedAt, stored.OwedHolds
	if start.Trust == Restored {
		s.welcomedAt = 0 // The entry that welcomed it may be lost, and it may have voted since.
		s.owedHolds = append(s.owedHolds, s.replica.Rand().Uint64())
		s.SkipTerms()
	}
	for _, f := range stored.Floors {
		s.floors[f.Peer] = Point(f.Last)
	}
	s.starts = stored.KnownStarts
	if s.vouched {
		s.raiseStart(s.self, firstStart)
	} else {
		s.proposeStart()
	}
	s.inquiry.renew(s.replica.Rand().Uint64())
	if stored.Superseded {
		s.inquiry.askAt = s.replica.Now() + supersededWaits
	}
	s.NoteConfigs(start.Committed, start.Pending)
	s.store()
	if s.vouched {
		return true
	}
	s.vouchIfAllReported()
	return false
}

// store stages what will hold once the staged log is durable.
func (s *Standing) store() {
	stored := wire.Standing{Vouched: s.vouched, OwedHolds: s.owedHolds, KnownStarts: s.starts, Superseded: s.superseded}
	last := s.log.Last()
	for _, id := range s.FloorPeers() {
		if Behind(last, s.floors[id]) {
			stored.Floors = append(stored.Floors, &wire.Floor{Peer: id, Last: Position(s.floors[id])})
		}
	}
	stored.Blank = s.staysBlank(last, len(stored.Floors))
	if stored.Blank {
		stored.WelcomedAt = s.welcomedAt
	}
	stored.LostRecords = s.lostRecords && (len(stored.Floors) > 0 || !s.vouched)
	stored.WentBack = s.wentBack && (len(stored.Floors) > 0 || !s.vouched)
	s.log.SetStanding(wire.Encode(&stored))
}

// staysBlank takes a log's end, and how many floors that leaves. A newcomer has lost nothing, so it need
// not reach them. It may be made a voter before it does, and the group must then be able to count on its vote.
func (s *Standing) staysBlank(last storage.Point, floors int) bool {
	holdsItsWelcome := s.welcomedAt != 0 && last.Index >= s.welcomedAt
	rebuilt := s.vouched && last.Index > 0 && (floors == 0 || holdsItsWelcome)
	return s.blank && !rebuilt
}

func (s *Standing) catchingUp() bool { return s.blank || len(s.floors) > 0 }

// Appended follows an append to the log, and must come before the sync that lets it be acknowledged.
// Otherwise a crash could leave a replica that has acknowledged its data and yet counts as blank.
func (s *Standing) Appended() {
	if s.catchingUp() {
		s.store()
	}
}

// Synced drops the floors that the durable log has reached.
func (s *Standing) Synced() {
	if !s.catchingUp() && !s.wentBack {
		return
	}
	synced := s.replica.Synced()
	floorsBefore, wasBlank := len(s.floors), s.blank
	maps.DeleteFunc(s.floors, func(_ uint64, floor storage.Point) bool { return !Behind(synced, floor) })
	s.blank = s.staysBlank(synced, len(s.floors))
	s.wentBack = s.wentBack && !s.Good()
	if len(s.floors) != floorsBefore || s.blank != wasBlank {
		s.store()
	}
}

// vouch lets Raft start in term or a later one, with the vote in term spent: this replica may have
// cast it and forgotten. The term is staged first, so no crash leaves it vouched for in an older one.
func (s *Standing) vouch(term uint64) {
	own, _, commit := s.log.HardState()
	if term >= own {
		s.log.SetHardState(term, s.self, commit)
	}
	s.vouched = true
	s.raiseStart(s.self, s.proposed)
	s.store()
}

// Vouched reports whether the replica may run Raft, once what is staged is durable.
func (s *Standing) Vouched() bool { return s.vouched }

// Blank reports whether the replica has lost its data, or never had any, and is not rebuilt yet.
func (s *Standing) Blank() bool { return s.blank }

// Good reports whether the replica votes and campaigns like any other.
func (s *Standing) Good() bool { return s.vouched && !s.catchingUp() }

// FloorPeers lists, in order, the peers whose logs this replica's has yet to reach.
func (s *Standing) FloorPeers() []uint64 { return slices.Sorted(maps.Keys(s.floors)) }

// MayVoteFor reports whether the replica may help a log with that end to win, its own included.
func (s *Standing) MayVoteFor(candidate storage.Point) bool {
	for _, floor := range s.floors {
		if Behind(candidate, floor) {
			return false
		}
	}
	return !s.blank
}

// MayHaveLostEntries reports whether the replica may once have held an entry that it lacks.
func (s *Standing) MayHaveLostEntries() bool {
	return s.blank || s.wentBack || s.lostRecords && (!s.vouched || len(s.floors) > 0)
}

// Behind orders the ends of two logs as Raft's elections do.
func Behind(a, b storage.Point) bool {
	return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index
}

// Position is a point as messages have it.
func Position(p storage.Point) *wire.Position {
	return &wire.Position{Term: p.Term, Index: p.Index}
}

// Point undoes Position. p may be nil.
func Point(p *wire.Position) storage.Point {
	return storage.Point{Term: p.GetTerm(), Index: p.GetIndex()}
}
