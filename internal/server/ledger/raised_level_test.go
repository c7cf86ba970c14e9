package ledger_test

import (
	"strings"
	"testing"

	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger"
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
	s.env.Level = release.Level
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
	s := newScript(newReplica(t, nil))
	s.env.Level = 1
	s.lastAnswer("begin book a; claim book/1 H hotel amount=300; commit book/1 H; claim book/1 P charge needs=@hotel amount=300; commit book/1 P finish")
	s.env.Level = release.Level
	answer := s.lastAnswer("begin night a; claim night/1 N hotel amount=400 amends=H; commit night/1 N; finish night/1 leave-unfounded;" +
		"close cancel; finding N KEPT; upkeep; about P")
	if !strings.HasPrefix(answer, "P COMMITTED") {
		t.Errorf("the room stands, and its charge is %s", answer)
	}
}

func TestAChargeFromLevelOneIsListedIfAnAddedRoomMayBeAmongItsNeeds(t *testing.T) {
	t.Parallel()
	const ann, bob = "claim s/1 A hotel subject=ann; commit s/1 A;", "claim s/1 B hotel subject=bob; commit s/1 B;"
	for _, c := range []struct{ before, added, want string }{
		{ann + "claim s/1 P charge needs=@hotel on-loss", "hotel subject=eve", "[P COMMITTED unfounded]"},
		{ann + bob + "claim s/1 P charge needs=@hotel", "hotel subject=eve", "[P COMMITTED unfounded]"},
		{ann + "claim s/1 P charge needs=@hotel", "car", "nothing"},
		{ann + bob + "claim s/1 P charge needs=A", "hotel subject=eve", "nothing"}, // That intent would have named Bob's room.
	} {
		for _, tuning := range []*ledger.Tuning{nil, eager} {
			s := newScript(newReplica(t, tuning))
			s.env.Level = 1
			s.lastAnswer("begin s a;" + c.before + "; commit s/1 P finish")
			s.env.Level = release.Level
			s.reopen()
			if got := s.lastAnswer("begin more a; claim more/1 N " + c.added + "; commit more/1 N finish; listed"); got != "listed: "+c.want {
				t.Errorf("%s, and then a %s: %s", c.before, c.added, got)
			}
		}
	}
}
