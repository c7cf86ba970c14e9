package shard

import "time"

// This file chooses the node to which a group's calls go.

// relayAfter is how long a replica that has lost its leader waits for an election. If none has ended
// by then, the others probably still follow a leader that only this node cannot hear.
const relayAfter = 250 * time.Millisecond

// leaderNews is what a shard has heard of a group's changes of leader.
type leaderNews struct {
	hasLeader    bool          // The replica here knows one.
	lostLeaderAt time.Duration // when it last ceased to
	toldTerm     uint64        // by the answers to forwards
}

func (s *Shard) noteLeaderless(g *group) {
	had := g.hasLeader
	g.hasLeader = g.replica != nil && g.replica.Leader() != 0
	if had && !g.hasLeader {
		g.lostLeaderAt = s.clock.Now
	}
}

func (g *group) hasReplica() bool { return g.replica != nil && g.replica.Active() }

// target is the other node to try for a group, or 0 if it is better to wait. The first choice is the
// leader. The second is any other replica, which relays the call or holds it through an election.
func (s *Shard) target(g *group) uint64 {
	if leader := s.reachableLeader(g); leader != 0 {
		return leader
	}
	if g.hasReplica() && !s.missesLeader(g) {
		return 0
	}
	if hint := g.hint.Load(); s.usable(g, hint) {
		return hint
	}
	replicas := s.dir.Replicas(g.id)
	for i := range replicas {
		if id := replicas[(g.turn+i)%len(replicas)]; s.usable(g, id) {
			return id
		}
	}
	return 0
}

// reachableLeader is the other node that this node's replica follows, if calls can go there, or else 0.
func (s *Shard) reachableLeader(g *group) uint64 {
	if g.hasReplica() && s.usable(g, g.replica.Leader()) {
		return g.replica.Leader()
	}
	return 0
}

// missesLeader reports whether this node's replica hears a majority, and yet has no leader that it can
// reach and no election to wait for.
func (s *Shard) missesLeader(g *group) bool {
	switch leader := g.replica.Leader(); {
	case leader == s.id || s.cutOff(g):
		return false
	case leader == 0:
		return s.clock.Now-g.lostLeaderAt >= relayAfter
	default:
		return !s.link(leader).Status().Silent // A silent one is about to be forgotten.
	}
}

func (s *Shard) usable(g *group, member uint64) bool {
	return member != 0 && member != s.id && !s.avoids(g, member)
}

// avoids reports whether a group's calls must keep away from another member. A suspicion is reason
// enough only with no replica here, since one would hear if anything came of it.
func (s *Shard) avoids(g *group, member uint64) bool {
	peer := s.link(member)
	status := peer.Status()
	if status.Silent || status.Deaf {
		peer.Use() // A peer that is not watched is soon taken to be well again.
		return true
	}
	return status.Suspected && g.replica == nil
}
