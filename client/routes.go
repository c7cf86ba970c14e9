package client

import (
	"cmp"
	"slices"
	"sync/atomic"

	v1 "intentledger/api/intentledger/v1"
)

// table is one GetRoutes answer. Only its leader hints change once it is published, and
// nothing depends on them for more than speed: any node serves any request.
type table struct {
	source      *v1.GetRoutesResponse
	routes      []route // Parallel to source.Routes.
	members     []*node
	byID        map[uint64]*node
	racks       map[*node]string // Of the members that are neither lost nor removed.
	spansSites  bool
	leadingSite string // It may be empty.
	cluster     *cluster
	stale       atomic.Bool // A result named a member that is not here.
}

// route is one partition's part of a table.
type route struct {
	table    *table
	replicas []*node
	leader   atomic.Pointer[node]
}

// newTable needs c.mu.
func newTable(source *v1.GetRoutesResponse, c *cluster) *table {
	t := &table{
		source:     source,
		routes:     make([]route, len(source.Routes)),
		byID:       map[uint64]*node{},
		racks:      map[*node]string{},
		cluster:    c,
		spansSites: spansSites(source.Members),
	}
	oneRack := !slices.ContainsFunc(source.Members, func(m *v1.Member) bool { return m.Rack != source.Members[0].Rack })
	for _, m := range source.Members {
		n := c.nodeAt(m.Addr)
		t.members = append(t.members, n)
		switch t.byID[m.Id] = n; {
		case m.Lost || m.Removed:
		case t.spansSites:
			t.racks[n] = cmp.Or(m.Site, m.Rack, m.Addr)
		case oneRack || m.Rack == "": // Each node then counts as a rack.
			t.racks[n] = m.Addr
		default:
			t.racks[n] = m.Rack
		}
	}
	for i, from := range source.Routes {
		r := &t.routes[i]
		r.table = t
		for _, id := range from.Replicas {
			if n := t.byID[id]; n != nil {
				r.replicas = append(r.replicas, n)
				r.leader.CompareAndSwap(nil, n)
			}
		}
		if n := t.byID[from.Leader]; n != nil {
			r.leader.Store(n)
		}
	}
	t.leadingSite = t.findLeadingSite()
	return t
}

func (t *table) find(name string) *route {
	return &t.routes[v1.FindRoute(t.source.Routes, name)]
}

// rackOf is empty for an address that is not a working member's. t may be nil.
func (t *table) rackOf(n *node) string {
	if t == nil {
		return ""
	}
	return t.racks[n]
}

// addsRack reports whether n is in a rack that none of the links leads to.
func (t *table) addsRack(n *node, links []*link) bool {
	rack := t.rackOf(n)
	return rack != "" && !slices.ContainsFunc(links, func(l *link) bool { return t.racks[l.node] == rack })
}

// needsStandby is true unless the links are known to lead to two racks.
func (t *table) needsStandby(links []*link) bool {
	first := slices.IndexFunc(links, func(l *link) bool { return t.rackOf(l.node) != "" })
	return first < 0 || !slices.ContainsFunc(links, func(l *link) bool { return t.addsRack(l.node, links[first:first+1]) })
}

// pick returns the link to the leader if that is up, and otherwise that to the
// home. After a failure it prefers a replica, and any node outside the rack of the one that failed,
// since a rack fails as a whole. It returns avoid, or a node that is presumed lost, only if nothing else is up, and nil if nothing is.
func (r *route) pick(avoid *node) (best *link) {
	t, failed := r.table, avoid
	if leader := r.leader.Load(); leader != nil && leader != avoid {
		if l := leader.up(); l != nil && !l.presumedLost() {
			return l
		}
		if avoid == nil && (leader.failing.Load() || leader.link.Load() != nil) {
			failed = leader
		}
	}
	const avoided, sameRack, other, replica = 1, 2, 3, 4
	links, bestRank := t.cluster.links(), 0
	start := 1 + slices.IndexFunc(links, func(l *link) bool { return l.node == avoid }) // Repeated failures go round all.
	for i := range links {
		l, rank := links[(start+i)%len(links)], other
		switch {
		case !l.inUse():
			continue
		case l.node == avoid, l.presumedLost():
			rank = avoided
		case failed == nil:
			return l
		case t.racks[failed] != "" && t.racks[l.node] == t.racks[failed]:
			rank = sameRack
		case slices.Contains(r.replicas, l.node):
			rank = replica
		}
		if rank > bestRank {
			best, bestRank = l, rank
		}
	}
	if bestRank == avoided || bestRank == sameRack {
		t.cluster.hurry()
	}
	return best
}

// learn notes who served a result that came from the partition's leader. r is nil if the
// caller chose the node.
func (r *route) learn(from *link, res *v1.Result) {
	if r == nil || !from.namesLeader {
		return
	}
	switch res.Response.(type) {
	case *v1.Result_Renew, *v1.Result_Settle, *v1.Result_SetProvider, *v1.Result_Report:
		return // Served by several partitions, or by the directory.
	}
	leader := from.node
	if res.ServedBy != 0 {
		if leader = r.table.byID[res.ServedBy]; leader == nil {
			r.table.stale.Store(true)
			return
		}
	}
	if r.leader.Load() != leader {
		r.leader.Store(leader)
	}
}

// doubt turns the partition's traffic away from a node that answers but cannot serve it,
// as when the node is cut off from its peers.
func (r *route) doubt(n *node) {
	if r == nil {
		return
	}
	for _, replica := range r.replicas { // The nodes that the client is connected to may all be cut off.
		if replica.link.Load() == nil {
			replica.want(max(n.cluster.dialPays()/2, 1))
		}
	}
	if l := r.pick(n); l != nil {
		r.leader.CompareAndSwap(n, l.node)
	}
}
