package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/members"
)

// After a loss, the voters of a group's Config may be unable to elect. A replica then runs Raft with other voters,
// and leaves the Config as it is until ordinary moves have mended it:
//
//   - It leaves out those that members.Excused names.
//   - A learner, which may have the longest log, counts itself as one more. A majority of those includes a majority
//     of the voters, if their number is odd. It leads only until a voter can take over.

// quorum is how Raft's voters differed from the Config's when it was started.
type quorum struct {
	excused  []uint64
	promoted bool
}

// AdjustQuorum starts Raft again if the group has no leader and needs that, and returns the voters that it has excused.
// It also ends an excuse that is no longer needed.
func (r *Replica) AdjustQuorum(removed func(member uint64) bool) (excused []uint64) {
	stillVotes := func(id uint64) bool { return members.Votes(r.config, id) }
	if r.running() && slices.ContainsFunc(r.quorum.excused, stillVotes) && !members.LacksMajority(r.config, removed) {
		r.reopen("most voters are members again, so all count") // Of five, two could otherwise acknowledge a write.
		return nil
	}
	if !r.running() || r.leader != 0 || removed(r.self) {
		return nil
	}
	next := quorum{excused: members.Excused(r.config, r.placement(), removed)}
	next.promoted = r.learnsAfterLoss() && len(next.counted(r.config.Voters))%2 == 1
	if !next.promoted && !members.Votes(r.config, r.self) {
		return nil
	}
	differs := slices.ContainsFunc(next.excused, r.raft.Votes) || next.promoted && !r.raft.Votes(r.self)
	atRest := !r.raft.HasReady() && len(r.committed) == 0 && r.synced == r.log.Last()
	if !differs || !atRest {
		return nil
	}
	if len(next.excused) > 0 {
		r.GiveUpLaterHistory(^r.placement().Settled) // Every voter and every restart gives the same cause, so there is one hold.
	}
	r.quorum = next
	r.startRaft()
	return next.excused
}

// votersSettled reports that the group is between moves, and that Raft's voters are the Config's.
func (r *Replica) votersSettled() bool {
	return r.config.Settled && len(r.unapplied) == 0 && len(r.quorum.excused) == 0 && !r.quorum.promoted
}

func (r *Replica) learnsAfterLoss() bool {
	return len(r.OwedHolds()) > 0 && members.Learns(r.config, r.self)
}

func (r *Replica) raftMembers() *pb.ConfState {
	config := r.config
	if r.quorum.promoted && members.Learns(config, r.self) {
		config = members.Promoted(config, r.self)
	}
	return members.ConfState(config, r.quorum.excused...)
}

// counted returns those of some voters that are not excused.
func (q quorum) counted(voters []uint64) []uint64 {
	if len(q.excused) == 0 {
		return voters
	}
	return members.Without(voters, q.excused)
}
