package model

import (
	"bytes"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const nowMs = 1_800_000_000_000

var key = ledger.Key{Namespace: "ns", Name: "trip"}

// tiny makes a task archive and drop all that it can at every Save.
var tiny = &ledger.Tuning{FirstSummaryFacts: 1, NextSummaryFacts: 1, ChunkBytes: 64}

// A store keeps records in memory. Writes show only once they have landed.
type store struct{ landed, next map[string][]byte }

func (s *store) Put(key, value []byte)                 { s.next[string(key)] = bytes.Clone(value) }
func (s *store) PutLasting(key []byte, parts [][]byte) { s.Put(key, slices.Concat(parts...)) }
func (s *store) Delete(key []byte)                     { delete(s.next, string(key)) }
func (s *store) Get(key []byte) []byte                 { return bytes.Clone(s.landed[string(key)]) }

func (s *store) Erase(lo, hi []byte) {
	for _, key := range s.between(lo, hi) {
		delete(s.next, key)
	}
}

func (s *store) between(lo, hi []byte) (keys []string) {
	for key := range s.landed {
		if key >= string(lo) && key < string(hi) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (s *store) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	for _, key := range s.between(lo, hi) {
		if !visit([]byte(key), s.landed[key]) {
			return
		}
	}
}

func (s *store) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Backward(s.between(lo, hi)) {
		if !visit([]byte(key), s.landed[key]) {
			return
		}
	}
}

// A replica is the real task, with its store.
type replica struct {
	*ledger.Task
	env   *ledger.Env
	store *store
}

func newReplica(level uint32, tuning *ledger.Tuning) *replica {
	s := &store{next: map[string][]byte{}}
	env := &ledger.Env{Cluster: "cluster", Store: s, Tuning: tuning, Level: level}
	return &replica{Task: ledger.New(env, key), env: env, store: s}
}

func (r *replica) save() {
	r.Save(r.store)
	r.store.landed = maps.Clone(r.store.next)
	r.Saved()
}

func (r *replica) reload() {
	r.save()
	r.Task = ledger.Open(r.env, key)
}

// doUpkeep does what a leader would do by itself.
func (r *replica) doUpkeep() {
	for r.Stalled() {
		r.Apply(wire.ForReview(key.Namespace, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: key.Name}}), nowMs, false)
	}
}

func (r *replica) getTask() *v1.GetTaskResponse {
	return r.Read(wire.OpOf(&v1.GetTaskRequest{Task: key.Name})).GetGetTask()
}

// command wraps a request as a node does. The traffic sends only valid ones.
func command(request any) *wire.Command {
	var cmd *wire.Command
	var invalid *v1.Error
	switch r := request.(type) {
	case *wire.Expiry:
		cmd = &wire.Command{Kind: &wire.Command_Expiry{Expiry: r}}
	case *wire.Settlement:
		cmd = &wire.Command{Kind: &wire.Command_Settlement{Settlement: r}, Actor: "operator"}
	case *v1.ImportRequest:
		cmd = wire.ForReview(key.Namespace, &wire.Review{Kind: &wire.Review_Import{Import: r}}).CloneVT()
		invalid = ledger.PrepareReview(cmd.GetReview())
	case *v1.CloseTaskRequest:
		cmd = wire.ForReview(key.Namespace, &wire.Review{Kind: &wire.Review_Close{Close: r}})
	default:
		cmd = wire.ForOp(key.Namespace, wire.OpOf(request)).CloneVT()
		invalid = ledger.Prepare(cmd.GetOp())
	}
	if invalid != nil {
		panic(invalid.Message)
	}
	return cmd
}
