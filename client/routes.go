package client

import (
	"slices"
	"sync/atomic"

	v1 "intentledger/api/intentledger/v1"
)

// table is one GetRoutes answer. Only its leader hints change once it is published, and
// nothing depends on them for more than speed: any node serves any request.
type table struct {
	source  *v1.GetRoutesResponse
	routes  []route // Parallel to source.Routes.
	members []*node
	byID    map[uint64]*node
	racks   map[*node]string
	seeds   []*node
	stale   atomic.Bool // A result named a member that is not here.
}

// route is one partition's part of a table.
type route struct {
	table    *table
	index    int
	replicas []*node
	leader   atomic.Pointer[node]
}

func newTable(source *v1.GetRoutesResponse, seeds []*node, nodeAt func(addr string) *node) *table {
	t := &table{
		source: source,
		routes: make([]route, len(source.Routes)),
		byID:   map[uint64]*node{},
		racks:  map[*node]string{},
		seeds:  seeds,
	}
	for _, m := range source.Members {
		n := nodeAt(m.Addr)
		t.members = append(t.members, n)
		t.byID[m.Id], t.racks[n] = n, m.Rack
	}
	for i, from := range source.Routes {
		r := &t.routes[i]
		r.table, r.index = t, i
		for _, id := range from.Replicas {
			if n := t.byID[id]; n != nil {
				r.replicas = append(r.replicas, n)
				r.leader.CompareAndSwap(nil, n)
			}
		}
	}
	return t
}

// describes reports whether an answer differs from the table in leaders alone.
func (t *table) describes(source *v1.GetRoutesResponse) bool {
	return t.source.Cluster == source.Cluster && slices.EqualFunc(t.source.Members, source.Members, (*v1.Member).EqualVT) &&
		slices.EqualFunc(t.source.Routes, source.Routes, func(a, b *v1.Route) bool {
			return a.FirstHash == b.FirstHash && slices.Equal(a.Replicas, b.Replicas)
		})
}

// takeHints needs an answer that the table describes.
func (t *table) takeHints(source *v1.GetRoutesResponse) {
	for i, from := range source.Routes {
		if n := t.byID[from.Leader]; n != nil {
			t.routes[i].leader.Store(n)
		}
	}
}

func (t *table) find(name string) *route {
	return &t.routes[v1.FindRoute(t.source.Routes, name)]
}

// pick returns the link to the leader if that is up. Otherwise it prefers a node outside
// the rack of the one that failed, since a rack fails as a whole. It returns avoid only
// if nothing else is up, and nil if nothing is.
func (r *route) pick(avoid *node) *link {
	failed := r.leader.Load()
	if failed != nil && failed != avoid {
		if l := failed.want(); l != nil {
			return l
		}
	}
	if avoid != nil {
		failed = avoid
	}
	t := r.table
	rack := t.racks[failed]
	var sameRack *link
	usable := func(l *link) bool {
		if l == nil || l.node == avoid {
			return false
		}
		if rack != "" && t.racks[l.node] == rack {
			sameRack = l
			return false
		}
		return true
	}
	for _, n := range r.replicas {
		if l := n.want(); usable(l) {
			return l
		}
	}
	// These only forward, so none is dialled for the purpose. Partitions start at
	// different places in the list to spread the load.
	for _, nodes := range [][]*node{t.seeds, t.members} {
		for i := range nodes {
			if l := nodes[(i+r.index)%len(nodes)].up(); usable(l) {
				return l
			}
		}
	}
	if sameRack == nil && avoid != nil {
		return avoid.up()
	}
	return sameRack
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
	if r == nil || r.leader.Load() != n {
		return
	}
	if l := r.pick(n); l != nil {
		r.leader.CompareAndSwap(n, l.node)
	}
}
