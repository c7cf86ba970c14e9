package replica

import (
	"slices"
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

func (o driverOwner) DiskStalled() bool { return o.r.host.DiskStalled() }

// observe follows Raft's changes of term and role.
func (r *Replica) observe(rd raft.Ready) {
	newTerm := rd.HardState != nil && rd.GetTerm() != r.term
	if !newTerm && rd.SoftState == nil {
		return
	}
	led, previous, handedOver := r.leads(), r.leader, r.orderedIn == r.term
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
		r.deliveries.since = r.host.Now()
		r.lag = lag{nextOverdue: r.applied.Index}
		r.lag.lead(r.host.Now(), r.applied.Index)
		r.followers = election.NewFollowers(r.host, r.self, members.Voters(r.config))
	case r.leader != 0:
		r.timer.ElectionEnded()
		if r.leader != previous {
			r.timer.NewLeader()
		}
	case led && !handedOver && r.raft.BasicStatus().GetVote() == raft.None:
		r.timer.CampaignNow() // unseated by a replica that lost data, not by a rival
	case newTerm || led:
		r.timer.ElectionBegan()
	}
	r.host.LeaderChanged(r)
}

// jitter draws a time from d to twice d.
func (r *Replica) jitter(d time.Duration) time.Duration { return election.Jitter(r.host.Rand(), d) }

// couldNotServe reports whether the replica, were it elected now, would keep its clients waiting.
func (r *Replica) couldNotServe() bool { return r.Damaged() || r.Loading() || r.stale }

func (r *Replica) turn() int {
	return election.Turn(r.placement().Target, r.self, r.leader, r.couldNotServe() || r.host.Sick())
}

func (r *Replica) heardLeader(term uint64) {
	if term >= r.term {
		r.timer.HeardLeader(r.turn())
		r.ignoredPreVote = preVote{}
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

// winsTie reports whether a rival's request for a pre-vote must be ignored. Two requests that cross would
// both be granted, and the vote would be split. So of two equal logs, the earlier in the placement goes first.
func (r *Replica) winsTie(rival uint64, last storage.Point) bool {
	order := r.placement().Target
	ownPlace := slices.Index(order, r.self)
	earlier := ownPlace >= 0 && !slices.Contains(order[:ownPlace], rival)
	asking := r.raft.BasicStatus().RaftState == raft.StatePreCandidate
	return asking && earlier && last == r.log.Last() && r.timer.ClaimPrecedence()
}

// preVote is a request that Raft has ignored, because this replica still had a leader.
type preVote struct {
	from    uint64
	message *wire.RaftMessage
}

// Suspect has the replica give up a leader that is probably gone. If the guess is wrong, the leader's
// next message undoes it. Nothing else changes unless a majority has made the same guess.
func (r *Replica) Suspect(id uint64) {
	if !r.running() || r.leader != id {
		return
	}
	r.timer.NoLeader(r.turn())
	r.raft.ForgetLeader()
	r.Flush(false)
	if r.running() && !r.leads() {
		r.tickFollower() // The first in turn need not wait for a tick.
	}
	// The other follower may have guessed a moment sooner, and would not ask again for 50 ms or more.
	ignored := r.ignoredPreVote
	r.ignoredPreVote = preVote{}
	if ignored.message != nil && r.running() {
		r.receiveRaft(ignored.from, ignored.message)
	}
}

// Resign has a leader step down whose followers are probably out of reach. It campaigns at once, so if the guess is
// wrong it leads again as soon as they hear it.
func (r *Replica) Resign() {
	if !r.running() || !r.leads() {
		return
	}
	r.raft.Resign()
	r.Flush(false)
	r.timer.CampaignNow()
}

// campaign first hears what Raft has decided in this pass. It may just have won a round, or granted a rival's.
func (r *Replica) campaign() {
	r.Flush(false)
	if r.running() && !r.leads() && r.timer.CampaignDue() {
		r.timer.Campaigned()
		r.raft.Campaign()
	}
}

func (r *Replica) mayCampaign() bool {
	eligible := (members.Votes(r.config, r.self) || r.quorum.promoted && r.learnsAfterLoss()) && r.standing.MayVoteFor(r.synced)
	eligible = eligible && !r.host.MayHaveSuccessor(r)
	knowsTime := r.host.ClockCompared() || len(r.config.Voters) == 1
	return eligible && knowsTime && !r.leaving && !r.host.DiskStalled() && r.host.Now() >= r.deliveries.campaignAt
}

func (r *Replica) tickFollower() {
	seconded := r.leader != 0 && r.ignoredPreVote.message != nil && r.host.Overdue(r.leader)
	if seconded {
		r.Suspect(r.leader)
		return
	}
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
		r.campaign()
	case r.leader != 0 && r.timer.StandInDue():
		r.standIn()
	case r.leader != 0 && r.timer.ReclaimDue():
		r.reclaim()
	}
}

// reclaim asks for the leadership if this replica could serve at once, and is the preferred leader, or stands in
// for that in a better site than the leader's.
func (r *Replica) reclaim() {
	preferred := r.placement().Target[0] == r.self || r.host.Outranks(r.self, r.leader) && r.standsIn()
	if preferred && r.mayAskToLead() && r.host.TakeTurnToReturn() {
		r.timer.PostponeReclaim()
		r.raft.AskToLead()
	}
}

// standIn asks for the leadership if this replica is first in turn after members that are gone or resting. It may have
// lost the election for want of the old leader's last entry. If it did so in all its groups, the winner's node
// would carry all the lost node's load.
func (r *Replica) standIn() {
	if r.standsIn() && r.mayAskToLead() {
		r.raft.AskToLead()
	}
}

func (r *Replica) standsIn() bool {
	order := r.placement().Target
	first := slices.IndexFunc(order, func(id uint64) bool { return !r.host.Gone(id) && (id == r.leader || !r.host.Rests(id)) })
	return first > 0 && order[first] == r.self
}

func (r *Replica) mayAskToLead() bool {
	_, _, commit := r.log.HardState()
	upToDate := r.applied.Index >= min(commit, r.synced.Index)
	return upToDate && !r.couldNotServe() && !r.host.Resting() && r.host.Now() >= r.deliveries.reclaimAt
}

func (r *Replica) tickLeader(now time.Duration) {
	quorum := min(r.followers.Quorum(r.quorum.counted(r.config.Voters)), r.followers.Quorum(r.quorum.counted(r.config.Outgoing)))
	replaceable := len(r.config.Voters) > 1
	r.keepLeadIfSuccessorIsGone()
	switch {
	case quorum == election.Lost || replaceable && r.host.DiskStalled() && !r.handsOverOnce():
		r.raft.Resign()
	case now >= r.heartbeat.dueAt:
		r.sendHeartbeats(now, quorum)
		r.makeWayIfUndelivered(now)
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
	r.lag.lead(now, r.applied.Index)
	r.advanceMove()
	if r.Damaged() || members.Learns(r.config, r.self) {
		r.handToAny()
	}
	r.log.Release(r.heartbeat.applied)
	r.heartbeat.applied, r.heartbeat.last = r.applied.Index, r.log.Last().Index
}

func (r *Replica) caughtUp(peer uint64) bool {
	return r.raft.Progress(peer).Match >= r.heartbeat.applied && r.followers.Responsive(peer)
}
