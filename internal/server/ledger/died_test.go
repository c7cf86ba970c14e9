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
