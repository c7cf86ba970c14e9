package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/wire"
)

// This file keeps the group's Config in step with its log, and proposes what package members decides.

const (
	reportSettledEvery = 500 * time.Millisecond
	// scanBytes is how much of the log is in memory at once while Open looks for Configs.
	scanBytes = 4 << 20
)

func (r *Replica) placement() *wire.Placement { return r.host.Placement(r.group) }

// Plan is the latest of the directory's plans that the replica's log has heard of.
func (r *Replica) Plan() uint64 {
	if n := len(r.unapplied); n > 0 {
		return r.unapplied[n-1].Plan
	}
	return r.config.Plan
}

// Config is the newest that the replica knows to be committed. It is empty until the replica has data.
func (r *Replica) Config() *wire.Config {
	committed, _ := r.configs()
	return committed
}

// Suits reports whether a placement suits the Configs in the replica's own log.
func (r *Replica) Suits(p *wire.Placement) bool {
	committed, pending := r.configs()
	return members.Suits(committed, pending, p)
}

// Report is what the replica would answer to an Ask, but may show what is not durable yet.
func (r *Replica) Report(nonce uint64) *wire.Report { return r.report(nonce) }

func (r *Replica) recoverConfig() {
	r.config = members.Decode(r.state.Mark().Config)
	next := r.applied.Index + 1
	end := r.readableBefore(next, r.log.Last().Index+1)
	for next < end {
		entries, err := r.log.Entries(next, end, scanBytes)
		if err != nil {
			panic(fmt.Errorf("group %d, entry %d: %w", r.group, next, err))
		}
		r.unapplied = r.unapplied.Append(entries)
		next += uint64(len(entries))
	}
}

func (r *Replica) applyConfig(e *pb.Entry) {
	change, config := members.DecodeChange(e)
	r.raft.ApplyChange(change)
	r.config, r.unapplied = config, r.unapplied[1:]
	r.restartReadRound()
}

// configs returns the newest Config that is known to be committed, and the later ones.
func (r *Replica) configs() (committed *wire.Config, pending []*wire.Config) {
	_, _, commit := r.log.HardState()
	return r.unapplied.Split(r.config, commit)
}

// learnCommitted takes a peer's word that a Config is committed, while there is no leader. The
// replica with the longest log votes for no other, so the group would be stuck if it did not
// know that it has become a voter, or if the others did not know that it has left.
func (r *Replica) learnCommitted(from uint64, entry *wire.Position) {
	leaderless := r.leader == 0 && r.role != raft.StateCandidate
	coversConfig := len(r.unapplied) > 0 && entry.Index >= r.unapplied[0].Index
	if !leaderless || !coversConfig {
		return
	}
	term, err := r.log.Term(entry.Index)
	if err == nil && term == entry.Term {
		r.raft.LearnCommitted(from, r.term, entry.Index)
	}
}

// advanceMove takes the next step towards the directory's target, if there is one to take. If Raft
// is not ready for it, the next heartbeat tries again.
func (r *Replica) advanceMove() {
	if !r.serving || len(r.unapplied) > 0 || members.Learns(r.config, r.self) {
		return
	}
	switch plan := r.placement().Plan; {
	case len(r.config.Outgoing) > 0:
		r.leaveJoint()
	case !members.Fits(r.config, r.placement()): // This node's copy of the directory is behind, or wrong about the group.
	case plan == r.config.Plan && r.config.Settled:
		r.reportSettled()
	default:
		change := r.mover.Next(r.config, r.placement(), r.self, r.readyToVote)
		if change != nil {
			r.raft.ProposeChange(change, r.config.Index)
		}
	}
}

// readyToVote needs a learner to hold the present Config. It then knows the plan, and so will not be
// erased under an earlier one.
func (r *Replica) readyToVote(learner uint64) bool {
	return r.caughtUp(learner) && r.raft.Progress(learner).Match >= r.config.Index
}

// leaveJoint ends the time in which both sets of voters must agree. A leader that is not
// in the new set leaves that to one that is.
func (r *Replica) leaveJoint() {
	if slices.Contains(r.config.Voters, r.self) {
		r.raft.ProposeChange(members.LeaveJoint(r.config), r.config.Index)
	} else {
		r.handToFirst(r.config.Voters)
	}
}

func (r *Replica) reportSettled() {
	if r.placement().Moving() && r.host.Now() >= r.reportSettledAt {
		r.reportSettledAt = r.host.Now() + reportSettledEvery
		r.host.Settled(r, r.placement().Plan)
	}
}
