package chores_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

var firstSeed = flag.Uint64("seed", 101, "the first seed of BenchmarkStorm")

// air is the provider of that name in workloads/rack-loss.json, with its share of the orphans.
func air(name string, change func(*scenario)) scenario {
	s := scenario{
		name: name, callsPerS: 1800, orphans: 1500, capacity: 4140,
		call: uniform(1000*ms, 3000*ms), check: uniform(2000*ms, 2000*ms),
	}
	change(&s)
	return s
}

func (s *scenario) scale(by float64) {
	s.callsPerS, s.orphans, s.capacity = s.callsPerS*by, int(float64(s.orphans)*by), int(float64(s.capacity)*by)
}

var scenarios = []scenario{
	air("air", func(s *scenario) {}),
	air("air-trips", func(s *scenario) { s.trips = true }),
	air("air-early", func(s *scenario) { s.early = lease / 3 }),
	air("card", func(s *scenario) { s.scale(4.0 / 3); s.check = s.call }),
	air("hotel", func(s *scenario) { s.scale(2.0 / 3); s.batch = 10 }),
	air("agency", func(s *scenario) { s.scale(1.0 / 3) }),
	air("tenth", func(s *scenario) { s.scale(0.1) }),
	air("noisy", func(s *scenario) { s.call = lognormal(2000*ms, 0.6); s.check = s.call }),
	air("fast", func(s *scenario) { s.call, s.check, s.capacity = uniform(50*ms, 150*ms), uniform(100*ms, 100*ms), 207 }),
	air("95-full", func(s *scenario) { s.capacity = 3790 }),
	air("half-full", func(s *scenario) { s.callsPerS, s.capacity = 250, 1000 }),
	air("roomy", func(s *scenario) { s.callsPerS, s.capacity = 250, 10_000 }),
	air("quiet", func(s *scenario) { s.callsPerS, s.capacity = 5, 200 }),
	air("refusing", func(s *scenario) { s.refuse = true }),
	air("rate-limited", func(s *scenario) { s.capacity, s.perSecond = 0, 2070 }),
	air("outage", func(s *scenario) { s.outage = 5 * time.Second; s.trips = true }),
	air("slowed", func(s *scenario) { s.capacity, s.slowed = 10_000, time.Hour }),
	air("air-churn", func(s *scenario) { s.churn = true }),
	air("brisk", (*scenario).brisk),
	air("brisk-churn", func(s *scenario) { s.brisk(); s.churn = true }),
	air("brisk-halted", func(s *scenario) { s.brisk(); s.halted = 5 * time.Second }),
	air("air-clocks", func(s *scenario) { s.skewed = time.Hour }),
	air("brisk-clocks", func(s *scenario) { s.brisk(); s.skewed = 25 * time.Hour }),
	air("brisk-near-clocks", func(s *scenario) { s.brisk(); s.skewed = 8 * time.Second }),
}

// brisk is a provider with short calls and room to spare.
func (s *scenario) brisk() {
	s.callsPerS, s.orphans, s.capacity = 800, 1000, 10_000
	s.call, s.check = uniform(100*ms, 800*ms), uniform(300*ms, 1000*ms)
}

// BenchmarkStorm reports the median and the worst of each figure, over one seed an iteration.
// All are in virtual time:
//
//	go test ./internal/server/chores -run '^$' -bench Storm -benchtime 10x
func BenchmarkStorm(b *testing.B) {
	for _, s := range scenarios {
		for _, policy := range []string{"off", "inferred", "stated"} {
			b.Run(s.name+"/"+policy, func(b *testing.B) {
				figures := map[string][]float64{}
				for seed := *firstSeed; b.Loop(); seed++ {
					o := s.play(b, seed, s.settings(policy))
					for unit, x := range map[string]float64{
						"p99-s": o.resolvedP99.Seconds(), "all-s": o.resolvedAll.Seconds(), "rise-ms": 1000 * o.rise.Seconds(),
						"checks": o.checksPerClaim, "in-outage": float64(o.choresInOutage),
					} {
						figures[unit] = append(figures[unit], x)
					}
				}
				b.ReportMetric(0, "ns/op")
				for unit, all := range figures {
					slices.Sort(all)
					b.ReportMetric(all[len(all)/2], unit)
					b.ReportMetric(all[len(all)-1], "worst-"+unit)
				}
			})
		}
	}
}

func (s scenario) settings(policy string) *v1.SetProviderRequest {
	settings := &v1.SetProviderRequest{StormControlOff: policy == "off", BatchSize: s.batch}
	if policy != "inferred" {
		settings.Capacity = uint32(s.capacity)
	}
	return settings
}

func named(name string) scenario {
	return scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })]
}

func TestAStormEndsInTimeAndSparesNewWork(t *testing.T) {
	for _, name := range []string{"air", "agency", "refusing"} {
		for _, policy := range []string{"inferred", "stated"} {
			t.Run(name+"/"+policy, func(t *testing.T) {
				s := named(name)
				o := s.play(t, 1, s.settings(policy))
				if o.resolvedP99 > 20*time.Second || o.resolvedAll > 30*time.Second || o.rise > 250*ms || o.checksPerClaim > 1.2 {
					t.Errorf("%+v", o)
				}
			})
		}
	}
}

func TestLeadersWhoseClocksDisagreeNeitherStallAStormNorUnleashIt(t *testing.T) {
	for seed := range uint64(3) {
		s := named("brisk-clocks")
		if o := s.play(t, seed, s.settings("inferred")); o.resolvedAll > 15*time.Second {
			t.Errorf("seed %d, with room to spare: %+v", seed, o)
		}
	}
	s := named("air-clocks")
	if o := s.play(t, 1, s.settings("inferred")); o.resolvedP99 > 20*time.Second || o.rise > 350*ms {
		t.Errorf("nearly full: %+v", o)
	}
}

func TestWithStormControlOffNewWorkWaits(t *testing.T) {
	s := named("agency")
	if o := s.play(t, 1, s.settings("off")); o.rise < 400*ms {
		t.Errorf("%+v", o)
	}
}

func TestACapacityStatedTooHighIsCorrected(t *testing.T) {
	s := named("agency")
	s.orphans *= 4
	settings := s.settings("stated")
	settings.Capacity += settings.Capacity / 8
	corrected, off := s.play(t, 1, settings), s.play(t, 1, s.settings("off"))
	if corrected.rise > off.rise/4 {
		t.Errorf("new work's wait rose by %v, and by %v with no control", corrected.rise, off.rise)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	s := named("tenth")
	if a, b := s.play(t, 7, s.settings("inferred")), s.play(t, 7, s.settings("inferred")); a != b {
		t.Errorf("%+v, then %+v", a, b)
	}
}
