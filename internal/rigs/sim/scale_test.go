package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/directory"
)

var crowd = flag.Int("nodes", 24, "the size of the cluster that loses a rack")

// With -v -nodes 1000 this gives the figures in journal/scale.md.
func TestALostRackIsRepairedWithNoOperator(t *testing.T) {
	t.Parallel()
	big := set(*crowd, 3, 4**crowd)
	big.racks, big.tiny, big.repairAfter = 8, false, 2*time.Second
	result := big.perform(1, Options{}, func(s scene) {
		trip := s.tripIn(1)
		booked := s.book(trip)
		s.sleep(watchedFor)
		quiet := s.meterTraffic()
		s.sleep(2 * time.Second)
		t.Log("idle:", quiet())

		rack := s.holders(directory.Group)[0].member.Rack
		lost := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.member.Rack != rack })
		mend := s.part(lost...)
		began, version, repairing := s.now, s.history.dir.Version, s.meterTraffic()
		s.within(time.Minute, "every group has three replicas outside the lost rack", func() bool {
			for group, p := range s.history.dir.Placements {
				if p.Moving() || slices.ContainsFunc(s.holders(uint32(group)), func(m *machine) bool { return m.member.Rack == rack }) {
					return false
				}
			}
			return true
		})
		t.Logf("%d of %d nodes lost: repaired %v after the grace period, in %d versions of the directory (%d KiB)", len(lost), s.nodes,
			(s.now - began - s.repairAfter).Round(ms), s.history.dir.Version-version, s.history.dir.SizeVT()>>10)
		t.Log("meanwhile:", repairing())
		s.lists(trip, booked)
		mend()
	})
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
}

// watchedFor outlasts the pings that follow init.
const watchedFor = 3 * time.Second

// meterTraffic returns a function that sums up what the nodes have sent and received since.
func (s scene) meterTraffic() func() string {
	began, before := s.now, map[*link]traffic{}
	for _, l := range s.links {
		before[l] = l.carried
	}
	return func() string {
		byNode := map[*machine]traffic{}
		for ends, l := range s.links {
			for _, m := range ends {
				byNode[m] = traffic{
					byNode[m].envelopes + l.carried.envelopes - before[l].envelopes, byNode[m].bytes + l.carried.bytes - before[l].bytes,
				}
			}
		}
		rate := func(t traffic) string {
			seconds := (s.now - began).Seconds()
			return fmt.Sprintf("%.0f envelopes and %.0f KiB a second", float64(t.envelopes)/seconds, float64(t.bytes>>10)/seconds)
		}
		all := slices.SortedFunc(maps.Values(byNode), func(a, b traffic) int { return a.bytes - b.bytes })
		return "the median node " + rate(all[len(all)/2]) + "; the directory's leader " + rate(byNode[s.history.leader(directory.Group)])
	}
}
