// Package members says who belongs to a Raft group, and which change of members comes next.
//
// A wire.Config is the state. The entry that changes it holds the result, so no replica has to work
// that out. Nothing here has any effect.
package members

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Decode reads a stored Config. It panics with storage.ErrDamaged if that is malformed.
func Decode(data []byte) *wire.Config {
	c := &wire.Config{}
	if err := c.UnmarshalVT(data); err != nil {
		panic(fmt.Errorf("members of a group: %w: %w", storage.ErrDamaged, err))
	}
	return c
}

// DecodeChange reads an entry that changes the members, and returns the change and its result.
func DecodeChange(e *pb.Entry) (*pb.ConfChangeV2, *wire.Config) {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(fmt.Errorf("entry %d: %w: %w", e.GetIndex(), storage.ErrDamaged, err))
	}
	config := Decode(change.Context)
	config.Index = e.GetIndex()
	return change, config
}

// ConfState is a Config as the Raft library has it, less any excused voters.
func ConfState(c *wire.Config, excused ...uint64) *pb.ConfState {
	return &pb.ConfState{
		Voters: Without(c.Voters, excused), VotersOutgoing: Without(c.Outgoing, excused), Learners: learners(c), AutoLeave: new(false),
	}
}

func learners(c *wire.Config) (ids []uint64) {
	for _, l := range c.GetLearners() {
		ids = append(ids, l.Id)
	}
	return ids
}

// Voters lists all who vote, the outgoing ones included. c may be nil.
func Voters(c *wire.Config) []uint64 { return Union(c.GetVoters(), c.GetOutgoing()) }

// Votes reports whether a member is among Voters.
func Votes(c *wire.Config, id uint64) bool {
	return slices.Contains(c.GetVoters(), id) || slices.Contains(c.GetOutgoing(), id)
}

// Learns reports whether a member is among a Config's learners.
func Learns(c *wire.Config, id uint64) bool { return slices.Contains(learners(c), id) }

// Promoted returns a Config in which a learner is one more voter.
func Promoted(c *wire.Config, learner uint64) *wire.Config {
	return &wire.Config{Voters: Union(c.Voters, []uint64{learner}), Learners: withoutLearner(c, learner)}
}

// Overtaken reports whether a Config cannot follow a committed one, which may be nil. Its index may be
// the higher, if its leader was cut off. But no log goes back to an earlier plan, or on with one that it has settled.
func Overtaken(c, committed *wire.Config) bool {
	return c.Index <= committed.GetIndex() || c.Plan < committed.GetPlan() || c.Plan == committed.GetPlan() && committed.GetSettled()
}

// Union returns a, followed by the ids that only b has. The result may be a itself.
func Union(a, b []uint64) []uint64 { return append(slices.Clip(a), Without(b, a)...) }

// Without returns a new list of the ids that only a has.
func Without(a, b []uint64) (rest []uint64) {
	for _, id := range a {
		if !slices.Contains(b, id) {
			rest = append(rest, id)
		}
	}
	return rest
}

// Unapplied is the Configs in a log that are not in effect yet, oldest first.
type Unapplied []*wire.Config

// Append follows an append to the log, which replaces any entries at the same or a later index.
func (u Unapplied) Append(entries []*pb.Entry) Unapplied {
	u = slices.DeleteFunc(u, func(c *wire.Config) bool { return c.Index >= entries[0].GetIndex() })
	for _, e := range entries {
		if e.GetType() == pb.EntryConfChangeV2 {
			_, config := DecodeChange(e)
			u = append(u, config)
		}
	}
	return u
}

// Split returns the newest Config that is committed, which may be the applied one, and the later ones.
func (u Unapplied) Split(applied *wire.Config, commit uint64) (committed *wire.Config, pending []*wire.Config) {
	committed = applied
	for _, c := range u {
		if c.Index <= commit {
			committed = c
		} else {
			pending = append(pending, c)
		}
	}
	return committed, pending
}
