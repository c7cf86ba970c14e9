package ledger_test

import (
	"math/rand/v2"
	"testing"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
)

// The chunks end anywhere, also among the facts of one command.
func TestATaskThatIsRebuiltInPartsGivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		g, rng, steady := newTraffic(t, seed), rand.New(rand.NewPCG(seed, 1)), newReplica(t, nil)
		g.ends, g.closeFrom, g.retentionMs = steady, 600+rng.IntN(400), 1<<30
		for range 700 {
			steady.nowMs += rng.Int64N(1000)
			g.hear(steady.applyFromLog(g.next(), true).Result)
		}
		r := newReplica(t, []*ledger.Tuning{nil, eager, sleepy}[seed%3])
		rebuilder, at := ledger.NewRebuilder(*r.env, key, r.store), uint64(0)
		for _, chunk := range ledger.CutHistory(steady.Export(0), 1+rng.IntN(2)*rng.IntN(600)) {
			r.store.Put(taskstore.ChunkKey(key, at), chunk)
			at += uint64(len(chunk))
			if err := rebuilder.Add(chunk, at == steady.End(), r.store); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			r.store.land()
		}
		r.reopen()
		for i := range 300 {
			steady.nowMs += rng.Int64N(1000)
			if r.nowMs = steady.nowMs; i%100 == 0 {
				if what := difference(steady, r, g); what != "" {
					t.Fatalf("seed %d, command %d: %s differs", seed, i, what)
				}
			}
			cmd := g.next()
			want, got := steady.applyFromLog(cmd, true).Result, r.applyFromLog(cmd, true).Result
			if g.hear(want); !got.EqualVT(want) {
				t.Fatalf("seed %d, command %d: %v\ngot  %v\nwant %v", seed, i, cmd, got, want)
			}
		}
	}
}
