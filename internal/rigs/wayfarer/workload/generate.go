package workload

import (
	"encoding/json"
	"fmt"

	"intentledger/internal/rigs/wayfarer/dice"
)

// A generated workload fits three nodes and their load on three cores.
const (
	generatedSeconds   = 10
	generatedRate      = 150
	generatedReadBytes = 20 << 20 // The most that the reads of a shape fetch in a second.
)

type keys = map[string]any

type generator struct{ dice.Dice }

// Generate returns the text of a workload whose fan-out, reads, payload sizes and faults follow from the seed.
// It needs three racks. It cuts nodes off only if mayCut is set, since a run with TLS cannot.
func Generate(seed uint64, mayCut bool) ([]byte, error) {
	g := &generator{dice.Dice(seed).Fork()}
	lease := g.Between(1000, 3000)
	pause := g.chances(0.01, pointNames[:]...)
	pause["ms"] = []int{lease + 100, 2 * lease}
	return json.MarshalIndent(keys{
		"about": fmt.Sprint("Generated from seed ", seed), "seed": seed,
		"duration_s": generatedSeconds, "drain_s": 120, "effects_per_s": generatedRate,
		"workers": g.Between(2, 8), "lease_ms": lease, "retry_ms": []int{lease / 2, lease + 200},
		"duplicate": g.chance(0.1), "duplicate_ms": []int{0, 2000},
		"trips":     g.shapes(),
		"providers": []keys{g.provider(Fencing), g.provider(Idempotent), g.provider(Lookup)},
		"diverge":   g.chances(0.6, "provider", "amount", "shift", "split", "drop", "rebook"),
		"crash":     g.chances(0.04, pointNames[:]...), "pause": pause,
		"events": g.events(mayCut),
	}, "", " ")
}

func oneOf[T any](g *generator, choices ...T) T { return choices[g.Between(0, len(choices)-1)] }

// chance is 0 one time in four, so that some workloads lack each fault.
func (g *generator) chance(most float64) float64 {
	return float64(oneOf(g, 0, 1, 1, 1)*g.Between(1, int(1000*most))) / 1000
}

func (g *generator) chances(most float64, names ...string) keys {
	drawn := keys{}
	for _, name := range names {
		drawn[name] = g.chance(most)
	}
	return drawn
}

func (g *generator) shapes() []keys {
	ordinary := g.shape("ordinary", 30, 1, 3, oneOf(g, 0, 256, 5000))
	ordinary["pay"], ordinary["change"], ordinary["hold"], ordinary["refund"] = 0.5, g.chance(0.5), g.chance(0.5), g.chance(0.5)
	ordinary["one_call"], ordinary["old_reads"] = g.chance(0.5), g.chance(0.1)
	wide := g.shape("wide", 60, oneOf(g, 8, 30, 110, 200), g.Between(1, 2), oneOf(g, 16, 256, 4000))
	wide["budget"], wide["contend"] = oneOf(g, 0.7, 0.9, 2), g.chance(0.2)
	shared := g.shape("shared", 8, 1, 2, 256)
	shared["shared_tasks"] = g.Between(1, 3)
	return []keys{ordinary, wide, shared, g.shape("large", 2, g.Between(1, 3), 2, oneOf(g, 20_000, 100_000, maxPayload))}
}

// shape plans the given percentage of all effects.
func (g *generator) shape(name string, percent float64, fanout, steps, mostBytes int) keys {
	effects, sizes := float64(fanout*steps), []int{0, mostBytes}
	mostReads := generatedReadBytes / (generatedRate * percent / 100 * effects * float64(mostBytes+256))
	return keys{
		"name": name, "weight": percent / effects, "fanout": fanout, "steps": steps, "think_ms": []int{0, oneOf(g, 0, 50, 500)},
		"decision_bytes": sizes, "request_bytes": sizes, "result_bytes": sizes, "reads": min(oneOf(g, 0.1, 0.5, 1, 2), mostReads),
	}
}

func (g *generator) provider(kind Kind) keys {
	p := g.chances(0.03, "fail_before", "fail_after", "delay")
	p["name"], p["kind"], p["weight"] = kind, kind, g.Between(1, 4)
	p["call_ms"], p["check_ms"], p["delay_ms"], p["batch"] = []int{0, oneOf(g, 5, 50, 300)}, g.Between(0, 50), []int{50, 500}, oneOf(g, 1, 10)
	if kind == Lookup {
		p["lag_ms"] = []int{0, g.Between(0, 300)}
	}
	return p
}

// events has the loss of a rack, a later fault of another kind at a rack, and a fault of the workers or a provider.
func (g *generator) events(mayCut bool) []keys {
	lost, lostAt := []int{g.Between(0, 2)}, g.Between(1, 3)
	ofRacks := []keys{{"do": Restart}, {"do": Pause, "for_s": g.Between(1, 3)}, {"do": Wipe}, {"do": RollBack, "to_s": g.Between(1, 6)}}
	if mayCut {
		ofRacks = append(ofRacks, keys{"do": CutOff, "for_s": g.Between(1, 3)})
	}
	later := oneOf(g, ofRacks...)
	later["at_s"], later["racks"] = g.Between(7, 9), []int{g.Between(0, 2)}
	if later["do"] == Wipe || later["do"] == RollBack {
		later["racks"] = lost // Until that rack has caught up, the loss of another disk would be a second fault.
	}
	other := oneOf(g,
		keys{"do": Orphan, "count": g.Between(1, 100), "how": oneOf(g, Attempts, Killed, Silent)},
		keys{"do": Disconnect},
		keys{"do": Outage, "provider": oneOf(g, Fencing, Idempotent, Lookup), "for_s": g.Between(1, 2)})
	other["at_s"] = g.Between(1, 8)
	return []keys{{"do": Kill, "at_s": lostAt, "racks": lost}, {"do": Restart, "at_s": lostAt + g.Between(1, 3), "racks": lost}, later, other}
}
