package directory

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	partitionsPerNode = 4
	// MaxPartitions keeps the map, which every node and client holds, small.
	MaxPartitions = 8192
)

// Create lays a new cluster out over members, and gives them their ids. There must be at
// least as many of them as replicas.
func Create(cluster string, members []*v1.Member, partitions, replicas int) *wire.Directory {
	slices.SortFunc(members, func(a, b *v1.Member) int { return cmp.Compare(a.Name, b.Name) })
	for i, m := range members {
		m.Id = uint64(i) + 1
	}
	if partitions == 0 {
		partitions = min(partitionsPerNode*len(members), MaxPartitions)
	}
	ring := interleave(members)
	d := &wire.Directory{Cluster: cluster, Version: 1, Members: members}
	d.Placements = []*wire.Placement{{Target: copyset(ring, 0, replicas), Plan: 1, Settled: 1}}
	sets := copysets(ring, replicas)
	for p := range partitions {
		// Each round over the ring has another of a copyset's nodes lead, or succeed the
		// leader, so a lost node's work is spread over all its peers.
		round := p / len(ring)
		set := slices.Clone(sets[p%len(ring)])
		set = append(set[round%replicas:], set[:round%replicas]...)
		if round%2 == 1 {
			slices.Reverse(set[1:])
		}
		d.Placements = append(d.Placements, &wire.Placement{
			FirstHash: FirstHash(p, partitions),
			Target:    set, Plan: 1, Settled: 1,
		})
	}
	return d
}

// FirstHash is where the range of a partition begins, if they are counted from 0.
func FirstHash(place, partitions int) uint64 {
	return math.MaxUint64 / uint64(partitions) * uint64(place)
}

// First returns version 1 of a directory.
func First(d *wire.Directory) *wire.Directory {
	var founders []*v1.Member
	for _, m := range d.Members[:len(d.Founders)] {
		founders = append(founders, &v1.Member{Name: m.Name, Site: m.Site, Rack: m.Rack, Addr: m.Addr, PeerAddr: m.PeerAddr})
	}
	first := Create(d.Cluster, founders, len(d.Placements)-1, len(d.Placements[Group].Target))
	first.Founders, first.RestoredFrom = d.Founders, d.RestoredFrom
	if d.Origin != nil {
		first.Origin = &v1.Origin{Predecessors: d.Origin.Predecessors, PredecessorPartitions: d.Origin.PredecessorPartitions}
	}
	first.Level, first.FoundingLevel = d.FoundingLevel, d.FoundingLevel
	return first
}

// CheckShape says what is wrong with a request for a cluster, whatever its members.
func CheckShape(partitions, replicas uint32) error {
	if replicas != 1 && replicas != 3 && replicas != 5 {
		return fmt.Errorf("replicas: must be 1, 3 or 5, not %d", replicas)
	}
	if partitions > MaxPartitions {
		return fmt.Errorf("partitions: must be at most %d, not %d", MaxPartitions, partitions)
	}
	return nil
}

// interleave orders members so that each site is spread evenly around a ring, and each rack among its site's places.
func interleave(members []*v1.Member) []*v1.Member {
	byRack := spread(members, func(m *v1.Member) string { return m.Site + "/" + m.Rack })
	return spread(byRack, func(m *v1.Member) string { return placeOf(m).site })
}

// spread keeps the order of the members that have one label.
func spread(members []*v1.Member, label func(*v1.Member) string) []*v1.Member {
	size, seen, at := map[string]int{}, map[string]int{}, map[uint64]float64{}
	for _, m := range members {
		size[label(m)]++
	}
	for _, m := range members {
		at[m.Id] = (float64(seen[label(m)]) + 0.5) / float64(size[label(m)])
		seen[label(m)]++
	}
	return slices.SortedStableFunc(slices.Values(members), func(a, b *v1.Member) int {
		return cmp.Or(cmp.Compare(at[a.Id], at[b.Id]), cmp.Compare(label(a), label(b)))
	})
}

// copysets returns a copyset that starts at each member. If the sites allow, the ring is cut into
// rings as small as a group, and the last takes what is left over. A node then shares all its
// groups, and so its packets and syncs, with the same few peers.
func copysets(ring []*v1.Member, n int) (sets [][]uint64) {
	rings := slices.Collect(slices.Chunk(ring, n))[:len(ring)/n]
	rings[len(rings)-1] = ring[(len(rings)-1)*n:]
	if slices.ContainsFunc(rings, sharesSite) {
		rings = [][]*v1.Member{ring}
	}
	for _, ring := range rings {
		for start := range ring {
			sets = append(sets, copyset(ring, start, n))
		}
	}
	return sets
}

func sharesSite(members []*v1.Member) bool {
	sites := map[string]bool{}
	for _, m := range members {
		sites[placeOf(m).site] = true
	}
	return len(sites) < len(members)
}

// copyset takes the nearest n members from a place on the ring, with as few in one site, and then in one
// rack, as there can be. A node's Raft peers are thus its neighbours, however large the cluster.
func copyset(ring []*v1.Member, start, n int) (set []uint64) {
	var taken []place
	for len(set) < n {
		var best *v1.Member
		for i, least := 0, math.MaxInt; i < len(ring) && least > 0; i++ {
			m, crowd := ring[(start+i)%len(ring)], 0
			for _, other := range taken {
				crowd += closeness(placeOf(m), other)
			}
			if crowd < least && !slices.Contains(set, m.Id) {
				best, least = m, crowd
			}
		}
		set, taken = append(set, best.Id), append(taken, placeOf(best))
	}
	return set
}
