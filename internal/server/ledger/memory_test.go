package ledger_test

import (
	"fmt"
	"runtime"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// fleet makes tasks as a fleet leaves them at any moment: each has finished up to four effects, and waits for
// the provider of its next. Their commands come in turn, so that the parts of a task do not lie together.
func fleet(l *load, env *ledger.Env, size int) []*ledger.Task {
	tasks := make([]*ledger.Task, size)
	for effect := range 5 {
		for i := range tasks {
			finished := i % 5
			if effect == 0 {
				tasks[i] = ledger.New(env, key)
			}
			switch {
			case effect < finished:
				l.run(tasks[i], opsPerEffect)
			case effect == finished:
				l.run(tasks[i], 3)
			}
		}
	}
	return tasks
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves what is in pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// BenchmarkCollection times one collection of 40,000 live tasks. Run it with -cpu 2.
func BenchmarkCollection(b *testing.B) {
	const size = 40_000
	env := newReplica(b, nil).env
	before := heapBytes()
	tasks := fleet(newLoad(b, env, true), env, size)
	held, history := heapBytes()-before, 0
	for b.Loop() {
		runtime.GC()
	}
	for _, t := range tasks {
		history += int(t.End())
	}
	b.ReportMetric(float64(held)/size, "B/task")
	b.ReportMetric(float64(history)/size, "history-B/task")
}

func TestATaskThatWaitsKeepsLittleButItsHistory(t *testing.T) {
	const size = 20_000
	env := newReplica(t, nil).env
	before := heapBytes()
	tasks := fleet(newLoad(t, env, true), env, size)
	beyond := heapBytes() - before
	for _, task := range tasks {
		beyond -= int(task.End())
		if !task.Live() || task.Attempts() != 1 {
			t.Fatalf("a task is live: %v, with %d attempts", task.Live(), task.Attempts())
		}
	}
	if beyond/size > 1300 {
		t.Errorf("a task takes %d bytes beyond its history", beyond/size)
	}
}

// The tasks of an Env share spare states, and what has been read from the store.
func TestTasksThatShareAnEnvAnswerAsIfEachHadItsOwn(t *testing.T) {
	t.Parallel()
	t.Run("resting", func(t *testing.T) { shareEnv(t, sleepy) })
	t.Run("archived", func(t *testing.T) {
		shareEnv(t, &ledger.Tuning{FirstSummaryFacts: 30, NextSummaryFacts: 5, SummaryBytes: 1 << 20, ChunkBytes: 100})
	})
}

func shareEnv(t *testing.T, tuning *ledger.Tuning) {
	shared := newReplica(t, tuning)
	type pair struct {
		*traffic
		sharing, alone *replica
	}
	var pairs []pair
	for seed := range uint64(100) {
		p := pair{newTraffic(t, seed), newReplica(t, nil), newReplica(t, &ledger.Tuning{ChunkBytes: 1000})}
		own := ledger.Key{Namespace: fmt.Sprint(seed), Name: key.Name}
		p.sharing.Task, p.sharing.store, p.alone.Task = ledger.New(shared.env, own), shared.store, ledger.New(p.alone.env, own)
		pairs = append(pairs, p)
	}
	for i := range 120 {
		for seed, p := range pairs {
			cmd := p.next()
			want, got := p.alone.applyFromLog(cmd, true).Result, p.sharing.applyFromLog(cmd, true).Result
			if !got.EqualVT(want) || p.sharing.Live() != p.alone.Live() || p.sharing.Attempts() != p.alone.Attempts() {
				t.Fatalf("seed %d, command %d: %v\ngot  %v\nwant %v", seed, i, cmd, got, want)
			}
			p.hear(want)
			p.sharing.flush()
		}
	}
	if first := pairs[0]; first.sharing.Digest() != first.alone.Digest() || first.sharing.Footprint() >= first.alone.Footprint() {
		t.Error("the tasks differ, or the one that shares is no smaller")
	}
}

func TestALongAttemptKeepsLittleHistoryWhileMemoryIsShort(t *testing.T) {
	const size, decisions = 500, 40
	r := newReplica(t, nil)
	r.env.MemoryShort = func() bool { return true }
	var tasks []*ledger.Task
	for n := range size {
		r.Task = ledger.New(r.env, ledger.Key{Namespace: "ns", Name: fmt.Sprint(n)})
		attempt := r.begin("long", "a").Attempt
		for i := range decisions {
			r.must(&v1.DecideRequest{Attempt: attempt, Decision: &v1.Decision{Key: fmt.Sprint("choice ", i), Value: make([]byte, 1000)}})
			r.flush()
		}
		tasks = append(tasks, r.Task)
	}
	if retry := r.begin("long", "b"); len(retry.Decisions) != decisions || len(retry.Decisions[0].Value) != 1000 {
		t.Fatalf("a retry is shown %d decisions", len(retry.Decisions))
	}
	with := heapBytes()
	clear(tasks)
	if each := (with - heapBytes()) / size; each > 6<<10 {
		t.Errorf("a task with %d KB of history takes %d bytes", decisions, each)
	}
	runtime.KeepAlive(r)
}

// BenchmarkWake times the fold that the next call to such a task begins with.
func BenchmarkWake(b *testing.B) {
	env := newReplica(b, nil).env
	tasks := fleet(newLoad(b, env, true), env, 40_000)
	begin := &v1.BeginRequest{Step: "other"}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		t := tasks[i*7919%len(tasks)]
		t.Retries(begin)
		t.Rest()
	}
}

func TestARetryIsToldFromARepeatWhileTheOrphanIsStillLive(t *testing.T) {
	env := newReplica(t, nil).env
	task := ledger.New(env, ledger.Key{Name: "trip"})
	first := &v1.BeginRequest{Task: "trip", Step: "s", AttemptId: "first"}
	task.Apply(command(t, first), 1, true)
	task.Rest()
	resting, retry := task.Footprint(), &v1.BeginRequest{Step: "s", AttemptId: "next"}
	if task.Repeats(retry) || !task.Retries(retry) {
		t.Error("the retry was not taken for one")
	}
	if task.Footprint() != resting {
		t.Error("the task was woken")
	}
	if !task.Repeats(first) {
		t.Error("a repeat was not taken for one")
	}
}

func TestAnOrphansRetryIsToldWhileItsTaskRests(t *testing.T) {
	env := newReplica(t, nil).env
	l := newLoad(t, env, true)
	task := fleet(l, env, 1)[0]
	task.Apply(command(t, &v1.ReleaseRequest{Attempt: &l.attempt}), 1, true)
	task.Rest()
	resting, retry := task.Footprint(), &v1.BeginRequest{Step: l.attempt.Step, AttemptId: "next"}
	if task.Repeats(retry) || !task.Retries(retry) {
		t.Error("the retry was not taken for one")
	}
	if task.Footprint() != resting {
		t.Error("the task was woken")
	}
	if task.Retries(&v1.BeginRequest{Step: "another"}) {
		t.Error("a new step was taken for a retry")
	}
}
