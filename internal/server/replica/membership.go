package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// The leader moves its group to the directory's target one logged step at a time: each
// newcomer becomes a learner; once they have caught up, both sets of voters must agree;
// then only the new one; and a last entry settles the plan. Whoever holds that entry knows
// that the old voters are out, so they can erase their replicas.

const reportSettledEvery = 500 * time.Millisecond

type membership struct {
	placement *wire.Placement
	config    *wire.Config   // as applied; empty until a new replica has its snapshot
	unapplied []*wire.Config // later ones in the log

	newcomers map[uint64]uint64 // the nonce of each that has asked
	reportAt  time.Duration
}

// Place tells the replica what the directory now wants.
func (r *Replica) Place(p *wire.Placement) { r.placement = p }

// Plan is the latest of the directory's plans that the replica's log has heard of.
func (r *Replica) Plan() uint64 {
	if n := len(r.unapplied); n > 0 {
		return r.unapplied[n-1].Plan
	}
	return r.config.Plan
}

func decodeConfig(data []byte) *wire.Config {
	c := &wire.Config{}
	if err := c.UnmarshalVT(data); err != nil {
		panic(fmt.Errorf("members of a group: %w: %w", storage.ErrDamaged, err))
	}
	return c
}

func decodeChange(e *pb.Entry) (*pb.ConfChangeV2, *wire.Config) {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(fmt.Errorf("entry %d: %w: %w", e.GetIndex(), storage.ErrDamaged, err))
	}
	config := decodeConfig(change.Context)
	config.Index = e.GetIndex()
	return change, config
}

func confState(c *wire.Config) *pb.ConfState {
	state := &pb.ConfState{Voters: slices.Clone(c.Voters), VotersOutgoing: slices.Clone(c.Outgoing), AutoLeave: new(false)}
	for _, l := range c.Learners {
		state.Learners = append(state.Learners, l.Id)
	}
	return state
}

func voters(c *wire.Config) []uint64 { return union(c.GetVoters(), c.GetOutgoing()) }

func union(a, b []uint64) []uint64 { return append(slices.Clip(a), without(b, a)...) }

func without(a, b []uint64) (rest []uint64) {
	for _, id := range a {
		if !slices.Contains(b, id) {
			rest = append(rest, id)
		}
	}
	return rest
}

func (r *Replica) recoverConfig() {
	r.config = decodeConfig(r.state.Mark().Config)
	next := r.applied.Index + 1
	for end := r.readableBefore(next, r.log.Last().Index+1); next < end; {
		entries, err := r.log.Entries(next, end, maxInflightBytes)
		if err != nil {
			panic(fmt.Errorf("group %d, entry %d: %w", r.group, next, err))
		}
		r.noteConfigs(entries)
		next += uint64(len(entries))
	}
}

// noteConfigs follows an append to the log.
func (r *Replica) noteConfigs(entries []*pb.Entry) {
	r.unapplied = slices.DeleteFunc(r.unapplied, func(c *wire.Config) bool { return c.Index >= entries[0].GetIndex() })
	for _, e := range entries {
		if e.GetType() == pb.EntryConfChangeV2 {
			_, config := decodeChange(e)
			r.unapplied = append(r.unapplied, config)
		}
	}
}

func (r *Replica) applyConfig(e *pb.Entry) {
	change, config := decodeChange(e)
	r.raft.ApplyConfChange(change)
	r.config, r.unapplied = config, r.unapplied[1:]
}

// configs returns the newest Config that is known to be committed, and the later ones.
func (r *Replica) configs() (committed *wire.Config, pending []*wire.Config) {
	_, _, commit := r.log.HardState()
	committed = r.config
	for _, c := range r.unapplied {
		if c.Index <= commit {
			committed = c
		} else {
			pending = append(pending, c)
		}
	}
	return committed, pending
}

// learnCommitted takes a peer's word that a Config is committed, while there is no leader. The
// replica with the longest log votes for no other, so the group would be stuck if it did not
// know that it has become a voter, or if the others did not know that it has left. Raft hears
// of commits only from a leader, so it is shown one for a moment.
func (r *Replica) learnCommitted(from uint64, entry *wire.Position) {
	if r.leader != 0 || r.role == raft.StateCandidate || len(r.unapplied) == 0 || entry.Index < r.unapplied[0].Index {
		return
	}
	if term, err := r.log.Term(entry.Index); err == nil && term == entry.Term {
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &from, Term: new(r.term), Commit: &entry.Index})
		r.forgetLeader()
	}
}

