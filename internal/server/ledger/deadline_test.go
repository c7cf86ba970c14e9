package ledger_test

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func TestAMissedDeadlineListsABigTaskAFewEffectsAtATime(t *testing.T) {
	t.Parallel()
	const rooms = 200
	for _, tuning := range []*ledger.Tuning{nil, eager} {
		s := newScript(newReplica(t, tuning))
		s.play("set requires=payment within=1000")
		s.play("begin book a")
		for i := range rooms {
			s.play("claim book/1 H%d hotel subject=%[1]d", i)
			s.play("commit book/1 H%d", i)
		}
		s.play("claim book/1 P payment")
		for _, step := range []struct {
			command string
			listed  int
		}{{"upkeep later=1000", rooms + 1}, {"commit book/1 P", 0}} {
			s.play("%s", step.command)
			upkeeps := 0
			for ; s.Stalled() && upkeeps < rooms; upkeeps++ {
				s.reopen()
				s.play("upkeep")
			}
			if open := s.getTask().Open; len(open) != step.listed || upkeeps < 2 || s.Stalled() {
				t.Errorf("after %s and %d upkeeps, %d are listed", step.command, upkeeps, len(open))
			}
		}
	}
}

func TestAClockThatJumpsPastADeadlineCancelsNothing(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	setAt := s.nowMs
	for _, line := range []string{"set requires=payment within=60000 or-cancel", "begin book a", "claim book/1 H hotel", "commit book/1 H", "clock 3600000"} {
		s.play("%s", line)
	}
	jump := []*wire.TimeGap{{FromMs: setAt + 1000, ToMs: s.nowMs}}
	for _, seen := range []struct {
		laterMs int64
		closed  bool
	}{{0, false}, {60_000, true}} {
		s.nowMs += seen.laterMs
		review := &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: key.Name}, Seen: &wire.SeenTime{FromMs: setAt, NowMs: s.nowMs, Gaps: jump}}
		if s.Apply(wire.ForReview(key.Namespace, review), s.nowMs, true); s.Closed() != seen.closed {
			t.Errorf("%d ms after the jump, the task is closed: %v", seen.laterMs, s.Closed())
		}
	}
}

func TestADeadlineThatCannotBeMeantIsRefused(t *testing.T) {
	t.Parallel()
	payment := []*v1.Intent{{Kind: "payment"}}
	for want, deadline := range map[string]*v1.Deadline{
		"requires nothing":        {WithinMs: 1000},
		"needs one of":            {Requires: payment},
		"one of at_ms and within": {Requires: payment, AtMs: 1_800_000_000_000, WithinMs: 1},
		"in milliseconds":         {Requires: payment, AtMs: 1_800_000_000},
		"over 100 years":          {Requires: payment, WithinMs: 1 << 63},
		"unknown value":           {Requires: payment, WithinMs: 1, Otherwise: 9},
		"kind":                    {Requires: []*v1.Intent{{}}, WithinMs: 1},
	} {
		if err := ledger.Prepare(wire.OpOf(&v1.SetTaskRequest{Task: "trip", Deadline: deadline})); err == nil || !strings.Contains(err.Message, want) {
			t.Errorf("%v: got %v, want %q", deadline, err, want)
		}
	}
}
