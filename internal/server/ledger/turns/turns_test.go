package turns

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// A step is a Task with no claims but what a test says of them.
type step struct {
	Book
	facts     [][]byte // The one at offset 1 comes first.
	claimEnds map[uint64]v1.TurnCallEnd
	made      bool
}

func (s *step) TurnFact(at uint64) *wire.TurnFact {
	return DecodeFact(history.Offset(at), s.facts[at-1])
}
func (s *step) EndOfClaim(c *wire.CallProgress) v1.TurnCallEnd  { return s.claimEnds[c.Claim] }
func (s *step) WasMade(*wire.CallTerms, history.Offset) bool    { return s.made }
func (s *step) WasTried(*wire.CallTerms, *v1.ClaimRequest) bool { return false }

func (s *step) judge() Judge[*step] { return Judge[*step]{Book: &s.Book, Task: s} }

func (s *step) record(told *wire.TurnFact) history.Offset {
	s.facts = append(s.facts, wire.Encode(told))
	at := history.Offset(len(s.facts))
	s.Fold(at, 0, s.facts[at-1])
	return at
}

func (s *step) open(calls ...*wire.CallProgress) history.Offset {
	return s.record(&wire.TurnFact{Kind: &wire.TurnFact_Opened{Opened: &wire.OpenedTurn{Calls: calls}}})
}

func (s *step) pause(key string, calls ...*wire.CallTerms) history.Offset {
	return s.record(&wire.TurnFact{Kind: &wire.TurnFact_Paused{Paused: &wire.Question{Key: key, Calls: calls}}})
}

func (s *step) resume(question history.Offset) {
	s.record(&wire.TurnFact{Kind: &wire.TurnFact_Resumed{Resumed: &wire.TurnResumed{Turn: uint64(question), TakesUp: true}}})
}

func (s *step) answer(question history.Offset, id string, end v1.TurnCallEnd) (answers []*wire.CallProgress) {
	answers = s.judge().QuestionAt(question).NewAnswers([]*wire.CallProgress{{Id: id, End: end}})
	s.record(CallsMoved(uint64(question), answers...))
	return answers
}

// charge has no id if it pauses in its own guard.
func charge(id string, amount int64) *wire.CallTerms {
	return &wire.CallTerms{Id: id, Wording: 1, Provider: "bank", Amount: &amount, Unmade: &v1.CallOutcome{Intent: &v1.Intent{Kind: "payment"}}}
}

func TestAChargeWaitsForItsRoomAndIsWithheldIfThatFails(t *testing.T) {
	for room, want := range map[v1.TurnCallEnd]Place{UnderWay: {Ahead: []string{"room"}}, Done: {}, Failed: {Withheld: true}} {
		s := &step{claimEnds: map[uint64]v1.TurnCallEnd{7: room}}
		turn := s.open(&wire.CallProgress{Id: "room", Started: true, Claim: 7}, &wire.CallProgress{Id: "charge", Wave: 1})
		if got := s.judge().PlaceOf(turn, "charge"); got.Withheld != want.Withheld || !slices.Equal(got.Ahead, want.Ahead) {
			t.Errorf("with the room %v, the charge is withheld: %v, behind %v", room, got.Withheld, got.Ahead)
		}
		if s.judge().PlaceOf(turn, "room").Withheld {
			t.Errorf("with the room %v, it is withheld although it has started", room)
		}
	}
}

func TestACallerCannotMakeASuccessOfAFailedClaim(t *testing.T) {
	s := &step{claimEnds: map[uint64]v1.TurnCallEnd{7: Failed, 8: UnderWay}}
	turn := s.OpenAt(s.open(&wire.CallProgress{Id: "room", Claim: 7, OpenEnded: true}, &wire.CallProgress{Id: "car", Claim: 8, OpenEnded: true}))
	if room, car := s.judge().Ending(turn, turn.Calls[0], Done), s.judge().Ending(turn, turn.Calls[1], Done); room != nil || car == nil {
		t.Errorf("the failed room ends with %v, and the car with %v", room, car)
	}
}

func TestARejectionIsForGood(t *testing.T) {
	s := &step{}
	question := s.pause("pay", charge("1", 300))
	s.answer(question, "1", Rejected)
	s.resume(question)
	if later := s.answer(question, "1", Done); len(later) > 0 || len(s.judge().Unmade()) != 1 {
		t.Errorf("a later yes adds %v, and leaves %v unmade", later, s.judge().Unmade())
	}
}

func TestANoHoldsForTheSameCallElsewhereUnlessThatWasMade(t *testing.T) {
	for _, made := range []bool{false, true} {
		s := &step{made: made}
		first, waiting, approved := s.pause("a", charge("1", 300)), s.pause("b", charge("2", 300)), s.pause("c", charge("3", 300))
		s.pause("d", charge("4", 301))
		s.answer(approved, "3", Done)
		var got []history.Offset
		for _, told := range s.judge().CopiesToReject(s.judge().QuestionAt(first), s.answer(first, "1", Rejected)) {
			got = append(got, history.Offset(told.GetMoved().Turn))
		}
		want := []history.Offset{waiting}
		if !made {
			want = append(want, approved)
		}
		if !slices.Equal(got, want) {
			t.Errorf("made: %v; it rejects in the questions %v, want %v", made, got, want)
		}
	}
}

func TestAYesTo300PaysNo900(t *testing.T) {
	for _, id := range []string{"1", ""} {
		s := &step{}
		s.resume(s.pause("pay", charge(id, 300)))
		for amount, refused := range map[int64]bool{300: false, 900: true} {
			gotNo, isOther, _ := s.judge().CompareWithYes(s.judge().Resumed().TermsFor(id), charge(id, amount), &v1.ClaimRequest{Amount: amount})
			if gotNo || isOther != refused {
				t.Errorf("call %q for %d got a no: %v, and is on other terms: %v", id, amount, gotNo, isOther)
			}
		}
	}
}

func TestAQuestionThatIsAskedAgainKeepsItsFirstTerms(t *testing.T) {
	s := &step{}
	next := &wire.Question{View: "later", Calls: []*wire.CallTerms{charge("1", 900), charge("2", 50)}}
	s.judge().QuestionAt(s.pause("pay", charge("1", 300))).PassOn(next)
	if len(next.Calls) != 2 || next.Calls[0].GetAmount() != 300 || next.Calls[1].View != "later" {
		t.Errorf("it asks about %v", next.Calls)
	}
}

func TestQuestionsOutlastTheirAttemptAndASaveButNotAReopening(t *testing.T) {
	s := &step{}
	turn, question := s.open(&wire.CallProgress{Id: "room"}), s.pause("pay", charge("1", 300))
	saved, read := s.AfterAttempt(), (*Book)(nil)
	var out history.Codec
	Code(&out, &saved)
	Code(new(history.Decoder(out.Buf)), &read)
	if read.OpenAt(turn) != nil || read.PausedUnder("pay") != question || read.Weight() != saved.Weight() {
		t.Errorf("it reads back as %v", read.State())
	}
	if q := (Judge[*step]{Book: read, Task: s, Since: question + 1}).QuestionAt(question); q != nil {
		t.Errorf("after a reopening it still has %v", q.Question)
	}
}
