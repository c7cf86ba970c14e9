package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"intentledger/internal/server/replica/raftdriver"
	"intentledger/internal/server/replica/standing"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// sendRaft adds to a message what the peer's receiveRaft needs.
func (r *Replica) sendRaft(m *pb.Message) {
	if m.GetType() == pb.MsgApp && len(m.Entries) == 0 && !r.needsProbe(m.GetTo()) {
		return // it only bears the commit index, and so will the next append or heartbeat
	}
	message := wire.NewRaftMessage()
	out := message.GetRaft()
	raftdriver.Encode(m, out)
	out.Damaged = r.couldNotServe()
	switch m.GetType() {
	case pb.MsgAppResp:
		r.noteAck(m)
	case pb.MsgPreVote, pb.MsgPreVoteResp:
		out.Applied = standing.Position(r.applied)
		if m.GetType() == pb.MsgPreVoteResp && !m.GetReject() {
			r.timer.GrantedPreVote()
		}
	case pb.MsgHeartbeat:
		out.Match = max(out.Commit, r.raft.Progress(m.GetTo()).Match)
		out.Lags = out.Match < r.lag.overdue
		out.ReachesAll = r.unreachedVoter() == 0
	case pb.MsgHeartbeatResp:
		out.Idle = r.isIdle()
		if r.wantsSnapshot() && !r.Pulling() {
			out.WantsSnapshot = r.saved
		}
	case pb.MsgTimeoutNow:
		out.Handoff, r.orderedIn = r.makeHandoff(), r.term
	case pb.MsgSnap:
		r.sender.Offered(m.GetTo())
	}
	r.send(m.GetTo(), message)
}

// needsProbe reports whether an empty append could find out something: that the follower's
// log differs, or that the last appends or their acknowledgements were lost.
func (r *Replica) needsProbe(id uint64) bool {
	p := r.raft.Progress(id)
	return p.State != tracker.StateReplicate || p.Match < r.heartbeat.last
}

// receiveRaft applies the rules that the library lacks, and then steps the message. That is reused afterwards.
func (r *Replica) receiveRaft(from uint64, in *wire.RaftMessage) {
	m := r.raft.Decode(from, in)
	current := in.Term >= r.term
	showsLog := m.GetType() == pb.MsgApp || m.GetType() == pb.MsgSnap
	if showsLog && current && (contradictsCommitted(r.applied, in) || contradictsCommitted(r.committedThrough(in.Term), in)) {
		r.host.Diverged(r)
		return
	}
	if in.Applied != nil {
		r.learnCommitted(from, in.Applied)
	}
	switch m.GetType() {
	case pb.MsgApp:
		r.heardLeader(in.Term)
		r.leaderCommit = in.Commit
		if r.answersOldAppend(from, in) {
			return
		}
		r.delayCommit(m)
		if ack, ok := r.raft.FollowDirectly(m); ok {
			r.storeDirectly(m.Entries, ack)
			return
		}
	case pb.MsgHeartbeat:
		if current && r.standing.NoteAcknowledged(in.Match) {
			r.logger.Warn("the log lacks entries that this node has acknowledged, so its machine has gone back in time")
			r.reopen("asking the other voters to vouch for this replica again")
			return
		}
		if current && r.lostAcknowledged(in) {
			r.forceNewTerm(in.Term)
		} else {
			r.heardLeader(in.Term)
		}
		if current {
			r.lag.heard(r.host.Now(), in.Lags)
			r.lag.leaderReachesAll = in.ReachesAll
		}
		r.delayCommit(m)
	case pb.MsgSnap:
		if current {
			r.receiveOffer(from, in)
		}
		return
	case pb.MsgAppResp:
		r.heardFollower(from, in)
		held := r.holdAck(m)
		if held || r.rejectsAcknowledged(from, in) {
			return
		}
	case pb.MsgHeartbeatResp:
		r.heardFollower(from, in)
		if r.leads() && in.Term == r.term {
			r.followers.NoteIdle(from, in.Idle)
			if in.WantsSnapshot > 0 {
				r.offerToDamaged(from, in.WantsSnapshot)
			}
		}
	case pb.MsgPreVote, pb.MsgVote:
		candidate := storage.Point{Index: in.Index, Term: in.LogTerm}
		r.heardCandidate(from, in.Term, candidate)
		if m.GetType() == pb.MsgPreVote && r.leader != 0 {
			r.ignoredPreVote = preVote{from, in.CloneVT()}
		}
		if !r.standing.MayVoteFor(candidate) || m.GetType() == pb.MsgPreVote && r.winsTie(from, candidate) {
			return
		}
	case pb.MsgTimeoutNow:
		if !r.mayCampaign() {
			return
		}
		if current {
			r.handoff = handoff{state: in.Handoff, term: in.Term}
		}
	case pb.MsgTransferLeader:
		if !r.leads() || !r.mayHandTo(from) || !r.host.MayHandBack(r, from) {
			return
		}
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
	default:
		return
	}
	r.raft.Step(m)
}
