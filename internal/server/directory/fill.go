package directory

import "slices"

// fill lets each node that is below the mean choose its groups, from nodes above it, so
// that it settles in one neighbourhood. Groups that chose nodes would scatter its peers.
func (p *planner) fill() {
	if slices.ContainsFunc(p.targets, func(target []uint64) bool { return crowding(p.d, target, sameSite+sameRack) > max(len(target)/2, 1) }) {
		return // The moves that end the crowding come first, and fill nodes as well.
	}
	mean := (len(p.targets) - 1) * len(p.targets[Group]) / max(len(p.usable), 1)
	held := make([][]int, len(p.load)) // by member: its groups, as they were before these moves
	for group, target := range p.targets {
		for _, id := range target {
			held[id] = append(held[id], group)
		}
	}
	for _, id := range p.usable {
		for p.load[id] < mean {
			group, old := p.formerPlace(id, mean)
			if group == 0 {
				group, old = p.nearestSurplus(id, mean, held)
			}
			if group == 0 {
				break
			}
			p.filling = true
			if p.joining[id] >= maxMoves {
				break
			}
			p.move(group, old, id)
		}
	}
}

// formerPlace finds a partition that a founder began with, and the member that has its place there. So a
// rack that returns makes the first small sets of peers again, which share their packets. It returns 0 if there is none.
func (p *planner) formerPlace(id uint64, mean int) (group int, old uint64) {
	if founders := len(p.d.Founders); id > uint64(founders) || founders < len(p.targets[Group]) {
		return 0, 0
	}
	if p.first == nil {
		p.first = First(p.d).Placements
	}
	for group, first := range p.first {
		if !slices.Contains(first.Target, id) {
			continue
		}
		for _, from := range p.targets[group] {
			if !slices.Contains(first.Target, from) && p.mayReplace(group, from, id, mean) {
				return group, from
			}
		}
	}
	return 0, 0
}

// nearestSurplus finds the first of the partitions that would bring a node the fewest new
// peers, and the member to replace there. It returns 0 if there is none.
func (p *planner) nearestSurplus(id uint64, mean int, held [][]int) (best int, old uint64) {
	// Only a peer's groups can do better than all strangers.
	fewest := len(p.targets[Group]) - 1
	for peer := range p.peers[id] {
		for _, group := range held[peer] {
			if from, strangers := p.surplus(group, id, mean); from != 0 && (strangers < fewest || strangers == fewest && group < best) {
				best, old, fewest = group, from, strangers
			}
		}
	}
	for group := 1; old == 0 && group < len(p.targets); group++ {
		old, _ = p.surplus(group, id, mean)
		if old != 0 {
			best = group
		}
	}
	return best, old
}

// surplus finds the member of a partition that a node may replace, and have the fewest new peers. It returns 0 if there is none.
func (p *planner) surplus(group int, id uint64, mean int) (old uint64, fewest int) {
	for _, from := range slices.Backward(p.targets[group]) {
		if !p.mayReplace(group, from, id, mean) {
			continue
		}
		if strangers := p.strangers(id, p.without(group, from)); old == 0 || strangers < fewest {
			old, fewest = from, strangers
		}
	}
	return old, fewest
}

// mayReplace reports whether a member of a partition is above the mean, and a node in its place would share its
// rack with no other replica, and its site with no more.
func (p *planner) mayReplace(group int, from, id uint64, mean int) bool {
	if group == 0 || p.busy[group] || p.load[from] <= mean {
		return false
	}
	var room [4]uint64
	rest, fits := room[:0], true
	for _, other := range p.targets[group] {
		if other != from {
			rest, fits = append(rest, other), fits && p.rack[other] != p.rack[id] && usable(p.member(other))
		}
	}
	return fits && p.closeness(id, rest) <= p.closeness(from, rest)
}
