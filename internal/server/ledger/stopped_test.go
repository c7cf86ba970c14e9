package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger"
)

func TestAReleasedStepIsListedHoweverLongAgoItWasOvertaken(t *testing.T) {
	t.Parallel()
	for _, tuning := range []*ledger.Tuning{nil, eager} {
		for outcome, want := range map[string]string{"CANCELLED": "listed: [H COMMITTED step_died]", "KEPT": "listed: [F COMMITTED cancel_refused]"} {
			s := newScript(newReplica(t, tuning))
			s.env.Level = release.Level
			play := func(format string, args ...any) (answer string) {
				for line := range strings.SplitSeq(fmt.Sprintf(format, args...), ";") {
					answer = s.line(strings.Fields(line))
				}
				return answer
			}
			play("begin fly a; claim fly/1 F flight; commit fly/1 F finish")
			play("begin book a; claim book/1 H hotel; commit book/1 H")
			play("begin off a; cancel off/1 F; finding F %s; finish off/1", outcome)
			for i := range 40 { // Changes that overtake nobody.
				play("begin car%[1]d a; claim car%[1]d/1 C car; commit car%[1]d/1 C; cancel car%[1]d/1 C; finding C CANCELLED; finish car%[1]d/1", i)
			}
			s.reopen()
			if got := play("release book/1; listed"); got != want {
				t.Errorf("after %s: got %q, want %q", outcome, got, want)
			}
		}
	}
}

func TestSettlingADeadStepsEffectsListsTheRest(t *testing.T) {
	t.Parallel()
	const rooms, cars = 150, 100
	for _, tuning := range []*ledger.Tuning{nil, eager} {
		s := newScript(newReplica(t, tuning))
		s.play("begin book a")
		for i := range rooms {
			s.play("claim book/1 H%d hotel subject=%[1]d", i)
			s.play("commit book/1 H%d", i)
		}
		for i := range cars {
			s.play("claim book/1 C%d car subject=%[1]d", i)
			s.play("commit book/1 C%d", i)
			s.play("cancel book/1 C%d", i)
			s.play("finding C%d CANCELLED", i)
		}
		s.play("expire book/1")
		settled := map[string]bool{}
		for open := s.getTask().Open; len(open) > 0; open = s.getTask().Open {
			if len(open) > 128 || settled[open[0].Token] {
				t.Fatalf("%d are listed at once, and the first had been settled: %v", len(open), settled[open[0].Token])
			}
			settled[open[0].Token] = true
			s.play("finding %s KEPT manual", s.ids[open[0].Token])
			s.reopen()
		}
		if len(settled) != rooms+cars {
			t.Errorf("%d of %d were listed", len(settled), rooms+cars)
		}
	}
}
