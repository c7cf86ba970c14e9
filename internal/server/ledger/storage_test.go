package ledger_test

import (
	"fmt"
	"go/build"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
)

func TestThePackageIsPure(t *testing.T) {
	var imports []string
	for _, dir := range []string{".", "core", "history", "budgets"} {
		pkg, err := build.ImportDir(dir, 0)
		if err != nil || len(pkg.Imports) == 0 {
			t.Fatal(pkg.Imports, err)
		}
		imports = append(imports, pkg.Imports...)
	}
	banned := []string{"os", "net", "time", "syscall", "sync", "context", "log", "runtime", "math/rand", "crypto/rand"}
	for _, path := range imports {
		if slices.ContainsFunc(banned, func(b string) bool { return strings.HasPrefix(path+"/", b+"/") }) {
			t.Errorf("it imports %s", path)
		}
	}
}

func TestAnUnknownTaskCostsOneReadAndNoWrite(t *testing.T) {
	r := newReplica(t, nil)
	r.reopen()
	attempt := &v1.Attempt{Task: key.Name, Step: "s", Epoch: 1}
	r.run(&v1.CommitRequest{Attempt: attempt, Token: "AAAAAAAAAAAAAAAAAAAA"})
	if r.list(0, 0).SizeVT()+r.getTask().SizeVT() != 0 || !r.Empty() || r.Live() {
		t.Error("it is not empty")
	}
	if r.flush(); r.store.reads != 1 || r.store.puts != 0 {
		t.Errorf("%d reads and %d writes", r.store.reads, r.store.puts)
	}
}

func TestTasksWithSimilarNamesShareNothing(t *testing.T) {
	r, tokens := newReplica(t, eager), map[string]bool{}
	for _, k := range [][2]string{{"", "ab"}, {"a", "b"}, {"ab", ""}, {"a", "bh"}, {"a", "b\x00"}, {"b", "b"}} {
		name := ledger.Key{Namespace: k[0], Name: k[1]}
		if r.Task = ledger.Open(r.env, name); !r.Empty() {
			t.Fatalf("%q is not empty", k)
		}
		for _, cluster := range []string{"one", "two"} {
			r.env.Cluster = cluster
			attempt := &v1.Attempt{Task: key.Name, Step: "s", Epoch: 1}
			r.begin("s", "a")
			c := r.must(&v1.ClaimRequest{Attempt: attempt, ClaimId: "id", Intent: &v1.Intent{Kind: cluster}, Provider: "p"}).GetClaim().Claim
			if tokens[c.Token] {
				t.Fatalf("%q in cluster %s reuses a token", k, cluster)
			}
			tokens[c.Token] = true
		}
		r.flush()
	}
}

func storedBytes(s *memStore) (n int) {
	s.records.Scan(func(key string, value []byte) bool {
		n += len(key) + len(value)
		return true
	})
	return n
}

func TestASmallTaskCostsOneKeyASaveAndNoReads(t *testing.T) {
	r := newReplica(t, nil)
	l := newLoad(t, r.env, true)
	const saves, effects = 4, 20
	for range saves {
		l.grow(r.Task, effects/saves, nil)
		r.flush()
		r.flush()
	}
	if len(r.list(0, 0).Effects) != effects || r.store.puts != saves || r.store.reads != 0 {
		t.Errorf("%d writes and %d reads", r.store.puts, r.store.reads)
	}
	if overhead := storedBytes(r.store)/effects - payloadsPerEffect; overhead > 150 {
		t.Errorf("an effect takes %d bytes beyond its payloads", overhead)
	}
}

func TestABigTaskKeepsItsPastOutOfMemory(t *testing.T) {
	t.Parallel()
	const effects = 20_000
	r := newReplica(t, nil)
	l := newLoad(t, r.env, false)
	l.grow(r.Task, effects, r.flush)
	if l.run(r.Task, 3); r.Footprint() > 200<<10+5*effects || r.store.reads > effects/50 {
		t.Errorf("%d bytes of memory, after %d reads", r.Footprint(), r.store.reads)
	}
	r.store.readBytes = 0
	if r.reopen(); r.store.readBytes > 32<<10 || len(r.getTask().Open) != 1 {
		t.Errorf("Open read %d bytes", r.store.readBytes)
	}

	var listed []*v1.Effect
	for more := true; more; {
		page := r.list(uint64(len(listed)), 3333)
		listed, more = append(listed, page.Effects...), page.More
	}
	if len(listed) != effects {
		t.Fatalf("%d effects are listed", len(listed))
	}
	attempt := r.begin("audit", "a").Attempt
	for i := 0; i < effects; i += 7 {
		c := listed[i].Claim
		again := r.must(&v1.ClaimRequest{Attempt: attempt, ClaimId: "id", Intent: c.Intent, Provider: "p"}).GetClaim()
		if c.Step != fmt.Sprint("trip-step-", i+1) || again.Granted || !again.Claim.EqualVT(c) || !r.begin(c.Step, "b").Done {
			t.Fatalf("effect %d was forgotten: %v", i+1, again)
		}
	}
}

func (r *replica) book(a *v1.Attempt, id any, intent *v1.Intent, payload []byte) {
	c := r.must(&v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint(id), Intent: intent, Provider: "p", Request: payload}).GetClaim().Claim
	r.must(&v1.CommitRequest{Attempt: a, Token: c.Token, Receipt: payload})
}

