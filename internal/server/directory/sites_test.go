package directory

import (
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// inSites makes a member for each letter, which is its site. Every site has the racks r0 and r1.
func inSites(letters string) (members []*v1.Member) {
	for i, site := range letters {
		members = append(members, member(i, 2))
		members[i].Site = string(site)
	}
	return members
}

func TestNoSiteHoldsAMajorityIfThereAreThree(t *testing.T) {
	for letters, replicas := range map[string]int{"abc": 3, "aaaabc": 3, "aaaabbbbcccc": 3, "aabbc": 5, "aaaaaabbcc": 5, "aabbccdd": 5} {
		created := Create("c", inSites(letters), 0, replicas)
		if warnings := NewMap(created).Warnings(); warnings != nil {
			t.Errorf("%s, when new: %q", letters, warnings)
		}
		locatedLater := create(len(letters), 2, replicas)
		for i, site := range letters {
			locatedLater.Members[i].Site = string(site)
		}
		for _, d := range []*wire.Directory{created, locatedLater} {
			if converge(t, d); NewMap(d).Warnings() != nil {
				t.Errorf("%s: %q", letters, NewMap(d).Warnings())
			}
		}
	}
	if warnings := NewMap(Create("c", inSites("aabb"), 0, 3)).Warnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "too few sites") {
		t.Errorf("with two sites: %q", warnings)
	}
}

func TestLeadersAreSpreadOverTheLeadingSite(t *testing.T) {
	d := Create("c", inSites("aaabbbccc"), 0, 3)
	for _, c := range []struct {
		sites []string
		leads []int
	}{
		{[]string{"b", "a"}, []int{0, 0, 0, 12, 12, 12, 0, 0, 0}},
		{[]string{"c"}, []int{0, 0, 0, 0, 0, 0, 12, 12, 12}},
		{nil, []int{4, 4, 4, 4, 4, 4, 4, 4, 4}},
	} {
		if refused := setLeadingSites(d, c.sites); refused != nil || converge(t, d) > 0 {
			t.Fatalf("%q was refused, or moved data: %v", c.sites, refused)
		}
		leads := make([]int, len(d.Members))
		for _, p := range d.Placements[1:] {
			leads[p.Target[0]-1]++
			if len(c.sites) > 1 && d.Members[p.Target[1]-1].Site != c.sites[1] {
				t.Errorf("%q: the successor in %v is elsewhere", c.sites, p.Target)
			}
		}
		if !slices.Equal(leads, c.leads) {
			t.Errorf("%q: the nodes lead %v", c.sites, leads)
		}
	}
	for _, sites := range [][]string{{"d"}, {""}, {"a", "b", "a"}} {
		if setLeadingSites(d, sites) == nil {
			t.Errorf("%q was accepted", sites)
		}
	}
}
