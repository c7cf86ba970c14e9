package directory

import (
	"cmp"
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	// maxMoves is how many groups that are on the move a node may be asked to join.
	maxMoves = 3
	// A round repairs one group in groupsPerStart, or else leastStarts. Each start costs dials, a snapshot and a change of
	// members, and a lost rack's hundreds in one second held up more work than its loss did. Large copies still run side by side.
	groupsPerStart, leastStarts = 200, 6
	// maxChains bounds a round's hand-overs of leaderships. Each chain costs a pass over all groups.
	maxChains = 24
)

func usable(m *v1.Member) bool { return !m.Draining && !m.Lost && !m.Removed }

// planner works on a copy of the targets. Its slices are indexed by member id.
type planner struct {
	d          *wire.Directory
	targets    [][]uint64
	busy       []bool // by group: moving, or changed in this round
	load       []int  // replicas of partitions; the directory weighs little
	joining    []int  // groups on the move
	peers      []map[uint64]int
	rack, site []int // numbered, since the inner loops compare them
	siteRank   []int
	usable     []uint64          // may be given replicas
	perRack    []uint64          // one usable node of each rack
	starts     int               // the moves that this round may still start
	first      []*wire.Placement // as init made them, once that is needed
	filling    bool              // a node below the mean is on its way up
}

// Plan returns the next targets to set, most urgent first: replicas leave nodes that are
// lost or draining; then sites and racks that hold too many of a group; then the fullest nodes. Once
// nothing moves, leaders are evened out within the leading site. It returns none when the cluster is in order.
// Absent members keep what they hold, but are given nothing, and moves to them go elsewhere.
// The moves of stalled groups keep no other from starting.
func Plan(d *wire.Directory, stalled map[uint32]Stall, absent ...uint64) []*wire.Target {
	p := newPlanner(d, absent...)
	for group := range stalled {
		p.joining[d.Placements[group].Joining]--
	}
	p.repair(stalled)
	p.fill()
	if !p.filling {
		p.balance()
	}
	p.preferSites()
	if !slices.Contains(p.busy, true) {
		for chains := 0; chains < maxChains && p.balanceLeaders(); chains++ {
		}
	}
	var changed []*wire.Target
	for group, target := range p.targets {
		if !slices.Equal(target, d.Placements[group].Target) {
			changed = append(changed, &wire.Target{Group: uint32(group), Members: target})
		}
	}
	return changed
}

func newPlanner(d *wire.Directory, absent ...uint64) *planner {
	size := len(d.Members) + 1
	p := &planner{d: d, load: make([]int, size), joining: make([]int, size), peers: make([]map[uint64]int, size)}
	p.starts = max(len(d.Placements)/groupsPerStart, leastStarts)
	p.rack, p.site, p.siteRank = make([]int, size), make([]int, size), make([]int, size)
	racks, sites := map[place]int{}, map[string]int{}
	for _, m := range d.Members {
		at := placeOf(m)
		racks[at], sites[at.site] = cmp.Or(racks[at], len(racks)+1), cmp.Or(sites[at.site], len(sites)+1)
		p.peers[m.Id], p.rack[m.Id], p.site[m.Id], p.siteRank[m.Id] = map[uint64]int{}, racks[at], sites[at.site], SiteRank(d, m.Id)
		if usable(m) && !slices.Contains(absent, m.Id) {
			p.usable = append(p.usable, m.Id)
			if !p.sharesRack(m.Id, p.perRack) {
				p.perRack = append(p.perRack, m.Id)
			}
		}
	}
	for group, placement := range d.Placements {
		p.targets, p.busy = append(p.targets, slices.Clone(placement.Target)), append(p.busy, placement.Moving())
		p.count(group, 1)
		p.joining[placement.Joining]++
	}
	return p
}

func (p *planner) count(group, by int) {
	for _, a := range p.targets[group] {
		if uint32(group) != Group {
			p.load[a] += by
		}
		for _, b := range p.targets[group] {
			p.peers[a][b] += by
		}
	}
}

