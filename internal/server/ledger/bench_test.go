package ledger_test

import (
	"bytes"
	"io/fs"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A bench runs tasks on the real store. Its times include Save and Saved, and leave out the
// store's writes, which a node makes on another goroutine.
type bench struct {
	*testing.B
	*load
	dir   string
	disk  *storage.Disk
	group *storage.GroupState
	env   *ledger.Env
	batch *storage.Batch
	reads int
}

func newBench(b *testing.B, answer bool) *bench {
	dir := b.TempDir()
	disk, err := storage.Open(dir, "ledger benchmarks")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = disk.Close() })
	x := &bench{B: b, dir: dir, disk: disk, group: disk.State.Group(1)}
	x.env, x.batch = &ledger.Env{Cluster: "cluster", Store: x, Level: release.Level}, x.group.NewBatch()
	x.load = newLoad(b, x.env, answer)
	return x
}

func (x *bench) Get(key []byte) []byte { x.reads++; return x.group.Get(key) }

func (x *bench) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	x.reads++
	x.group.Scan(lo, hi, visit)
}

func (x *bench) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	x.reads++
	x.group.ScanBack(lo, hi, visit)
}

// write empties the batch. Unless keep is set it drops it, so that compactions stay out of the way.
func (x *bench) write(keep bool) {
	x.StopTimer()
	if keep {
		if err := x.group.Write(x.batch, storage.Mark{}); err != nil {
			x.Fatal(err)
		}
	}
	x.batch = x.group.NewBatch()
	x.StartTimer()
}

func (x *bench) flush(t *ledger.Task) {
	t.Save(x.batch)
	x.write(true)
	t.Saved()
}

func (x *bench) bigTask(effects int) *ledger.Task {
	t := ledger.New(x.env, key)
	x.grow(t, effects, func() { x.flush(t) })
	if err := x.disk.State.Flush(); err != nil {
		x.Fatal(err)
	}
	x.reads = 0
	x.ResetTimer()
	return t
}

// smallTasks makes tasks of five effects, and saves each once.
func (x *bench) smallTasks(effects int, keep bool) {
	for i := range effects / 5 {
		t := ledger.New(x.env, ledger.Key{Namespace: "ns", Name: x.attempt.Step})
		for range 5 {
			x.run(t, opsPerEffect)
		}
		if t.Save(x.batch); i%200 == 199 {
			x.write(keep)
		}
		t.Saved()
		t.Rest()
	}
}

// BenchmarkEffect times one effect, which is five commands.
func BenchmarkEffect(b *testing.B) {
	for _, role := range []string{"follower", "leader"} {
		run := func(name string, prepare func(*bench) *ledger.Task) {
			b.Run(role+"/"+name, func(b *testing.B) {
				x := newBench(b, role == "leader")
				b.ReportAllocs()
				if t := prepare(x); t != nil {
					b.ResetTimer()
					x.grow(t, b.N, func() { x.flush(t) })
				} else {
					b.ResetTimer()
					x.smallTasks(b.N, false)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*opsPerEffect), "ns/command")
				b.ReportMetric(float64(x.reads)/float64(b.N), "reads/op")
			})
		}
		run("new", func(*bench) *ledger.Task { return nil })
		run("100000-effects", func(x *bench) *ledger.Task { return x.bigTask(100_000) })
		run("100000-shuffled", func(x *bench) *ledger.Task {
			x.shuffled = true
			return x.bigTask(100_000)
		})
		run("200-open", func(x *bench) *ledger.Task {
			t := ledger.New(x.env, key)
			for range 200 {
				x.run(t, 3)
			}
			return t
		})
	}
}

// BenchmarkBigTask uses a task of 400,000 effects, and for comparison one that is never summarized.
func BenchmarkBigTask(b *testing.B) {
	b.Run("archived", func(b *testing.B) { benchBigTask(b, nil) })
	b.Run("history-only", func(b *testing.B) {
		benchBigTask(b, &ledger.Tuning{FirstSummaryFacts: math.MaxInt, SummaryBytes: math.MaxInt, RecentBytes: 128 << 10, ChunkBytes: 16 << 10})
	})
}

func benchBigTask(b *testing.B, tuning *ledger.Tuning) {
	x := newBench(b, true)
	x.env.Tuning = tuning
	t := x.bigTask(400_000)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			ledger.Open(x.env, key)
		}
		b.ReportMetric(float64(t.Footprint()), "footprint-B")
	})
	b.Run("open-and-first-effect", func(b *testing.B) {
		for b.Loop() {
			x.run(ledger.Open(x.env, key), opsPerEffect)
		}
	})
	b.Run("list-1000", func(b *testing.B) {
		list := &v1.ListEffectsRequest{Task: key.Name}
		for op := command(b, list).GetOp(); b.Loop(); list.AfterSeq = (list.AfterSeq + 77_777) % 399_000 {
			t.Read(op)
		}
	})
}

// BenchmarkDisk reports the bytes on disk for an effect beyond its payloads, which do not compress.
func BenchmarkDisk(b *testing.B) {
	const effects = 200_000
	for name, fill := range map[string]func(*bench){
		"small-tasks": func(x *bench) { x.smallTasks(effects, true) },
		"one-task":    func(x *bench) { x.bigTask(effects) },
		"one-task-with-subjects": func(x *bench) {
			x.commands[2].GetOp().GetClaim().Intent.Subject = "traveller-17"
			x.bigTask(effects)
		},
	} {
		b.Run(name, func(b *testing.B) {
			x := newBench(b, false)
			x.fresh = true
			fill(x)
			if err := x.disk.State.Flush(); err != nil {
				b.Fatal(err)
			}
			time.Sleep(3 * time.Second) // For compactions to delete their inputs.
			var size int64
			_ = filepath.WalkDir(x.dir, func(path string, entry fs.DirEntry, _ error) error {
				if info, err := entry.Info(); err == nil && (filepath.Ext(path) == ".sst" || filepath.Ext(path) == ".blob") {
					size += info.Size()
				}
				return nil
			})
			b.ReportMetric(float64(size)/effects-payloadsPerEffect, "overhead-B/effect")
		})
	}
}

