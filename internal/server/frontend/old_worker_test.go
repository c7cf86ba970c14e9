package frontend

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestAWorkerOfTheFirstReleaseGetsNoChores(t *testing.T) {
	f := start(t, setup{answer: answerAll})
	poll := func(id uint64, heeds bool) *v1.Op {
		return &v1.Op{Id: id, Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: "p", HeedsSearchOnly: heeds}}}
	}
	s := f.open("")
	s.send(poll(1, false), poll(2, true))
	if got := s.results(2); !strings.Contains(got[1].GetError().GetMessage(), "upgrade it") || got[2].GetError() != nil {
		t.Errorf("the old worker is answered %v, and the new one %v", got[1], got[2])
	}

	// A Python worker with a check of its own does not set the field either.
	upgraded, _ := f.upgrade()
	if err := upgraded.Send(frameOf(poll(1, false))); err != nil {
		t.Fatal(err)
	}
	if got := nextMessage(t, upgraded).Results[0]; got.GetError() != nil {
		t.Errorf("on an upgraded connection it is answered %v", got)
	}
}
