//go:build known

package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestKnownOU2TheRetryOfALongStepWritesLittleInOneCommand(t *testing.T) {
	r, _ := stepThatWasHandedMany(t)
	before := r.End()
	applyInPieces(t, r, &v1.BeginRequest{Task: key.Name, Step: "again", AttemptId: "b"}, func() {
		if written := r.End() - before; written > 64<<10 {
			t.Errorf("one command wrote %d KiB for %d effects", written>>10, wideEffects)
		}
		before = r.End()
	})
}