func TestASlowCallsCommitCostsNoRead(t *testing.T) {
	r := newReplica(t, nil)
	attempt := r.begin("slow", "a").Attempt
	request := &v1.ClaimRequest{Attempt: attempt, ClaimId: "id", Intent: &v1.Intent{Kind: "k"}, Provider: "p", Request: []byte("ritz")}
	token := r.must(request).GetClaim().Claim.Token
	newLoad(t, r.env, false).grow(r.Task, 2000, r.flush)
	r.store.reads = 0
	if c := r.must(&v1.CommitRequest{Attempt: attempt, Token: token}).GetCommit().Claim; string(c.Request) != "ritz" || r.store.reads > 0 {
		t.Errorf("%d reads gave %v", r.store.reads, c)
	}
}

// heapOf returns the memory that dropping the replica's task frees. It needs a quiet heap, so its
// callers are not parallel.
func heapOf(r *replica) int {
	var with, without runtime.MemStats
	r.env.Observer = nil
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&with)
	r.Task = nil
	runtime.GC()
	runtime.ReadMemStats(&without)
	runtime.KeepAlive(r)
	return int(with.HeapAlloc) - int(without.HeapAlloc)
}

func TestFootprintIsNearTheTruth(t *testing.T) {
	for _, effects := range []int{700, 5000} {
		r := newReplica(t, nil)
		newLoad(t, r.env, false).grow(r.Task, effects, r.flush)
		if footprint, heap := r.Footprint(), heapOf(r); footprint < heap/2 || footprint > 2*heap {
			t.Errorf("%d effects take %d bytes, and Footprint says %d", effects, heap, footprint)
		}
	}
}

func TestOneLongAttemptKeepsItsPastOutOfMemory(t *testing.T) {
	const effects = limits.MaxListedClaims + 2000
	r := newReplica(t, nil)
	attempt, payload := r.begin("s", "a").Attempt, make([]byte, 100)
	for i := range effects {
		if r.book(attempt, i, &v1.Intent{Kind: "pay", Subject: fmt.Sprint(i)}, payload); i%1000 == 999 {
			r.flush()
		}
	}
	if heap := heapOf(r); heap > 400<<10+48*effects {
		t.Errorf("%d bytes of memory", heap)
	}
	r.Task = ledger.Open(r.env, key)
	repeat := &v1.ClaimRequest{Attempt: attempt, ClaimId: "5", Intent: &v1.Intent{Kind: "other"}, Provider: "p"}
	if got := verdict(r.run(repeat)); got != "CONFLICT" {
		t.Errorf("an old claim_id got %s", got)
	}
	if retry := r.begin("s", "b"); len(retry.Inherited) != limits.MaxListedClaims {
		t.Errorf("%d claims are inherited", len(retry.Inherited))
	}
}

// A refusal names the same claims whichever of them are in memory.
func TestManyOverlapsAreListedAlike(t *testing.T) {
	t.Parallel()
	steady, spilled := newReplica(t, nil), newReplica(t, eager)
	rng := rand.New(rand.NewPCG(1, 0))
	attempt := steady.begin("s", "a").Attempt
	spilled.begin("s", "a")
	var tokens []string
	both := func(request any) *v1.Result {
		want := steady.run(request)
		if got := spilled.run(request); !got.EqualVT(want) {
			t.Fatalf("%v\ngot  %v\nwant %v", request, got, want)
		}
		return want
	}
	steady.must(&v1.SetTaskRequest{Task: key.Name, Gate: v1.Gate_GATE_STEP})
	spilled.must(&v1.SetTaskRequest{Task: key.Name, Gate: v1.Gate_GATE_STEP})
	full := 0
	for i := range 1500 {
		from := rng.Int64N(1000)
		intent := &v1.Intent{Kind: "room", Subject: fmt.Sprint(rng.IntN(30)), Span: &v1.Span{From: from, To: from + 1 + rng.Int64N(20)}}
		if i%5 == 4 {
			intent.Subject, intent.Span.To = "", from+1+rng.Int64N(300)
		}
		result := both(&v1.ClaimRequest{Attempt: attempt, ClaimId: fmt.Sprint(i), Intent: intent, Provider: "p"})
		if len(result.GetError().GetRefusal().GetClaims()) == limits.MaxRefusalClaims {
			full++
		} else if c := result.GetClaim(); c.GetGranted() {
			both(&v1.CommitRequest{Attempt: attempt, Token: c.Claim.Token})
			tokens = append(tokens, c.Claim.Token)
		}
		if token := tokens[rng.IntN(len(tokens))]; i%4 == 0 {
			both(&v1.ResolveRequest{Attempt: attempt, Token: token, Resolution: v1.Resolution_RESOLUTION_CANCEL})
			both(settlement(token, []v1.Outcome{v1.Outcome_OUTCOME_CANCELLED, v1.Outcome_OUTCOME_KEPT}[rng.IntN(2)]))
		}
		if i%100 == 0 {
			spilled.flush()
		}
	}
	if full < 50 {
		t.Errorf("only %d refusals were full", full)
	}
}

// The race detector checks that the task never writes to what a result shares with it.
func TestResultsCanBeReadWhileTheTaskGoesOn(t *testing.T) {
	t.Parallel()
	g, r := newTraffic(t, 3), newReplica(t, &ledger.Tuning{ChunkBytes: 2000, RecentBytes: 500})
	var readers sync.WaitGroup
	for i := range 1000 {
		result := r.applyFromLog(g.next(), true).Result
		g.hear(result)
		copied := result.CloneVT()
		readers.Go(func() {
			if !result.EqualVT(copied) {
				t.Error("a result changed")
			}
		})
		if i%10 == 0 {
			r.flush()
		}
	}
	readers.Wait()
}
