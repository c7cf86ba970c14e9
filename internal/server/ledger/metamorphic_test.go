package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// A restless replica saves, drops and reloads its task at random moments.
type restless struct {
	*replica
	heard  *recorder
	rng    *rand.Rand
	period int
	saving bool
}

func (r *restless) fidget() {
	switch {
	case r.rng.IntN(r.period) != 0:
	case !r.saving:
		r.Save(r.store)
		r.saving = true
	case r.rng.IntN(2) == 0:
		r.store.land() // The store shows the Save, and the task does not know yet.
	default:
		r.store.land()
		r.Saved()
		if r.saving = false; r.rng.IntN(3) == 0 {
			r.reopen()
		}
	}
}

// follow takes the facts that a leader has gained since an offset.
func (r *restless) follow(leader *replica, from uint64) {
	facts := slices.Clone(leader.Export(from))
	defer clear(facts)
	if err := r.Follow(from, facts); err != nil {
		r.tb.Fatal(err)
	}
}

// shake now and then changes what the tasks of a partition share, as holds and workers do.
func shake(rng *rand.Rand, replicas []*replica) {
	first := replicas[0]
	floor, held, noCancel := first.env.Floor, first.env.Held, first.noCancel
	switch draw := rng.IntN(1000); {
	case draw < 1:
		floor, held = max(floor, first.LastFence())+10_000, true
	case draw < 30:
		held = false
	case draw < 35:
		noCancel = []string{"", "", "q"}[rng.IntN(3)]
	}
	holdBegins := floor != first.env.Floor
	for _, r := range replicas {
		if holdBegins {
			r.Fence(first.nowMs)
		}
		r.env.Floor, r.env.Held, r.noCancel = floor, held, noCancel
	}
}

// Each of the others is a leader for some commands, which it judges, and a follower for the rest,
// of which it gets only the facts.
func TestSavingReloadingAndFollowingChangeNoAnswer(t *testing.T) {
	t.Parallel()
	reads, tombstones := 0, 0
	for seed := range uint64(45) {
		g, rng := newTraffic(t, seed), rand.New(rand.NewPCG(seed, 1))
		steady := newReplica(t, nil)
		heard := steady.observe()
		g.ends, g.closeFrom, g.retentionMs = steady, 1150+rng.IntN(200), rng.Uint64N(20_000)
		var others []*restless
		all := []*replica{steady}
		for _, tuning := range []*ledger.Tuning{nil, eager, {
			FirstSummaryFacts: rng.IntN(100), NextSummaryFacts: rng.IntN(40), SummaryBytes: 3000, SummaryRatio: 1,
			RecentBytes: rng.IntN(2000), ChunkBytes: rng.IntN(1000),
		}, sleepy} {
			r := &restless{replica: newReplica(t, tuning), rng: rng, period: 1 + rng.IntN(8)}
			r.heard = r.observe()
			others, all = append(others, r), append(all, r.replica)
		}
		for i := range 2000 {
			cmd := g.next()
			steady.nowMs += rng.Int64N(2000) - 500 // Leaders' clocks differ.
			shake(rng, all)
			blocked, from := steady.Blocked(cmd), steady.End()
			want := steady.applyFromLog(cmd, true)
			events := heard.take()
			g.hear(want.Result)
			for n, r := range others {
				r.fidget()
				r.nowMs = steady.nowMs
				answer, dry := rng.IntN(4) > 0, r.Blocked(cmd)
				var got ledger.Outcome
				if follows := want.Changed && (seed%3 == uint64(n) || rng.IntN(3) == 0); follows {
					r.follow(steady, from)
					got, answer = want, true
				} else {
					got = r.applyFromLog(cmd, answer)
				}
				if answer && !got.Result.EqualVT(want.Result) || !answer && got.Result != nil ||
					dry != blocked || got.Blocked != want.Blocked || got.Changed != want.Changed {
					t.Fatalf("seed %d, command %d, replica %d: %v\ngot  %v\nwant %v", seed, i, n, cmd, got, want)
				}
				if got := r.heard.take(); !slices.Equal(got, events) {
					t.Fatalf("seed %d, command %d, replica %d: observed %v, want %v", seed, i, n, got, events)
				}
				if i%100 == 99 {
					if what := difference(steady, r.replica, g); what != "" {
						t.Fatalf("seed %d, command %d, replica %d: %s differs", seed, i, n, what)
					}
				}
			}
		}
		if steady.store.reads > 0 {
			t.Fatalf("seed %d: a task that was never saved read the store", seed)
		}
		reads += others[1].store.reads
		if steady.Describe().Closure.GetShrunkAtMs() == 0 {
			continue
		}
		tombstones++
		for n, r := range others {
			r.store.land()
			r.Saved()
			if r.flush(); r.store.records.Len() != 1 {
				t.Fatalf("seed %d, replica %d: a tombstone has %d records", seed, n, r.store.records.Len())
			}
		}
	}
	if reads == 0 || tombstones < 10 {
		t.Fatalf("%d reads and %d tombstones prove too little", reads, tombstones)
	}
}

// difference names a read on which two replicas disagree.
func difference(a, b *replica, g *traffic) string {
	after, limit := g.rng.Uint64N(20), 1+g.rng.Uint32N(20)
	sameClaim := func(c *v1.Claim) bool { return a.Claim(c.Token).EqualVT(b.Claim(c.Token)) }
	same := func(request any) bool { return a.run(request).EqualVT(b.run(request)) }
	switch {
	case !same(&v1.GetTaskRequest{Task: key.Name}):
		return "GetTask"
	case !same(&v1.ListEffectsRequest{Task: key.Name}) || !same(&v1.ListEffectsRequest{Task: key.Name, AfterSeq: after, Limit: limit}):
		return "ListEffects"
	case !a.Describe().EqualVT(b.Describe()):
		return "Describe"
	case g.chance(15) && !slices.EqualFunc(a.events(1000, false), b.events(10*limit, g.chance(50)), (*v1.Event).EqualVT):
		return "History"
	case len(g.claims) > 0 && (!sameClaim(oneOf(g, g.claims...)) || !sameClaim(recent(g, g.claims))):
		return "Claim"
	case !slices.Equal(a.replay(), b.replay()) || a.Live() != b.Live() || a.Empty() != b.Empty():
		return "Replay"
	case a.Digest() != b.Digest():
		return "Digest"
	}
	return ""
}

func TestDigestTellsTasksApart(t *testing.T) {
	t.Parallel()
	g, r := newTraffic(t, 1), newReplica(t, nil)
	g.ends, g.closeFrom, g.retentionMs = r, 400, 20
	for range 800 {
		r.nowMs++
		before := r.Digest()
		outcome := r.applyFromLog(g.next(), true)
		g.hear(outcome.Result)
		if changed := r.Digest() != before; changed != outcome.Changed {
			t.Fatalf("the digest changed: %v; the task changed: %v", changed, outcome.Changed)
		}
	}
}
