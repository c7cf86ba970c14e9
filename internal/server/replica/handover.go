package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/election"
	"intentledger/internal/server/replica/raftdriver"
	"intentledger/internal/server/wire"
)

// handOverLasts is the time after which Raft abandons a hand-over.
const handOverLasts = raftdriver.QuorumCheckTicks * election.HeartbeatEvery

// handoff is what came with the last order to campaign.
type handoff struct {
	state *wire.Handoff
	term  uint64 // of the leader that sent it
}

// Leave hands leadership to a follower and ends this replica's campaigns. Call it until
// it reports that nothing is left to hand over.
func (r *Replica) Leave() (done bool) {
	r.leaving = true
	if !r.running() || !r.leads() {
		return true
	}
	return !r.handToAny()
}

func (r *Replica) handToAny() bool { return r.handToFirst(r.placement().Holders()) }

// handsOverOnce tries one hand-over in a term, and reports whether that is under way.
func (r *Replica) handsOverOnce() bool {
	if r.triedHandOverIn != r.term {
		r.triedHandOverIn = r.term
		r.handToAny()
	}
	return r.raft.BasicStatus().LeadTransferee != 0
}

// handToFirst starts a hand-over to the first of these members that can take over, if one can.
func (r *Replica) handToFirst(ids []uint64) bool {
	if !r.running() || !r.leads() {
		return false
	}
	i := slices.IndexFunc(ids, r.mayHandTo)
	if i >= 0 {
		r.raft.HandTo(ids[i])
	}
	return i >= 0
}

// handOverAheadOfDisk orders the successor to campaign as soon as it holds the whole log. Raft would
// give that order only once this leader's own disk has the log too (see holdAck), and a slow disk can
// take longer than a hand-over lasts.
func (r *Replica) handOverAheadOfDisk() {
	if len(r.heldAcks) == 0 {
		return
	}
	successor, last := r.raft.BasicStatus().LeadTransferee, r.log.Last().Index
	holdsAll := func(ack *pb.Message) bool { return ack.GetFrom() == successor && ack.GetIndex() == last }
	if slices.ContainsFunc(r.heldAcks, holdsAll) {
		r.heldAcks = slices.DeleteFunc(r.heldAcks, holdsAll) // so that the order is given once
		r.sendRaft(r.raft.OrderToCampaign(successor))
	}
}

// keepLeadIfSuccessorIsGone ends a hand-over early. The group takes no writes while it lasts.
func (r *Replica) keepLeadIfSuccessorIsGone() {
	if successor := r.raft.BasicStatus().LeadTransferee; successor != 0 && r.host.Gone(successor) {
		r.raft.HandTo(r.self)
	}
}

// HandTo starts to hand leadership to a member, and reports whether it could.
func (r *Replica) HandTo(id uint64) bool { return r.handToFirst([]uint64{id}) }

// mayHandTo reports whether a member could win and serve at once. One that has not applied the
// group's last Config would not even campaign, and the group would wait for it in vain.
func (r *Replica) mayHandTo(id uint64) bool {
	otherVoter := id != r.self && slices.Contains(r.config.Voters, id)
	membersKnown := len(r.unapplied) == 0 && r.config.Index <= r.heartbeat.applied
	return otherVoter && r.caughtUp(id) && !r.host.Leaving(id) && !r.followers.Damaged(id) && membersKnown
}

func (r *Replica) makeHandoff() *wire.Handoff {
	if !r.serving {
		return nil
	}
	return r.machine.HandOff(r.host.Now() + handOverLasts)
}

// takeHandoff returns nil if another leader may have come in between.
func (r *Replica) takeHandoff() *wire.Handoff {
	received := r.handoff
	r.handoff = handoff{}
	if received.term+1 != r.term {
		return nil
	}
	return received.state
}
