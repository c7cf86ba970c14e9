package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidwall/btree"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

var key = ledger.Key{Namespace: "ns", Name: "trip"}

// eager makes a task archive and drop all that it can at every Save.
var eager = &ledger.Tuning{FirstSummaryFacts: 1, NextSummaryFacts: 1, ChunkBytes: 64}

// sleepy makes a task rest after every call, for as long as a test can afford to fold it again.
var sleepy = &ledger.Tuning{FirstSummaryFacts: 300, NextSummaryFacts: 300, SummaryBytes: 1 << 20, RecentBytes: 1 << 20, ChunkBytes: 1000, RestingFacts: 300}

// A memStore holds a Save back until land, and counts what it is asked.
type memStore struct {
	records          btree.Map[string, []byte]
	pending          []func()
	reads, readBytes int
	puts, putBytes   int
	scanning         bool
}

func (s *memStore) Put(key, value []byte) {
	k, v := string(key), bytes.Clone(value)
	if k[0] != 'T' && k[0] != 'u' {
		panic("a key does not start with t or u")
	}
	s.puts++
	s.putBytes += len(k) + len(v)
	s.pending = append(s.pending, func() { s.records.Set(k, v) })
}

func (s *memStore) PutLasting(key []byte, parts [][]byte) { s.Put(key, slices.Concat(parts...)) }

func (s *memStore) Delete(key []byte) {
	k := string(key)
	s.pending = append(s.pending, func() { s.records.Delete(k) })
}

func (s *memStore) Erase(lo, hi []byte) {
	for _, key := range s.records.Keys() {
		if key >= string(lo) && key < string(hi) {
			s.Delete([]byte(key))
		}
	}
}

func (s *memStore) land() {
	for _, write := range s.pending {
		write()
	}
	s.pending = nil
}

func (s *memStore) startRead() {
	if s.scanning {
		panic("a read from within a scan")
	}
	s.reads++
}

func (s *memStore) Get(key []byte) []byte {
	s.startRead()
	value, _ := s.records.Get(string(key))
	s.readBytes += len(value)
	return bytes.Clone(value)
}

func (s *memStore) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	s.startRead()
	s.records.Ascend(string(lo), func(k string, v []byte) bool { return k < string(hi) && s.lend(k, v, visit) })
}

func (s *memStore) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	s.startRead()
	s.records.Descend(string(hi), func(k string, v []byte) bool {
		return k == string(hi) || k >= string(lo) && s.lend(k, v, visit)
	})
}

// lend wipes what visit saw, so that keeping it shows.
func (s *memStore) lend(k string, v []byte, visit func(key, value []byte) bool) bool {
	key, value := []byte(k), bytes.Clone(v)
	s.readBytes += len(v)
	s.scanning = true
	defer func() { clear(key); clear(value); s.scanning = false }()
	return visit(key, value)
}

// A replica is one task with its store.
type replica struct {
	*ledger.Task
	tb       testing.TB
	env      *ledger.Env
	store    *memStore
	nowMs    int64
	noCancel string // The provider whose workers have no cancel function.
}

func newReplica(tb testing.TB, tuning *ledger.Tuning) *replica {
	r := &replica{tb: tb, store: &memStore{}, nowMs: 1_800_000_000_000}
	r.env = &ledger.Env{Cluster: "cluster", Store: r.store, Tuning: tuning, Level: release.Level, NeedsToken: func(_, provider string) bool { return provider == "keyed" }}
	r.env.CannotCancel = func(_, provider string) bool { return provider == r.noCancel }
	r.Task = ledger.New(r.env, key)
	return r
}

func (r *replica) flush() {
	r.Save(r.store)
	r.store.land()
	r.Saved()
}

func (r *replica) reopen() {
	r.flush()
	r.Task = ledger.Open(r.env, key)
}

// applyFromLog hands the task a command that aliases a buffer, which it then wipes.
func (r *replica) applyFromLog(cmd *wire.Command, answer bool) ledger.Outcome {
	buf, err := cmd.MarshalVT()
	logged := &wire.Command{}
	if err != nil || logged.UnmarshalVTUnsafe(buf) != nil {
		r.tb.Fatal("cannot encode ", cmd)
	}
	defer clear(buf)
	return r.Apply(logged, r.nowMs, answer)
}

