package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"intentledger/internal/server/replica/election"
	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// This file tells package election what Raft has seen, and acts on its deadlines.

// heartbeat is a leader's clock.
type heartbeat struct {
	dueAt time.Duration
	// The last applied and the last logged entry at the latest one. A follower that holds the
	// applied one is at most a heartbeat behind.
	applied, last uint64
}

func (r *Replica) leads() bool { return r.role == raft.StateLeader }

// observe follows Raft's changes of term and role.
func (r *Replica) observe(rd raft.Ready) {
	newTerm := rd.HardState != nil && rd.GetTerm() != r.term
	if !newTerm && rd.SoftState == nil {
		return
	}
	led, previous := r.leads(), r.leader
	if newTerm {
		r.term = rd.GetTerm()
	}
	if rd.SoftState != nil {
		r.role, r.leader = rd.RaftState, rd.Lead
	}
	if led {
		r.stopLeading()
	}
	switch {
	case r.leads():
		r.timer.ElectionEnded()
		r.heartbeat.dueAt = r.host.Now() + election.HeartbeatEvery
		r.heartbeat.applied = r.applied.Index
		r.followers = election.NewFollowers(r.host, r.self, members.Voters(r.config))
	case r.leader != 0:
		r.timer.ElectionEnded()
		if r.leader != previous {
			r.timer.NewLeader()
		}
	case led && r.raft.BasicStatus().GetVote() == raft.None:
		r.timer.CampaignNow() // unseated by a replica that lost data, not by a rival
	case newTerm || led:
		r.timer.ElectionBegan()
	}
	r.host.LeaderChanged(r)
}

// jitter draws a time from d to twice d.
func (r *Replica) jitter(d time.Duration) time.Duration { return election.Jitter(r.host.Rand(), d) }

// couldNotServe reports whether the replica, were it elected now, would keep its clients waiting.
func (r *Replica) couldNotServe() bool { return r.Damaged() || r.Loading() }

func (r *Replica) turn() int {
	return election.Turn(r.placement().Target, r.self, r.leader, r.couldNotServe())
}

func (r *Replica) heardLeader(term uint64) {
	if term >= r.term {
		r.timer.HeardLeader(r.turn())
	}
}

func (r *Replica) heardFollower(from uint64, m *wire.RaftMessage) {
	if r.leads() && m.Term == r.term {
		r.followers.Heard(from, m.Damaged)
	}
}

func (r *Replica) heardCandidate(from, term uint64, last storage.Point) {
	if term <= r.term || r.leads() {
		return
	}
	if from == r.leader {
		r.raft.ForgetLeader() // it would not campaign if it still led
	}
	if r.leader == 0 && behind(last, r.log.Last()) {
		r.timer.WeakCandidate()
	}
}

// PeerDown tells the replica that a member's process is known to be dead.
func (r *Replica) PeerDown(id uint64) {
	if r.running() && r.leader == id {
		r.timer.NoLeader(r.turn())
		r.raft.ForgetLeader()
	}
}

func (r *Replica) mayCampaign() bool {
	eligible := members.Votes(r.config, r.self) && r.standing.MayVoteFor(r.synced)
	return eligible && !r.leaving && !r.host.DiskStalled()
}

func (r *Replica) tickFollower() {
	if r.leader != 0 {
		r.timer.ExcuseIfBusy(r.leader, r.turn())
		if r.timer.LeaderLost() {
			r.raft.ForgetLeader()
		}
	}
	switch {
	case !r.mayCampaign():
		r.timer.Ineligible()
	case r.timer.CampaignDue():
		r.timer.Campaigned()
		r.raft.Campaign()
	case r.leader != 0 && r.timer.ReclaimDue():
		r.reclaim()
	}
}

// reclaim asks for the leadership if this replica is the preferred leader, and could serve at once.
func (r *Replica) reclaim() {
	if r.placement().Target[0] != r.self || r.couldNotServe() {
		return
	}
	r.timer.PostponeReclaim()
	_, _, commit := r.log.HardState()
	upToDate := r.applied.Index >= min(commit, r.synced.Index)
	if upToDate && !r.host.Resting() {
		r.raft.AskToLead()
	}
}

func (r *Replica) tickLeader(now time.Duration) {
	quorum := min(r.followers.Quorum(r.config.Voters), r.followers.Quorum(r.config.Outgoing))
	replaceable := len(r.config.Voters) > 1
	switch {
	case quorum == election.Lost || replaceable && r.host.DiskStalled():
		r.raft.Resign()
	case now >= r.heartbeat.dueAt:
		r.sendHeartbeats(now, quorum)
	}
}

// sendHeartbeats also does a leader's other regular work.
func (r *Replica) sendHeartbeats(now time.Duration, quorum election.Quorum) {
	// At the same moments in all groups, so that they share their packets.
	r.heartbeat.dueAt = now.Truncate(election.HeartbeatEvery) + election.HeartbeatEvery
	if quorum == election.Heard {
		r.raft.TickLeader()
	} else {
		r.raft.TickWithoutQuorumCheck()
	}
	r.advanceMove()
	if r.Damaged() {
		r.handToAny()
	}
	r.log.Release(r.heartbeat.applied)
	r.heartbeat.applied, r.heartbeat.last = r.applied.Index, r.log.Last().Index
}

func (r *Replica) caughtUp(peer uint64) bool {
	return r.raft.Progress(peer).Match >= r.heartbeat.applied && r.followers.Responsive(peer)
}
