package replica

import (
	"slices"
	"time"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const askEvery = 100 * time.Millisecond

// inquiry is what a replica has learned from its peers since this start.
//
// It needs a report from every other voter. An old disk has an old idea of who they are,
// so it goes by the newest committed Config that anyone reports, and by every later one
// in anyone's log: an entry under a still later Config would need one of those committed
// first, by a majority that includes one of the reporters.
type inquiry struct {
	nonce      uint64
	askAt      time.Duration
	reportedAt map[uint64]time.Duration
	topTerm    uint64
	newest     *wire.Config
	pending    []*wire.Config
}

func (r *Replica) noteReported(committed *wire.Config, pending []*wire.Config) {
	if committed != nil && (r.newest == nil || committed.Index > r.newest.Index) {
		r.newest = committed
	}
	for _, c := range pending {
		if !slices.ContainsFunc(r.pending, c.EqualVT) {
			r.pending = append(r.pending, c)
		}
	}
	r.pending = slices.DeleteFunc(r.pending, func(c *wire.Config) bool { return c.Index <= r.newest.GetIndex() })
}

// required lists the voters, this replica included, whose word it needs.
func (r *Replica) required() []uint64 {
	ids := voters(r.newest)
	for _, c := range r.pending {
		ids = union(ids, voters(c))
	}
	return ids
}

func (r *Replica) unreported() []uint64 {
	return slices.DeleteFunc(slices.Clone(r.required()), func(id uint64) bool {
		_, reported := r.reportedAt[id]
		return reported || id == r.self
	})
}

func (r *Replica) tickStanding(now time.Duration) {
	if r.vouched && len(r.floors) == 0 || now < r.askAt {
		return
	}
	r.askAt = now + askEvery
	ids := r.floorPeers()
	if !r.vouched {
		// Those that have answered may yet report a Config without a voter that is gone.
		ids = union(ids, union(r.required(), r.placement.Holders()))
	}
	for _, id := range ids {
		if id != r.self {
			r.send(id, &wire.GroupMessage{Kind: &wire.GroupMessage_Ask{Ask: &wire.Ask{Nonce: r.nonce}}})
		}
	}
}

// report describes what is staged, which covers all that this replica has ever sent.
func (r *Replica) report(nonce uint64) *wire.Report {
	term, _, _ := r.log.HardState()
	report := &wire.Report{Nonce: nonce, Term: term, Last: position(r.log.Last()), Blank: r.blank}
	report.Config, report.Pending = r.configs()
	return report
}

func (r *Replica) answerAsk(from uint64, ask *wire.Ask) {
	if r.refetch.blocked {
		return // A lost entry may be a Config that the asker must hear of.
	}
	r.noteNewcomer(from, ask.Nonce)
	report := r.report(ask.Nonce)
	r.afterSync(func() { r.send(from, &wire.GroupMessage{Kind: &wire.GroupMessage_Report{Report: report}}) })
}

// ReportNothing answers an Ask for a node that has no replica of the group. One that lost its
// disk may be a voter, and be unable to learn so until the asker has been vouched for.
func ReportNothing(ask *wire.GroupMessage) *wire.GroupMessage {
	report := &wire.Report{Nonce: ask.GetAsk().Nonce, Blank: true}
	return &wire.GroupMessage{Group: ask.Group, Kind: &wire.GroupMessage_Report{Report: report}}
}

func (r *Replica) receiveReport(from uint64, report *wire.Report) {
	if report.Nonce != r.nonce {
		return
	}
	_, repeated := r.reportedAt[from]
	r.reportedAt[from] = r.host.Now()
	r.topTerm = max(r.topTerm, report.Term)
	r.noteReported(report.Config, report.Pending)

	// The group made this very start a learner, so no vote or acknowledgement from before
	// it counts any more. That is how a replica joins while a voter is gone for good.
	welcomed := slices.ContainsFunc(report.Config.GetLearners(), func(l *wire.Learner) bool {
		return l.Id == r.self && l.Nonce == r.nonce
	})

	// A floor from an earlier start may be too low for this one. Only a peer that can
	// campaign sets one, or no log might ever reach it. A peer's log shrinks when a leader
	// overwrites what was never committed, or when it loses its data, and the floor follows it
	// down. Every peer that still holds a committed entry keeps its own floor up.
	last := point(report.Last)
	if !slices.Contains(r.required(), from) {
		// It has left, and will never lead. Whatever it committed, a majority of the new voters took.
		last = storage.Point{}
	}
	floor := r.floors[from]
	raise := !r.vouched && !repeated && slices.Contains(voters(report.Config), from)
	if behind(last, floor) && report.Blank {
		r.logger.Warn("a peer has lost entries that this replica was waiting for", "peer", from)
	}
	if behind(floor, last) && raise || behind(last, floor) {
		r.floors[from] = last
		r.storeStanding()
		r.dropReachedFloors()
	}
	if welcomed && !r.vouched {
		r.welcomedAt = report.Config.Index
		r.vouch(r.topTerm)
	}
	r.vouchIfAllReported()
}

// knownVoter distrusts a Config from before the last plan that the directory has
// seen settled: its voters may have erased their replicas since, and have new ones now.
// That includes the plan's own Configs, up to the one that settled it.
func (r *Replica) knownVoter() bool {
	settles := func(c *wire.Config) bool { return c.GetPlan() == r.placement.Settled && c.GetSettled() }
	current := r.newest.GetPlan() > r.placement.Settled || settles(r.newest) || slices.ContainsFunc(r.pending, settles)
	// One that has just left counts too: voters that have not heard so may need its vote.
	return current && (slices.Contains(r.required(), r.self) || !r.blank)
}

func (r *Replica) vouchIfAllReported() {
	if !r.vouched && r.knownVoter() && len(r.unreported()) == 0 {
		r.vouch(r.topTerm)
	}
}