// run prepares a request, and applies or reads it.
func (r *replica) run(request any) *v1.Result {
	cmd := command(r.tb, request)
	if op := cmd.GetOp(); op != nil && ledger.OperationOf(op.Message()).Access == ledger.Reads {
		return r.Read(op)
	}
	return r.Apply(cmd, r.nowMs, true).Result
}

func (r *replica) must(request any) *v1.Result {
	result := r.run(request)
	if err := result.GetError(); err != nil {
		r.tb.Helper()
		r.tb.Fatal(err.Message)
	}
	return result
}

func (r *replica) begin(step, id string) *v1.BeginResponse {
	return r.must(&v1.BeginRequest{Task: key.Name, Step: step, AttemptId: id, Takeover: true}).GetBegin()
}

func (r *replica) getTask() *v1.GetTaskResponse {
	return r.must(&v1.GetTaskRequest{Task: key.Name}).GetGetTask()
}

func (r *replica) list(after uint64, limit uint32) *v1.ListEffectsResponse {
	return r.must(&v1.ListEffectsRequest{Task: key.Name, AfterSeq: after, Limit: limit}).GetListEffects()
}

func command(tb testing.TB, request any) *wire.Command {
	switch r := request.(type) {
	case *wire.Expiry:
		return &wire.Command{Kind: &wire.Command_Expiry{Expiry: r}}
	case *wire.Settlement:
		return &wire.Command{Kind: &wire.Command_Settlement{Settlement: r}, Actor: "operator"}
	case *v1.CloseTaskRequest:
		return &wire.Command{Kind: &wire.Command_Review{Review: &wire.Review{Kind: &wire.Review_Close{Close: r}}}, Actor: "operator"}
	case *v1.FenceAttemptRequest:
		return &wire.Command{Kind: &wire.Command_Review{Review: &wire.Review{Kind: &wire.Review_Fence{Fence: r}}}, Actor: "operator"}
	case *v1.ImportRequest:
		review := &wire.Review{Kind: &wire.Review_Import{Import: r}}
		if err := ledger.PrepareReview(review); err != nil {
			tb.Fatal(err.Message)
		}
		return &wire.Command{Kind: &wire.Command_Review{Review: review}, Actor: "operator"}
	case *wire.Review_Upkeep:
		return wire.ForReview(key.Namespace, &wire.Review{Kind: r})
	}
	op := wire.OpOf(request)
	if err := ledger.Prepare(op); err != nil {
		tb.Fatal(err.Message)
	}
	return wire.ForOp(key.Namespace, op)
}

// A recorder is an Observer that lists what it hears.
type recorder struct{ events []event }

// An event has either a claim or a step.
type event struct {
	claim   ledger.ClaimView
	step    string
	epoch   uint64
	leaseMs uint32
	ended   bool
}

func (r *recorder) AttemptBegan(_ *ledger.Task, step string, epoch uint64, leaseMs uint32) {
	r.events = append(r.events, event{step: step, epoch: epoch, leaseMs: leaseMs})
}

func (r *recorder) AttemptEnded(_ *ledger.Task, step string, epoch uint64) {
	r.events = append(r.events, event{step: step, epoch: epoch, ended: true})
}

func (r *recorder) ClaimMoved(_ *ledger.Task, c ledger.ClaimView) {
	r.events = append(r.events, event{claim: c})
}

func (r *recorder) take() []event {
	events := r.events
	r.events = nil
	return events
}

func (r *replica) observe() *recorder {
	heard := &recorder{}
	r.env.Observer = heard
	return heard
}

func (r *replica) replay() []event {
	var heard recorder
	for cursor := new(ledger.ReplayCursor); !r.Replay(&heard, cursor, 2); {
	}
	return heard.events
}

func settlement(token string, outcome v1.Outcome) *wire.Settlement {
	return &wire.Settlement{Finding: &v1.Finding{Task: key.Name, Token: token, Outcome: outcome}}
}