func (p *planner) member(id uint64) *v1.Member { return p.d.Members[id-1] }

func (p *planner) mayJoin(id uint64) bool { return p.starts > 0 && p.joining[id] < maxMoves }

// replacement picks the node to take a member's place in a group, or returns 0. It must
// be no closer to the rest of the group than the best node would, even one that is too
// busy for now, and must hold at most maxLoad replicas. The emptiest wins, and then the one
// that needs the fewest new peers, which keeps every node's peers few.
func (p *planner) replacement(group int, old uint64, maxLoad int) (best uint64, crowd int) {
	rest := p.without(group, old)
	friends := make([]uint8, len(p.load)) // how many of the rest a node has as peers
	for _, other := range rest {
		for id, groups := range p.peers[other] {
			friends[id] += uint8(min(groups, 1))
		}
	}
	emptiest := p.leastCloseness(rest)
	crowd = math.MaxInt
	for _, id := range p.usable {
		free := p.load[id] <= maxLoad && p.mayJoin(id)
		better := free && (best == 0 || p.load[id] < p.load[best] || p.load[id] == p.load[best] && friends[id] > friends[best])
		if !better && crowd == emptiest || id == old || slices.Contains(rest, id) {
			continue
		}
		switch shared := p.closeness(id, rest); {
		case shared == crowd && better, shared < crowd && free:
			best, crowd = id, shared
		case shared < crowd:
			best, crowd = 0, shared
		}
	}
	return best, crowd
}

// closeness adds up that of a node to each of the others in a set.
func (p *planner) closeness(id uint64, set []uint64) (sum int) {
	for _, other := range set {
		switch {
		case other == id:
		case p.rack[other] == p.rack[id]:
			sum += sameSite + sameRack
		case p.site[other] == p.site[id]:
			sum += sameSite
		}
	}
	return sum
}

func (p *planner) sharesRack(id uint64, set []uint64) bool {
	return slices.ContainsFunc(set, func(other uint64) bool { return p.rack[other] == p.rack[id] })
}

// leastCloseness is the least to a set that a further node in any usable rack would have.
func (p *planner) leastCloseness(set []uint64) int {
	least := math.MaxInt
	for _, id := range p.perRack {
		sum := p.closeness(id, set)
		if slices.Contains(set, id) { // It stands for its rack.
			sum += sameSite + sameRack
		}
		if least = min(least, sum); least == 0 {
			break
		}
	}
	return least
}

func (p *planner) without(group int, member uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(p.targets[group]), func(id uint64) bool { return id == member })
}

// strangers counts the new peers that a node would have beside others.
func (p *planner) strangers(id uint64, others []uint64) (count int) {
	for _, other := range others {
		if p.peers[id][other] == 0 {
			count++
		}
	}
	return count
}

// move puts the newcomer last, so that a member with the data leads meanwhile.
func (p *planner) move(group int, old, fresh uint64) {
	p.count(group, -1)
	p.targets[group] = append(slices.DeleteFunc(p.targets[group], func(id uint64) bool { return id == old }), fresh)
	p.count(group, 1)
	p.busy[group] = true
	p.joining[fresh]++
	p.starts--
}

func (p *planner) repair(stalled map[uint32]Stall) {
	for group, target := range p.targets {
		// A group that is moving waits, unless it moves to a member that should be given nothing, or is in need of repair
		// and cannot reach that member. A move that only evens the load would be planned again at once.
		i := slices.IndexFunc(target, func(id uint64) bool {
			if p.busy[group] {
				cutOff := stalled[uint32(group)] == CutOffFromJoiner && p.needsRepair(group)
				joining := p.d.Placements[group].Joining // A group that has been listed again has none.
				return id == joining && (cutOff || !slices.Contains(p.usable, id)) || joining == 0 && p.member(id).Removed
			}
			return p.member(id).Lost
		})
		if i < 0 && !p.busy[group] {
			i = slices.IndexFunc(target, func(id uint64) bool { return !usable(p.member(id)) })
		}
		if i < 0 || p.starts <= 0 || !p.busy[group] && p.mostAreLost(target) {
			continue
		}
		// With too few racks left this crowds one, which is still safer than a missing replica.
		if fresh, _ := p.replacement(group, target[i], len(p.targets)); fresh != 0 {
			p.move(group, target[i], fresh)
		}
	}
}

