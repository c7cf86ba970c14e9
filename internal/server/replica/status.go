package replica

import (
	"strings"

	"go.etcd.io/raft/v3"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/replica/members"
)

// InGoodStanding reports whether the replica votes and campaigns like any other.
func (r *Replica) InGoodStanding() bool {
	return r.failure == nil && r.standing.Good() && !r.refetch.blocked
}

// Whole reports whether the group can count on the replica in place of any other: it votes, it is
// undamaged, it keeps up with a leader, and it could elect another.
func (r *Replica) Whole() bool {
	return r.InGoodStanding() && !r.Damaged() && !r.lags() && r.cutOffFrom() == 0
}

// cutOffFrom returns a voter that this follower cannot reach though its leader can, or 0. One that is down
// does not count: that shows at the node itself, and must not take all its peers out of service.
func (r *Replica) cutOffFrom() uint64 {
	if r.leads() || !r.lag.leaderReachesAll {
		return 0
	}
	return r.unreachedVoter()
}

func (r *Replica) unreachedVoter() uint64 {
	for _, id := range members.Voters(r.config) {
		if id != r.self && r.host.Deaf(id) {
			return id
		}
	}
	return 0
}

// Blank reports whether the replica has lost its data, or never had any, and is not rebuilt yet.
func (r *Replica) Blank() bool { return r.standing.Blank() }

const wordFrom, inCaseItIsOld, and = "word from ", ", in case its disk is old or empty", " and "

// Awaited names the voters whose word a replica waits for, by its Status.
func Awaited(status *v1.ReplicaStatus) []string {
	names, waits := strings.CutSuffix(status.WaitsFor, inCaseItIsOld)
	if !waits {
		return nil
	}
	return strings.Split(strings.TrimPrefix(names, wordFrom), and)
}

// WaitsFor says in words what keeps the replica from taking full part, or is empty.
func (r *Replica) WaitsFor(name func(uint64) string) string {
	names := func(ids []uint64) string {
		words := make([]string, len(ids))
		for i, id := range ids {
			words[i] = name(id)
		}
		return strings.Join(words, and)
	}
	vouched := r.standing.Vouched()
	switch {
	case r.failure != nil:
		return "an operator, because it has stopped: " + r.failure.Error()
	case r.mending != nil && (vouched || r.refetch.blocked):
		return r.mending.WaitsFor(name)
	case r.refetch.blocked:
		return r.refetch.WaitsFor()
	case !vouched && len(r.standing.Unreported()) == 0:
		return "word of who belongs to its group"
	case !vouched:
		return wordFrom + names(r.standing.Unreported()) + inCaseItIsOld
	case r.standing.Blank():
		return "a leader to give it the group's data"
	case !r.standing.Good():
		return "its log to catch up with " + names(r.standing.FloorPeers())
	case r.host.DiskStalled():
		return "a write to its disk"
	case r.leader == 0:
		return "a leader"
	case r.lags():
		return "its log to catch up with " + name(r.leader)
	case r.cutOffFrom() != 0:
		return "its link to " + name(r.cutOffFrom())
	}
	return ""
}

// Status describes the replica to an operator.
func (r *Replica) Status(name func(uint64) string) *v1.ReplicaStatus {
	role := "candidate"
	switch {
	case r.raft == nil:
		role = "waiting"
	case r.leads():
		role = "leader"
	case !members.Votes(r.config, r.self):
		role = "learner"
	case r.role == raft.StateFollower:
		role = "follower"
	}
	term, _, _ := r.log.HardState()
	return &v1.ReplicaStatus{
		Node: r.self, Role: role, Term: term,
		LastIndex: r.log.Last().Index, AppliedIndex: r.applied.Index, WaitsFor: r.WaitsFor(name),
	}
}
