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
