package directory

import (
	"cmp"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A place says what a member fails together with: its rack, and its site. A rack's name counts only within its site.
type place struct{ site, rack string }

// placeOf takes the rack of a member without a site for its site.
func placeOf(m *v1.Member) place { return place{cmp.Or(m.Site, m.Rack), m.Rack} }

// Replicas are placed so that the sum of their closeness is least. One more in a site outweighs any number in a rack.
const sameRack, sameSite = 1, 8

func closeness(a, b place) int {
	switch {
	case a == b:
		return sameSite + sameRack
	case a.site == b.site:
		return sameSite
	}
	return 0
}

// crowding is the most members of a set that are at least that close to one of them, itself included.
func crowding(d *wire.Directory, set []uint64, least int) (most int) {
	for _, a := range set {
		near := 0
		for _, b := range set {
			if closeness(placeOf(d.Members[a-1]), placeOf(d.Members[b-1])) >= least {
				near++
			}
		}
		most = max(most, near)
	}
	return most
}

// SiteRank is the place of a member's site among those that lead, from 0. All other sites share the last place.
func SiteRank(d *wire.Directory, member uint64) int {
	if len(d.LeadingSites) > 0 && member > 0 && member <= uint64(len(d.Members)) {
		if rank := slices.Index(d.LeadingSites, placeOf(d.Members[member-1]).site); rank >= 0 {
			return rank
		}
	}
	return len(d.LeadingSites)
}

// Sites lists those of the present members, in order of name.
func Sites(d *wire.Directory) (sites []string) {
	for _, m := range d.Members {
		if !m.Removed {
			sites = append(sites, placeOf(m).site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func setLeadingSites(d *wire.Directory, sites []string) *v1.Result {
	known := Sites(d)
	for i, site := range sites {
		if site == "" || !slices.Contains(known, site) {
			return wire.Errorf(connect.CodeNotFound, "sites: no node is in the site %.64q; the cluster has %q", site, known)
		}
		if slices.Contains(sites[:i], site) {
			return wire.Errorf(connect.CodeInvalidArgument, "sites: %q is named twice", site)
		}
	}
	d.LeadingSites = sites
	return nil
}

// preferSites puts the members of each group that is at rest in the order of their sites, which is the order of their campaigns.
func (p *planner) preferSites() {
	for group, target := range p.targets {
		if !p.busy[group] {
			slices.SortStableFunc(target, func(a, b uint64) int { return cmp.Compare(p.siteRank[a], p.siteRank[b]) })
		}
	}
}

// siteWarnings has none unless some member has been given a site.
func (m *Map) siteWarnings() (warnings []string) {
	var without []string
	present := m.Present()
	for _, member := range present {
		if member.Site == "" {
			without = append(without, member.Name)
		}
	}
	if len(without) == len(present) {
		return nil
	}
	if len(without) > 0 {
		warnings = append(warnings, fmt.Sprintf("these nodes have no --site, so each one's rack is taken for its site: %q", without))
	}
	exposed := 0
	for _, p := range m.Placements {
		if crowding(m.Directory, p.Target, sameSite) > len(p.Target)/2 {
			exposed++
		}
	}
	if exposed > 0 && len(Sites(m.Directory)) > 1 {
		warnings = append(warnings, fmt.Sprintf("too few sites: %d of %d Raft groups have a majority in one site, and would stop with it", exposed, m.Groups()))
	}
	return warnings
}
