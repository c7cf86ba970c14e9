package client

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// In a cluster that spans sites, each site counts as one rack, so the standby is in another site.

func spansSites(members []*v1.Member) bool {
	return slices.ContainsFunc(members, func(m *v1.Member) bool { return m.Site != members[0].Site })
}

// findLeadingSite returns the one that has every preferred leader, if there is one.
func (t *table) findLeadingSite() (site string) {
	for i := range t.routes {
		replicas := t.routes[i].replicas
		if !t.spansSites || len(replicas) == 0 || i > 0 && t.racks[replicas[0]] != site {
			return ""
		}
		site = t.racks[replicas[0]]
	}
	return site
}

// betterHome reports whether n is in the leading site and home is not, so that each request crosses between sites for nothing.
func (t *table) betterHome(n, home *node) bool {
	return t != nil && t.leadingSite != "" && t.racks[n] == t.leadingSite && t.racks[home] != t.leadingSite
}

// dropIfFar closes a link whose node has been replaced as a leader by another site. Its own site may be losing
// packets, and would then answer just often enough to keep its operations for seconds.
func (l *link) dropIfFar(reporter *node) (dropped bool) {
	c := l.node.cluster
	t := c.table.Load()
	if !t.spansSites || t.racks[l.node] == t.racks[reporter] {
		return false
	}
	c.setAside(l, true)
	l.fail(unreachable(l.node.addr, "another site has replaced it"))
	return true
}
