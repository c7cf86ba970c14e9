package wire

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func answerIn(room *AnswerRoom, token string) *v1.Result {
	result, shown := room.Commit(), room.Shown(true)
	result.GetCommit().Claim, shown.Token = shown, shown.Token+token
	return result
}

func TestAnAnswerStaysWholeUnlessItsRoomIsCleared(t *testing.T) {
	var room *AnswerRoom
	kept := map[string]*v1.Result{"roomless": answerIn(room, "roomless")}
	room = room.Vacant()
	kept["first"], kept["second"] = answerIn(room, "first"), answerIn(room, "second")
	room = room.Vacant()
	answerIn(room, "encoded")
	room.Clear()
	kept["last"] = answerIn(room.Vacant(), "last")
	for token, result := range kept {
		if got := result.GetCommit().GetClaim().GetToken(); got != token {
			t.Errorf("the %s answer has the token %q", token, got)
		}
	}
}

func TestAClearedRoomMakesNoGarbage(t *testing.T) {
	room := new(AnswerRoom)
	if made := testing.AllocsPerRun(10, func() {
		room = room.Vacant()
		room.Begin()
		room.Claim()
		room.Mark()
		room.Finish()
		answerIn(room, "")
		room.Clear()
	}); made > 0 {
		t.Errorf("it made %v objects", made)
	}
}
