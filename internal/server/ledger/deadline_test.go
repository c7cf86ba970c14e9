package ledger_test

import (
	"fmt"
	"slices"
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

// A Finish that would need more searches is refused. A deadline has nobody to refuse.
func TestADeadlineThatIsMetByManyEffectsCancelsNothing(t *testing.T) {
	t.Parallel()
	const delegates, nights = 101, 100
	r := newReplica(t, nil)
	deadline := &v1.Deadline{WithinMs: 1000, Otherwise: v1.Overdue_OVERDUE_CANCEL}
	stay := func(delegate int, from, to int64) *v1.Intent {
		return &v1.Intent{Kind: "lodging", Subject: fmt.Sprint("delegate-", delegate), Span: &v1.Span{From: from, To: to}}
	}
	for delegate := range delegates {
		deadline.Requires = append(deadline.Requires, stay(delegate, 0, nights))
	}
	r.must(&v1.SetTaskRequest{Task: key.Name, Deadline: deadline})
	attempt := r.must(&v1.BeginRequest{Task: key.Name, Step: "book", AttemptId: "a"}).GetBegin().Attempt
	for i := range delegates * nights {
		night := int64(i % nights)
		claim := r.must(&v1.ClaimRequest{Attempt: attempt, ClaimId: fmt.Sprint(i), Provider: "p", Intent: stay(i/nights, night, night+1)})
		r.must(&v1.CommitRequest{Attempt: attempt, Token: claim.GetClaim().Claim.Token})
	}
	r.Apply(wire.ForReview(key.Namespace, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: key.Name}}), r.nowMs+2000, true)
	if task := r.must(&v1.GetTaskRequest{Task: key.Name}).GetGetTask(); r.Closed() || len(task.Open) > 0 {
		t.Errorf("the task is closed: %v; it lists %d effects", r.Closed(), len(task.Open))
	}
}

func TestADeadlineWaitsForALiveStepToCaptureItsHold(t *testing.T) {
	t.Parallel()
	for _, ending := range []struct {
		lines  []string
		closed bool
	}{
		{[]string{"claim pay/1 C payment for=capture amount=300", "commit pay/1 C finish"}, false},
		{[]string{"release pay/1"}, true},
	} {
		s := newScript(newReplica(t, nil))
		for _, line := range append([]string{
			"set requires=payment within=1000 or-cancel", "begin book a", "claim book/1 R hotel", "commit book/1 R finish",
			"begin pay a", "claim pay/1 H payment for=hold amount=300", "upkeep later=1000", "commit pay/1 H",
		}, ending.lines...) {
			if s.Closed() {
				t.Fatalf("the task is closed before %q", line)
			}
			s.play("%s", line)
		}
		if s.Closed() != ending.closed {
			t.Errorf("after %q, the task is closed: %v", ending.lines, s.Closed())
		}
	}
}

func TestADeadlineOnlyListsATripThatWasPaidBeforeAChange(t *testing.T) {
	t.Parallel()
	for name, change := range map[string][]string{
		"its worker dies":            {"expire change/1"},
		"another step is to capture": {"claim change/1 H payment for=hold amount=450 replaces=P", "commit change/1 H finish"},
	} {
		s := newScript(newReplica(t, nil))
		for _, line := range slices.Concat([]string{
			"set requires=payment within=1000 or-cancel", "begin book a", "claim book/1 R hotel", "commit book/1 R",
			"claim book/1 P payment for=charge amount=300", "commit book/1 P finish",
			"begin change a", "claim change/1 H payment for=hold amount=450 replaces=P", "finding P CANCELLED",
		}, change, []string{"upkeep later=1000"}) {
			s.play("%s", line)
		}
		if s.Closed() || len(s.getTask().Overdue) == 0 {
			t.Errorf("if %s, the task is closed: %v, and lacks %v", name, s.Closed(), s.getTask().Overdue)
		}
	}
}
