package shard

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/balance"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// Report is what other loops may know of a shard without asking it.
type Report struct {
	CatchingUp bool // One of its replicas is.
	Strained   bool // It has been overloaded of late.
	Whole      bool // It holds all the replicas that it should, and they are whole.
	Recovered  bool // So are those that their groups count on, which one that is joining is not.
	Rebuilding bool // One of those has lost its data.
	Empty      bool // It has no replica, and should have none.
	Erasing    bool // A replica that has moved away has yet to leave the disk.
	Unvouched  bool // One of its replicas waits for its peers' word.
	Accepted   bool // One of its replicas is known to be this member's latest start.

	writesPerS, unsavedBytes int
}

// Report is as of the shard's last tick. Any goroutine may call it.
func (s *Shard) Report() Report { return *s.report.Load() }

func (s *Shard) publishReport() {
	report := Report{
		Strained:   s.scheduler.OverloadedWithin(balance.StrainedFor),
		Whole:      !s.removed(),
		Recovered:  true,
		Empty:      len(s.replicas) == 0 && len(s.wanted) == 0,
		Erasing:    s.erasing > 0,
		writesPerS: s.scheduler.WritesPerS(),
	}
	for _, r := range s.replicas {
		report.CatchingUp = report.CatchingUp || r.CatchingUp()
		report.Unvouched = report.Unvouched || !r.Vouched()
		report.Erasing = report.Erasing || s.groups[r.Group()].retired
		report.Accepted = report.Accepted || r.Accepted()
		report.unsavedBytes += r.Unsaved()
	}
	for _, g := range s.wanted {
		whole := g.replica != nil && g.replica.Whole()
		report.Whole = report.Whole && whole
		isNewcomer := s.dir.Placements[g.id].Joining == s.id
		report.Recovered = report.Recovered && (whole || isNewcomer)
		report.Rebuilding = report.Rebuilding || !isNewcomer && (g.replica == nil || g.replica.Blank())
	}
	if report != s.Report() {
		s.report.Store(new(report))
	}
}

func (h partitionHost) LeaseExpired() { h.s.counts.LeaseExpiries++ }

func (h partitionHost) EffectCameLate() { h.s.counts.LateEffects++ }

func (h partitionHost) RuleFailed() { h.s.counts.RuleFaults++ }

// Vitals describes the shard from its memory.
func (s *Shard) Vitals() *tally.Vitals {
	v := &tally.Vitals{Counts: s.counts, Providers: map[chores.Provider]tally.Backlog{}}
	v.Overloaded, v.QueuedWrites = s.scheduler.Overloaded(), s.scheduler.Len()
	v.Shed = s.scheduler.Shed()
	for _, r := range s.replicas {
		v.QueuedWrites += r.Writes().Uncommitted()
		if !r.InGoodStanding() {
			v.Waiting++
		}
		if s.dir.Placements[r.Group()].Moving() {
			v.Moving++
		}
		p, ok := r.Machine().(*partition.Partition)
		if !ok {
			v.DirectoryLed = r.Serving()
			continue
		}
		v.Held++
		if r.Leader() == 0 {
			v.Leaderless++
		}
		p.AddVitals(v)
	}
	return v
}

// Inspection is the command that has a node, or a group's leader, describe itself.
func Inspection() *wire.Command {
	return &wire.Command{Kind: &wire.Command_Inspect{Inspect: &wire.Inspect{}}}
}

// Inspect describes the shard's replicas. A leader counts as serving only once a majority
// has confirmed it, as for any read.
func (s *Shard) Inspect(done func(*v1.StatusResponse)) {
	status := &v1.StatusResponse{}
	all := NewGather(func() { done(status) })
	for _, r := range s.replicas {
		own := r.Status(s.dir.Name)
		entry := &v1.PartitionStatus{Partition: r.Group(), Replicas: []*v1.ReplicaStatus{own}}
		status.Partitions = append(status.Partitions, entry)
		if !r.Serving() {
			continue
		}
		part := s.newCall(Inspection(), all.Part(func(reply *wire.Reply) {
			entry.Serving = reply.Result.GetError() == nil
			AddLeadersView(status, entry, own, reply)
		}))
		part.group, part.deadline = &s.groups[r.Group()], 0 // so a bounce ends it
		r.Serve(&part.request)
	}
	all.End()
}

// AddLeadersView adds what a leader has said in reply to an Inspection. own may be nil.
func AddLeadersView(status *v1.StatusResponse, p *v1.PartitionStatus, own *v1.ReplicaStatus, reply *wire.Reply) {
	for _, led := range reply.Status.GetPartitions() {
		p.Hold, p.SealedFor = led.Hold, led.SealedFor
		if own != nil {
			own.LiveAttempts = led.Replicas[0].LiveAttempts
		}
	}
	status.Providers = append(status.Providers, reply.Status.GetProviders()...)
}
