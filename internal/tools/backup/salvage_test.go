package backup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// manySteps is a history whose attempts are all live.
func manySteps(key ledger.Key, steps int) []byte {
	task := ledger.New(&ledger.Env{Level: release.Level}, key)
	for step := range steps {
		begin := &v1.BeginRequest{Task: key.Name, Step: fmt.Sprint("step-", step), AttemptId: "a", LeaseMs: 1000}
		task.Apply(wire.ForOp(key.Namespace, wire.OpOf(begin)), 1, false)
	}
	return task.Export(0)
}

// Three folders cut one history differently, and each has lost some pieces.
func TestATaskIsWholeIfEachByteHasACopyAndIsClosedIfNot(t *testing.T) {
	key := ledger.Key{Namespace: "n", Name: "trip"}
	history, outcomes := manySteps(key, 5000), map[bool]int{}
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := &salvager{ctx: t.Context(), progress: &Progress{}, scratch: newFolder(t), directory: &wire.Directory{Level: release.Level}}
		s.reached = map[ledger.Key]uint64{key: uint64(len(history))}
		pieces, found := pieceBuffer{to: s.scratch}, make([]bool, len(history))
		for range 3 {
			at := 0
			for _, piece := range ledger.CutHistory(history, len(history)/(2+rng.IntN(6))) {
				if rng.IntN(2) == 0 {
					must(t, pieces.add(facts.Change{Namespace: key.Namespace, Task: key.Name, Offset: uint64(at), Facts: piece}))
					copy(found[at:], slices.Repeat([]bool{true}, len(piece)))
				}
				at += len(piece)
			}
			must(t, pieces.spill())
		}
		to := newFolder(t)
		files, err := s.writeTasks(to, allTasks, pieces.files)
		must(t, err)
		must(t, to.update(func(m *Manifest) { m.Files = files }))
		var saved []byte
		task := ledger.New(&ledger.Env{}, key)
		must(t, to.each(allTasks, func(c change) error {
			saved = append(saved, c.Facts...)
			return task.Follow(c.Offset, c.Facts)
		}))

		gapAt := slices.Index(append(found, false), false)
		whole := gapAt == len(history)
		if outcomes[whole]++; !bytes.HasPrefix(saved, history[:gapAt]) || task.Closed() == whole || (len(s.result.Closed) == 0) != whole {
			t.Fatalf("seed %d: with %d of %d bytes before a gap, it saved %d and closed %v", seed, gapAt, len(history), len(saved), s.result.Closed)
		}
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("the tasks that were whole, and not: %v", outcomes)
	}
}

// A partition lost a trip's flight, and its hold then fenced the attempt. The backup has the flight.
func TestOfTwoCopiesThatDisagreeTheOneWithTheLastCallIsKept(t *testing.T) {
	key := ledger.Key{Namespace: "n", Name: "trip"}
	historyWith := func(kinds ...string) (pieces []facts.Change) {
		task, nowMs := ledger.New(&ledger.Env{Level: release.Level}, key), int64(1)
		apply := func(request any) *v1.Result {
			from := task.End()
			result := task.Apply(wire.ForOp(key.Namespace, wire.OpOf(request)), nowMs, true).Result
			if result.GetError() != nil {
				t.Fatal(result)
			}
			pieces = append(pieces, facts.Change{Namespace: key.Namespace, Task: key.Name, Offset: from, Facts: task.Export(from)})
			return result
		}
		attempt := apply(&v1.BeginRequest{Task: key.Name, Step: "book", AttemptId: "a", LeaseMs: 1000}).GetBegin().Attempt
		for _, kind := range kinds {
			if kind == "later" {
				nowMs = 1000
			}
			token := apply(&v1.ClaimRequest{Attempt: attempt, ClaimId: kind, Provider: "p", Intent: &v1.Intent{Kind: kind}}).GetClaim().Claim.Token
			apply(&v1.CommitRequest{Attempt: attempt, Token: token})
		}
		apply(&v1.ReleaseRequest{Attempt: attempt})
		return pieces
	}
	whole := func(pieces []facts.Change) []facts.Change {
		for _, piece := range pieces[1:] {
			pieces[0].Facts = append(pieces[0].Facts, piece.Facts...)
		}
		return pieces[:1]
	}
	for name, copies := range map[string][][]facts.Change{
		"the held one first": {whole(historyWith("room")), whole(historyWith("room", "flight"))},
		"the backup first":   {whole(historyWith("room", "flight")), whole(historyWith("room"))},
		"in pieces":          {historyWith("room"), historyWith("room", "flight")},
		"after the release":  {whole(historyWith("room", "later")), whole(historyWith("room", "flight", "car"))},
	} {
		s := &salvager{ctx: t.Context(), progress: &Progress{}, scratch: newFolder(t), directory: &wire.Directory{Level: release.Level}}
		pieces, to := pieceBuffer{to: s.scratch}, newFolder(t)
		for _, one := range copies {
			for _, piece := range one {
				must(t, pieces.add(piece))
			}
			must(t, pieces.spill())
		}
		files, err := s.writeTasks(to, allTasks, pieces.files)
		must(t, err)
		saved := ledger.New(&ledger.Env{}, key)
		must(t, to.eachIn(files, allTasks, func(c change) error { return saved.Follow(c.Offset, c.Facts) }))
		if effects := saved.Describe().Effects; effects != 2 || !saved.Closed() {
			t.Errorf("%s: it saved %d effects, and closed %v", name, effects, s.result.Closed)
		}
	}
}
