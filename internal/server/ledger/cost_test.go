// The race build allocates more.
//go:build !race

package ledger_test

import (
	"runtime"
	"testing"

	"intentledger/internal/server/ledger"
)

// A cost is that of 20,000 effects.
type cost struct{ reads, puts, historyBytes, allocations, allocatedBytes uint64 }

// plainCost makes effects that need and follow nothing. It counts the memory of commands, and not of saves.
func plainCost(t *testing.T, effectsPerTask int) (c cost) {
	r := newReplica(t, nil)
	l := newLoad(t, r.env, true)
	perSave := min(effectsPerTask, 1000)
	var before, after runtime.MemStats
	for done := 0; done < 20_000; done += perSave {
		runtime.ReadMemStats(&before)
		if done%effectsPerTask == 0 {
			r.Rest()
			r.Task = ledger.New(r.env, ledger.Key{Namespace: "ns", Name: l.attempt.Step})
		}
		start := r.End()
		l.grow(r.Task, perSave, func() {})
		runtime.ReadMemStats(&after)
		c.historyBytes += r.End() - start
		c.allocations += after.Mallocs - before.Mallocs
		c.allocatedBytes += after.TotalAlloc - before.TotalAlloc
		r.flush()
	}
	c.reads, c.puts = uint64(r.store.reads), uint64(r.store.puts)
	return c
}

// The reads, puts and history are those measured before effects could need and follow each other. The allocations
// are as measured, and 0.1 more an effect, since the runtime makes some too. In small tasks most of the bytes are the history's.
// This test cannot be parallel, since it counts all of the process's memory.
func TestAnEffectThatStandsAloneCostsNoMoreThanItDid(t *testing.T) {
	for effectsPerTask, limit := range map[int]cost{
		5:      {reads: 0, puts: 4_000, historyBytes: 22_738_807, allocations: 526_000, allocatedBytes: 74e6},
		20_000: {reads: 181, puts: 61_488, historyBytes: 22_908_516, allocations: 639_500, allocatedBytes: 94e6},
	} {
		c := plainCost(t, effectsPerTask)
		stores := c.reads > limit.reads || c.puts > limit.puts || c.historyBytes > limit.historyBytes
		allocates := c.allocations > limit.allocations || c.allocatedBytes > limit.allocatedBytes
		if stores || allocates {
			t.Errorf("in tasks of %d effects the cost is %+v, and the limit %+v", effectsPerTask, c, limit)
		}
	}
}