func (p *planner) needsRepair(group int) bool {
	return slices.ContainsFunc(p.d.Placements[group].Holders(), func(id uint64) bool { return !usable(p.member(id)) })
}

// mostAreLost counts no removed member, since a group goes on without those.
func (p *planner) mostAreLost(ids []uint64) bool {
	lost := 0
	for _, id := range ids {
		if m := p.member(id); m.Lost && !m.Removed {
			lost++
		}
	}
	return lost > len(ids)/2
}

func (p *planner) balance() {
	if len(p.usable) == 0 || p.starts <= 0 {
		return
	}
	least := p.load[slices.MinFunc(p.usable, func(a, b uint64) int { return cmp.Compare(p.load[a], p.load[b]) })]
	for group, target := range p.targets {
		if p.busy[group] || slices.ContainsFunc(target, func(id uint64) bool { return !usable(p.member(id)) }) {
			continue
		}
		// The preferred leader goes last, other things being equal.
		fullest := slices.Clone(target)
		slices.Reverse(fullest)
		slices.SortStableFunc(fullest, func(a, b uint64) int { return cmp.Compare(p.load[b], p.load[a]) })
		for _, old := range fullest {
			shared := p.closeness(old, target)
			var fresh uint64
			if shared > 0 && shared > p.leastCloseness(p.without(group, old)) {
				if id, crowd := p.replacement(group, old, len(p.targets)); crowd < shared {
					fresh = id
				}
			}
			if fresh == 0 && uint32(group) != Group && p.load[old] >= least+2 {
				if id, crowd := p.replacement(group, old, p.load[old]-2); crowd <= shared {
					fresh = id
				}
			}
			if fresh != 0 {
				p.move(group, old, fresh)
				break
			}
		}
	}
}

// balanceLeaders passes leaderships along one chain of partitions, from a node to one that
// leads at least two fewer, and reports whether it found such a chain.
func (p *planner) balanceLeaders() bool {
	leads := make([][]int, len(p.load))
	for group := 1; group < len(p.targets); group++ {
		leads[p.targets[group][0]] = append(leads[p.targets[group][0]], group)
	}
	busiest := slices.SortedStableFunc(slices.Values(p.usable), func(a, b uint64) int { return cmp.Compare(len(leads[b]), len(leads[a])) })
	// What a busier node cannot use, no other can, so nothing is searched twice.
	reachedBy := map[uint64]int{}
	for _, start := range busiest {
		if _, seen := reachedBy[start]; seen {
			continue
		}
		reachedBy[start] = 0
		for queue := []uint64{start}; len(queue) > 0; queue = queue[1:] {
			for _, group := range leads[queue[0]] {
				for _, id := range p.targets[group] {
					if _, seen := reachedBy[id]; seen || !usable(p.member(id)) || p.siteRank[id] != p.siteRank[start] {
						continue
					}
					reachedBy[id], queue = group, append(queue, id)
					if len(leads[id]) <= len(leads[start])-2 {
						p.passAlong(id, reachedBy)
						return true
					}
				}
			}
		}
	}
	return false
}

func (p *planner) passAlong(to uint64, reachedBy map[uint64]int) {
	for reachedBy[to] != 0 {
		target := p.targets[reachedBy[to]]
		at := slices.Index(target, to)
		to, target[0], target[at] = target[0], to, target[0]
	}
}
