package shard

// This file sends clients away from a node that has lost its peers. They still reach it, and hear its
// keep-alives, so they would otherwise wait here long after the majority had elected new leaders.

// cutOff reports whether this node hears no majority of a group. Its clients should then
// try another node rather than wait here.
func (s *Shard) cutOff(g *group) bool {
	replicas, heard := s.dir.Replicas(g.id), 0
	for _, id := range replicas {
		if !s.Silent(id) {
			heard++
		}
	}
	return heard <= len(s.dir.Placements[g.id].Target)/2 || s.justCutOff(g)
}

// justCutOff reports whether a majority of a group has stopped answering, all within the last moments. They are
// then probably electing a leader without this node. A member that has been silent for longer does not count:
// with one of three down, a stall of the second leaves clients no better place to go.
func (s *Shard) justCutOff(g *group) bool {
	voters, lost, overdue := s.dir.Placements[g.id].Target, 0, false
	for _, id := range voters {
		if id == s.id {
			continue
		}
		if peer := s.link(id).Status(); peer.Suspected && !peer.Silent {
			lost++
			overdue = overdue || peer.Overdue // Any sooner, this node may only have been slow to read its sockets.
		}
	}
	return overdue && lost > len(voters)/2
}

// resignIfCutOff gives back the calls that wait at this shard's leaders, about 350 ms before their own timers would.
func (s *Shard) resignIfCutOff() {
	for _, r := range s.replicas {
		if s.justCutOff(&s.groups[r.Group()]) {
			r.Resign()
			s.recheckForwards()
		}
	}
}
