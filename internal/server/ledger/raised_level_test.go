package ledger_test

import (
	"strings"
	"testing"
)

// lastAnswer runs scenario lines that are parted by semicolons.
func (s *script) lastAnswer(lines string) (answer string) {
	for line := range strings.SplitSeq(lines, ";") {
		answer = s.line(strings.Fields(line))
	}
	return answer
}

func TestAStepFromAnOldSummaryKeepsItsOrder(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	s.lastAnswer("begin book a")
	s.ForgetOrder("book")
	answer := s.lastAnswer("release book/1; begin change a; claim change/1 S hotel request=station; commit change/1 S finish;" +
		"begin book b; claim book/2 H hotel request=harbour if=replace")
	if !strings.HasPrefix(answer, "UNDONE") {
		t.Errorf("the late retry is answered %s", answer)
	}
}

func TestAChargeFromLevelOneWaitsForItsAmendedRoomInAClose(t *testing.T) {
	t.Parallel()
	s := storedTask(t, "paid-room", nil)
	answer := s.lastAnswer("begin night a; claim night/1 N hotel amount=400 amends=H; commit night/1 N; finish night/1 leave-unfounded;" +
		"close cancel; finding N KEPT; upkeep; about P")
	if !strings.HasPrefix(answer, "P COMMITTED") {
		t.Errorf("the room stands, and its charge is %s", answer)
	}
}

func TestAChargeFromLevelOneIsListedIfAnAddedRoomMayBeAmongItsNeeds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ before, added, want string }{
		{"one-room-on-loss", "hotel subject=eve", "[P COMMITTED unfounded]"},
		{"two-rooms", "hotel subject=eve", "[P COMMITTED unfounded]"},
		{"one-room", "car", "nothing"},
		{"two-rooms-one-needed", "hotel subject=eve", "nothing"}, // An intent would have named Bob's room too.
	} {
		for _, s := range []*script{storedTask(t, c.before, nil), storedTask(t, c.before+"-summarized", eager)} {
			if got := s.lastAnswer("begin more a; claim more/1 N " + c.added + "; commit more/1 N finish; listed"); got != "listed: "+c.want {
				t.Errorf("%s, and then a %s: %s", c.before, c.added, got)
			}
		}
	}
}

func TestAReleaseFreesAllThatALateCaptureOfAnEarlierLevelLeftHeld(t *testing.T) {
	t.Parallel()
	s := storedTask(t, "late-capture", nil)
	got := s.lastAnswer("finding C KEPT manual note=due; claim s/1 L payment for=release; commit s/1 L; entries")
	if !strings.HasSuffix(got, "[C capture +300 by report] [L release held-450 by answer]") {
		t.Error(got)
	}
}
