package members

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// Mover is a leader's part in a move. It takes the group to the directory's target one logged step
// at a time:
//
//  1. Each newcomer becomes a learner.
//  2. Once they have all caught up, the group is joint: both sets of voters must agree.
//  3. Only the new set votes.
//  4. A last entry settles the plan. Whoever holds it knows that the old voters are out, so they
//     can erase their replicas.
//
// The zero value is ready for use.
type Mover struct {
	nonces map[uint64]uint64 // of each newcomer that has asked since its last step
}

// Asked notes the nonce of a member's present start. A newcomer takes part only once a Config names
// that nonce, so one that has restarted is made a learner again.
func (m *Mover) Asked(current *wire.Config, p *wire.Placement, id, nonce uint64) {
	if !slices.Contains(p.Target, id) || Votes(current, id) {
		return
	}
	if m.nonces == nil {
		m.nonces = map[uint64]uint64{}
	}
	m.nonces[id] = nonce
}

// Next returns step 1, 2 or 4, or nil while a learner is not ready to vote. current must be neither
// joint nor of a later plan than p.
func (m *Mover) Next(current *wire.Config, p *wire.Placement, self uint64, ready func(learner uint64) bool) *pb.ConfChangeV2 {
	next := &wire.Config{Plan: p.Plan, Voters: current.Voters, Learners: current.Learners}
	if unwanted := Without(learners(current), p.Target); len(unwanted) > 0 {
		next.Learners = withoutLearner(current, unwanted[0])
		return change(next, pb.ConfChangeTransitionAuto, each(pb.ConfChangeRemoveNode, unwanted[0]))
	}
	newcomers := Without(p.Target, current.Voters)
	if learner := m.nextLearner(current, newcomers); learner != nil {
		next.Learners = append(withoutLearner(current, learner.Id), learner)
		return change(next, pb.ConfChangeTransitionAuto, each(pb.ConfChangeAddLearnerNode, learner.Id))
	}
	if len(newcomers) == 0 {
		next.Settled = true
		return change(next, pb.ConfChangeTransitionAuto, each(pb.ConfChangeUpdateNode, self))
	}
	for _, id := range newcomers {
		if !ready(id) {
			return nil
		}
	}
	next.Voters, next.Outgoing, next.Learners = p.Target, current.Voters, nil
	added := each(pb.ConfChangeAddNode, newcomers...)
	removed := each(pb.ConfChangeRemoveNode, Without(current.Voters, p.Target)...)
	return change(next, pb.ConfChangeTransitionJointExplicit, append(added, removed...))
}

// nextLearner returns the first newcomer that is no learner yet, or is one under another nonce.
func (m *Mover) nextLearner(current *wire.Config, newcomers []uint64) *wire.Learner {
	for _, id := range newcomers {
		nonce, asked := m.nonces[id]
		delete(m.nonces, id)
		learner := &wire.Learner{Id: id, Nonce: nonce}
		restarted := asked && !slices.ContainsFunc(current.Learners, learner.EqualVT)
		if restarted || !slices.Contains(learners(current), id) {
			return learner
		}
	}
	return nil
}

// LeaveJoint returns step 3.
func LeaveJoint(current *wire.Config) *pb.ConfChangeV2 {
	return change(&wire.Config{Plan: current.Plan, Voters: current.Voters}, pb.ConfChangeTransitionAuto, nil)
}

func withoutLearner(c *wire.Config, id uint64) []*wire.Learner {
	return slices.DeleteFunc(slices.Clone(c.Learners), func(l *wire.Learner) bool { return l.Id == id })
}

func each(kind pb.ConfChangeType, ids ...uint64) (list []*pb.ConfChangeSingle) {
	for _, id := range ids {
		list = append(list, &pb.ConfChangeSingle{Type: &kind, NodeId: &id})
	}
	return list
}

func change(result *wire.Config, how pb.ConfChangeTransition, list []*pb.ConfChangeSingle) *pb.ConfChangeV2 {
	return &pb.ConfChangeV2{Transition: &how, Changes: list, Context: wire.Encode(result)}
}
