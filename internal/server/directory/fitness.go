package directory

import (
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// A move to a member whose disk has stalled, or is down to its reserve, goes elsewhere after this long. That is
// as long as for a silent member, so a disk that stalls for a moment costs no copy that is half made.
const unfitJoinerFor = 10 * time.Second

// fitness is what the leader knows of the members' disks. Each says how its own is in every envelope.
type fitness struct {
	unfitSince map[uint64]time.Duration
	passedOver []uint64 // by the planner
}

// watchDisks has the next plan made again whenever other members are to be passed over.
func (m *Machine) watchDisks() {
	now, f := m.host.Now(), &m.fitness
	var passedOver []uint64
	for _, member := range m.state.Members {
		if !usable(member) || m.host.Health(member.Id).TakesReplicas() {
			delete(f.unfitSince, member.Id)
			continue
		}
		if _, known := f.unfitSince[member.Id]; !known {
			f.unfitSince[member.Id] = now
		}
		joins := func(p *wire.Placement) bool { return p.Joining == member.Id }
		if now-f.unfitSince[member.Id] >= unfitJoinerFor || !slices.ContainsFunc(m.state.Placements, joins) {
			passedOver = append(passedOver, member.Id)
		}
	}
	if !slices.Equal(passedOver, f.passedOver) {
		f.passedOver, m.planned = passedOver, 0
	}
}

// seemsLost checks a report by what this node knows itself. One broken link is no reason to move data, nor
// is that together with a short stall. So only the member's own word says that its disk has stalled for long.
func (m *Machine) seemsLost(s *wire.Sighting) bool {
	return m.host.Probe(s.Member) || s.CannotStore && !m.host.Health(s.Member).CanStore()
}