func (r *Replica) noteNewcomer(id, nonce uint64) {
	if r.role == raft.StateLeader && slices.Contains(r.placement.Target, id) && !slices.Contains(voters(r.config), id) {
		if r.newcomers == nil {
			r.newcomers = map[uint64]uint64{}
		}
		r.newcomers[id] = nonce
	}
}

// reconcile takes the next step towards the target, if there is one to take.
func (r *Replica) reconcile() {
	now, plan, target := r.config, r.placement.Plan, r.placement.Target
	if !r.serving || len(r.unapplied) > 0 {
		return
	}
	if len(now.Outgoing) > 0 {
		r.leaveJoint()
		return
	}
	if plan < now.Plan {
		return // this node's copy of the directory is behind
	}
	if plan == now.Plan && now.Settled {
		if r.placement.Moving() && r.host.Now() >= r.reportAt {
			r.reportAt = r.host.Now() + reportSettledEvery
			r.host.Settled(r, plan)
		}
		return
	}
	next := &wire.Config{Plan: plan, Voters: now.Voters, Learners: now.Learners}
	dismiss := func(id uint64) {
		next.Learners = slices.DeleteFunc(slices.Clone(next.Learners), func(l *wire.Learner) bool { return l.Id == id })
	}
	learners, missing := confState(now).Learners, without(target, now.Voters)
	if unwanted := without(learners, target); len(unwanted) > 0 {
		dismiss(unwanted[0])
		r.proposeConfig(next, pb.ConfChangeTransitionAuto, changes(pb.ConfChangeRemoveNode, unwanted[0]))
		return
	}
	for _, id := range missing {
		nonce, asked := r.newcomers[id]
		delete(r.newcomers, id)
		if learner := (&wire.Learner{Id: id, Nonce: nonce}); !slices.Contains(learners, id) ||
			asked && !slices.ContainsFunc(now.Learners, learner.EqualVT) {
			dismiss(id)
			next.Learners = append(next.Learners, learner)
			r.proposeConfig(next, pb.ConfChangeTransitionAuto, changes(pb.ConfChangeAddLearnerNode, id))
			return
		}
	}
	// A learner that holds this Config knows the plan, and so will not be erased under an earlier one.
	ready := func(id uint64) bool {
		return slices.Contains(learners, id) && r.caughtUp(id) && r.progress(id).Match >= now.Index
	}
	switch {
	case len(missing) == 0:
		next.Settled = true
		r.proposeConfig(next, pb.ConfChangeTransitionAuto, changes(pb.ConfChangeUpdateNode, r.self))
	case !slices.ContainsFunc(missing, func(id uint64) bool { return !ready(id) }):
		next.Voters, next.Outgoing, next.Learners = target, now.Voters, nil
		r.proposeConfig(next, pb.ConfChangeTransitionJointExplicit, append(
			changes(pb.ConfChangeAddNode, missing...), changes(pb.ConfChangeRemoveNode, without(now.Voters, target)...)...))
	}
}

// leaveJoint ends the time in which both sets of voters must agree. A leader that is not
// in the new set leaves that to one that is.
func (r *Replica) leaveJoint() {
	if slices.Contains(r.config.Voters, r.self) {
		r.proposeConfig(&wire.Config{Plan: r.config.Plan, Voters: r.config.Voters}, pb.ConfChangeTransitionAuto, nil)
	} else {
		_ = slices.ContainsFunc(r.config.Voters, r.HandTo)
	}
}

func changes(kind pb.ConfChangeType, ids ...uint64) (list []*pb.ConfChangeSingle) {
	for _, id := range ids {
		list = append(list, &pb.ConfChangeSingle{Type: &kind, NodeId: &id})
	}
	return list
}

// proposeConfig may be ignored, during a hand-over. The next heartbeat tries again.
func (r *Replica) proposeConfig(result *wire.Config, how pb.ConfChangeTransition, list []*pb.ConfChangeSingle) {
	_ = r.raft.ProposeConfChange(&pb.ConfChangeV2{Transition: &how, Changes: list, Context: wire.Encode(result)})
}
