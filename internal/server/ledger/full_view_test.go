package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"intentledger/internal/server/ledger/limits"
)

// maxKnown is how many attempts and changes a view can name.
const maxKnown = 256

// session makes each call in an attempt of its own, on the view of the one before, as the MCP proxy does.
type session struct {
	*script
	epochs map[string]int
}

func (s *session) say(format string, args ...any) string {
	return s.line(strings.Fields(fmt.Sprintf(format, args...)))
}

func (s *session) begin(step, resumes string) string {
	s.epochs[step]++
	s.say("begin %s a%d resumes=%s", step, s.epochs[step], resumes)
	s.say("save %s", resumes)
	return fmt.Sprintf("%s/%d", step, s.epochs[step])
}

func (s *session) book(step, view, room string) { s.make(step, view, "room", room) }

func (s *session) make(step, view, kind, id string) {
	attempt := s.begin(step, view)
	s.say("claim %s %s %s subject=%s amount=1 seen=%s", attempt, id, kind, id, view)
	if answer := s.say("commit %s %s", attempt, id); !strings.HasPrefix(answer, "ok") {
		s.tb.Fatal(answer)
	}
	s.say("release %s", attempt)
}

func (s *session) pay(view string) string {
	attempt := s.begin("pay", view)
	defer s.say("release %s", attempt)
	answer := s.say("claim %s P charge needs=@room seen=%s", attempt, view)
	s.say("save %s", view)
	return answer
}

func newSession(t *testing.T) *session {
	return &session{newScript(newReplica(t, nil)), map[string]int{}}
}

func TestALongSessionIsStillToldOfWhatItHasNotSeen(t *testing.T) {
	s := newSession(t)
	s.book("ada", "mine", "A")
	s.book("bob", "theirs", "B")
	for range 3 * maxKnown {
		s.say("release %s", s.begin("idle", "mine"))
	}
	if answer := s.pay("mine"); !strings.HasPrefix(answer, "STALE [B ") {
		t.Errorf("the payment is %s", answer)
	}
	if answer := s.pay("mine"); !strings.HasPrefix(answer, "granted") {
		t.Errorf("once it has been told, the payment is %s", answer)
	}
}

func TestALongSessionKnowsItsOwnWork(t *testing.T) {
	s := newSession(t)
	s.book("ada", "mine", "A")
	s.book("bob", "mine", "B")
	for i := range 2 * maxKnown {
		s.make(fmt.Sprint("step", i), "mine", "seat", fmt.Sprint("S", i))
	}
	if answer := s.pay("mine"); !strings.HasPrefix(answer, "granted") {
		t.Errorf("the payment is %.200s", answer)
	}
}

func TestASessionCatchesUpOnMoreThanAViewHolds(t *testing.T) {
	s := newSession(t)
	s.book("ada", "mine", "A")
	for i := range 2 * maxKnown {
		step, room := fmt.Sprint("step", i), fmt.Sprint("R", i)
		s.book(step, "theirs", room)
		s.say("cancel %s %s", s.begin(step, "theirs"), room)
		s.say("finding %s CANCELLED", room)
	}
	refusals := 0
	for ; !strings.HasPrefix(s.pay("mine"), "granted"); refusals++ {
		if refusals > 2*maxKnown/limits.MaxRefusalClaims {
			t.Fatal("the payment is refused for ever")
		}
	}
	if refusals == 0 {
		t.Error("it was told nothing")
	}
}

func TestALostViewIsThatOfItsStepsFirstBegin(t *testing.T) {
	s := newSession(t)
	s.book("ada", "theirs", "A")
	s.say("release %s", s.begin("pay", "forgotten"))
	s.book("bob", "theirs", "B")
	s.views["lost"] = "0"
	if answer := s.pay("lost"); !strings.HasPrefix(answer, "STALE [B ") {
		t.Errorf("the payment is %s", answer)
	}
}
