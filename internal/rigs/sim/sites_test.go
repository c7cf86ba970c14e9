package sim

import (
	"slices"
	"testing"
	"time"
)

func overSites(nodes, replicas int) shape {
	s := set(nodes, replicas, 4)
	s.sites, s.racks, s.netTime = 3, 2, 15*ms
	return s
}

// ledIn reports whether every group's leader is in a site.
func (s scene) ledIn(site string) func() bool {
	return func() bool {
		for group := range s.history.dir.Groups() {
			if leader := s.history.leader(group); leader == nil || leader.member.Site != site {
				return false
			}
		}
		return true
	}
}

func (s scene) lead(sites ...string) {
	reply := s.try(s.machines[0], leadCommand(sites...), patience)
	s.expect(reply.GetDirectory() != nil, "naming the sites is answered %v", reply)
	s.within(10*time.Second, "the first site leads", s.ledIn(sites[0]))
}

func TestTheNextSiteLeadsUntilTheFirstIsWellAgain(t *testing.T) {
	for name, harm := range map[string]func(s scene, site []*machine) (mend func()){
		"cut off": func(s scene, site []*machine) func() { return s.part(site...) },
		"lossy":   func(s scene, site []*machine) func() { return s.losePackets(site, s.others(site...)) },
	} {
		for _, size := range []shape{overSites(3, 3), overSites(6, 3), overSites(6, 5)} {
			t.Run(name, func(t *testing.T) {
				play(t, size, func(s scene) {
					s.lead("s1", "s2")
					trip := s.tripIn(1)
					tokens := s.bookSeveral(trip, 2)
					mend := harm(s, s.inSite("s1"))
					s.within(20*time.Second, "the second site leads", s.ledIn("s2"))
					s.sleep(5 * time.Second)
					s.expect(s.ledIn("s2")(), "the leaders have left the second site")
					s.recovers(300*ms, 1, s.inSite("s0")...)
					mend()
					s.within(15*time.Second, "the leaders are back", s.ledIn("s1"))
					s.lists(trip, tokens...)
				})
			})
		}
	}
}

func TestALossySiteIsUsedWhenItIsNeeded(t *testing.T) {
	for name, harm := range map[string]func(s scene, m *machine){
		"another is lost":      func(_ scene, m *machine) { m.cutPower() },
		"another has rebooted": func(_ scene, m *machine) { m.cutPower(); m.start() },
		"all links are lossy":  func(s scene, m *machine) { s.mendAfter(time.Hour, s.losePackets([]*machine{m}, s.others(m))) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, overSites(3, 3), func(s scene) {
				s.lead("s0", "s1")
				s.mendAfter(time.Hour, s.losePackets(s.machines[:1], s.machines[1:]))
				s.within(20*time.Second, "the second site leads", s.ledIn("s1"))
				harm(s, s.machines[1])
				s.sleep(5 * time.Second)
				s.within(10*time.Second, "a write is acknowledged", func() bool { return s.writes(s.machines[2], 1, 2*time.Second) })
			})
		})
	}
}

func TestANodeThatIsStartedInAnotherSiteHasItsReplicasMoved(t *testing.T) {
	play(t, overSites(6, 3), func(s scene) {
		moved := s.machines[0]
		moved.cutPower()
		moved.member.Site = "s1"
		moved.start()
		s.within(30*time.Second, "every group is in three sites", func() bool {
			for group := range s.history.dir.Groups() {
				holders := s.holders(group)
				if len(holders) != 3 || !slices.Contains(holders, s.machines[3]) {
					return false
				}
			}
			return s.history.dir.Warnings() == nil
		})
	})
}

func TestSeedsWithSites(t *testing.T) {
	t.Parallel()
	for i := range uint64(40) {
		if seed := firstSeedWithSites + i; Run(seed, Options{}).Failure != nil {
			t.Fatal(Explain(seed, Options{}, 40))
		}
	}
}