// BenchmarkChanges uses the real store. It times 100 amendments of each effect of a task, the Begin of a
// retry that inherits 10,000 claims, and a claim with 1,000 needs.
func BenchmarkChanges(b *testing.B) {
	start := func(b *testing.B) *meter {
		x := newBench(b, true)
		m := &meter{replica: newReplica(b, nil), saveTo: x.flush}
		m.env.Store = x
		return m
	}
	for name, receipts := range map[string]struct{ rooms, bytes int }{"amend-50": {50, payloadBytes}, "amend-large": {2, 256 << 10}} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				start(b).amendAll(receipts.rooms, limits.MaxAmendments, make([]byte, receipts.bytes))
			}
		})
	}
	b.Run("inherit-10000", func(b *testing.B) {
		m := start(b)
		step := m.longStep(limits.MaxListedClaims).Step
		b.ResetTimer()
		for i := range b.N {
			m.nowMs += time.Minute.Milliseconds() // So that what the last retry read is soon forgotten.
			m.must(&v1.DecideRequest{Attempt: m.begin(step, strconv.Itoa(i)).Attempt, Decision: &v1.Decision{Key: "plan"}})
		}
	})
	b.Run("need-1000", func(b *testing.B) {
		round := start(b).needAll()
		b.ResetTimer()
		for i := range b.N {
			round(i)
		}
	})
}

// BenchmarkRetry times an effect whose first attempt dies after its call: its expiry, a retry that is briefed and
// refused, the check, and the retry's adoption and Finish.
func BenchmarkRetry(b *testing.B) {
	r := newReplica(b, nil)
	l := newLoad(b, r.env, true)
	second := &v1.Attempt{Task: key.Name, Step: "s", Epoch: 2}
	begin := &v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: "second"}
	claim := &v1.ClaimRequest{Attempt: second, ClaimId: "again", Intent: &v1.Intent{Kind: "k"}, Provider: "hotel"}
	adopt := &v1.ResolveRequest{Attempt: second, Token: "t", Resolution: v1.Resolution_RESOLUTION_ADOPT}
	found := settlement("t", v1.Outcome_OUTCOME_EXISTS)
	found.Finding.Receipt = bytes.Repeat([]byte("r"), payloadBytes)
	copy(l.payloads[:], bytes.Repeat([]byte(`{"hotel":"Harbour"} `), payloadsPerEffect))
	var commands []*wire.Command
	for _, request := range []any{&wire.Expiry{Attempt: &l.attempt}, begin, claim, found, adopt, &v1.FinishRequest{Attempt: second}} {
		commands = append(commands, command(b, request))
	}
	b.ReportAllocs()
	for b.Loop() {
		t := ledger.New(r.env, key)
		l.run(t, 3)
		token := l.commands[3].GetOp().GetCommit().Token
		second.Step, begin.Step, adopt.Token, found.Finding.Token = l.attempt.Step, l.attempt.Step, token, token
		for _, cmd := range commands {
			t.Apply(cmd, 1_800_000_000_000+l.n, true)
		}
		if t.Live() {
			b.Fatal("the retry did not finish")
		}
		t.Rest()
	}
}

// BenchmarkPrepare times the checks of one effect's requests, as an SDK sends them.
func BenchmarkPrepare(b *testing.B) {
	l := newLoad(b, &ledger.Env{}, true)
	claim := l.commands[2].GetOp().GetClaim()
	claim.Intent = &v1.Intent{Kind: "lodging", Subject: "traveller-17", Span: &v1.Span{From: 1, To: 3}}
	claim.Seen, l.commands[3].GetOp().GetCommit().Seen, l.commands[4].GetOp().GetFinish().Seen = "4d2", "4d2", "4d2"
	b.ReportAllocs()
	for b.Loop() {
		for _, cmd := range l.commands {
			if err := ledger.Prepare(cmd.GetOp()); err != nil {
				b.Fatal(err)
			}
		}
	}
}

// BenchmarkLongSave times the two steps of a save that nothing can interrupt, after 30,000 sub-agents have finished.
func BenchmarkLongSave(b *testing.B) {
	const agents = 30_000
	var save, saved time.Duration
	for range b.N {
		x := newBench(b, true)
		t := ledger.New(x.env, key)
		var commits []*wire.Command
		for i := range 2 * agents {
			if x.run(t, 3); i%2 == 0 {
				attempt := &v1.Attempt{Task: key.Name, Step: strings.Clone(x.attempt.Step), Epoch: 1}
				commits = append(commits, command(b, &v1.CommitRequest{Attempt: attempt, Token: x.commands[3].GetOp().GetCommit().Token, Finish: true}))
			}
		}
		x.flush(t)
		for _, commit := range commits {
			t.Apply(commit, 1_800_000_000_000+x.n, false)
		}
		start := time.Now()
		t.Save(x.batch)
		save += time.Since(start)
		x.write(true)
		start = time.Now()
		t.Saved()
		saved += time.Since(start)
	}
	b.ReportMetric(save.Seconds()*1000/float64(b.N), "Save-ms")
	b.ReportMetric(saved.Seconds()*1000/float64(b.N), "Saved-ms")
}
