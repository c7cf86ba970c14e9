package directory

import "slices"

// fill lets each node that is well below the mean choose its groups, from nodes above it, so
// that it settles in one neighbourhood. Groups that chose nodes would scatter its peers.
func (p *planner) fill() {
	if slices.ContainsFunc(p.targets, func(target []uint64) bool { return crowding(p.d, target) > max(len(target)/2, 1) }) {
		return // The moves that end the crowding come first, and fill nodes as well.
	}
	mean := (len(p.targets) - 1) * len(p.targets[Group]) / max(len(p.usable), 1)
	for _, id := range p.usable {
		for p.load[id] < mean-1 {
			group, old := p.nearestSurplus(id, mean)
			if group == 0 {
				break
			}
			if p.filling = true; p.joining[id] >= maxMoves {
				break
			}
			p.move(group, old, id)
		}
	}
}

// nearestSurplus finds a partition in which a node could replace one that is above the mean,
// and share its rack with no other replica. It returns 0 if there is none.
func (p *planner) nearestSurplus(id uint64, mean int) (best int, old uint64) {
	fewest := 0
	for group, target := range p.targets {
		if group == 0 || p.busy[group] {
			continue
		}
		for _, from := range slices.Backward(target) {
			if p.load[from] <= mean {
				continue
			}
			var room [4]uint64
			rest, fits := room[:0], true
			for _, other := range target {
				if other != from {
					rest, fits = append(rest, other), fits && usable(p.member(other)) && p.member(other).Rack != p.member(id).Rack
				}
			}
			if !fits {
				continue
			}
			if strangers := p.strangers(id, rest); best == 0 || strangers < fewest {
				best, old, fewest = group, from, strangers
			}
		}
	}
	return best, old
}
