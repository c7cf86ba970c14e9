package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// handOver is what came with the last order to campaign.
type handOver struct {
	bequest      *wire.Bequest
	bequeathedIn uint64 // the term
}

// Leave hands leadership to a follower and ends this replica's campaigns. Call it until
// it reports that nothing is left to hand over.
func (r *Replica) Leave() (done bool) {
	r.leaving = true
	if !r.running() || r.role != raft.StateLeader {
		return true
	}
	return !r.handToAny()
}

func (r *Replica) handToAny() bool { return slices.ContainsFunc(r.placement.Holders(), r.HandTo) }

// mayHandTo reports whether a member could win and serve at once. One that has not applied the
// group's last Config would not even campaign, and the group would wait for it in vain.
func (r *Replica) mayHandTo(id uint64) bool {
	return id != r.self && slices.Contains(r.config.Voters, id) && r.caughtUp(id) && !r.host.Leaving(id) &&
		!r.followerDamaged[id] && len(r.unapplied) == 0 && r.config.Index <= r.appliedAtBeat
}

// HandTo starts to hand leadership to a member, and reports whether it could.
func (r *Replica) HandTo(id uint64) bool {
	may := r.running() && r.role == raft.StateLeader && r.mayHandTo(id)
	if may {
		r.step(&pb.Message{Type: pb.MsgTransferLeader.Enum(), From: &id})
	}
	return may
}

// bequeath gives the machine the time after which Raft abandons a hand-over.
func (r *Replica) bequeath() *wire.Bequest {
	if !r.serving {
		return nil
	}
	return r.machine.Bequeath(r.host.Now() + quorumCheckTicks*heartbeatEvery)
}

// takeBequest returns nil if another leader may have come in between.
func (r *Replica) takeBequest() *wire.Bequest {
	h := r.handOver
	if r.handOver = (handOver{}); h.bequeathedIn+1 != r.term {
		return nil
	}
	return h.bequest
}
