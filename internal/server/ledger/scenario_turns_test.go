package ledger_test

import (
	"cmp"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// These are the scenarios' words for stored turns. NAME stands for the turn's id.
//
//	open STEP/EPOCH NAME [approval=NAME within=NAME/CALL seen= wait] + CALL + CALL ...
//	pause STEP/EPOCH NAME [key= memo= seen=] + CALL ...
//	    a CALL is ID KIND [as claim], cancel ID, keep ID or plain ID, with [id= in-guard wording= shown= unpriced queued open-ended edited failed rejected]
//	end STEP/EPOCH NAME/CALL DONE|FAILED|REJECTED
//	claim, group, cancel, adopt ... [in=NAME[/CALL]]     the call's id is by default the claim's, or cancel or keep
//	claim ... [guarded]    its guard has let it go
//	begin ... [approval=NAME resumes-turn=NAME];  finish ... [allow-undone]

func (s *script) storedTurnRequest(w words) any {
	switch w[0] {
	case "open":
		head, calls := s.storedCalls(w)
		return &v1.OpenTurnRequest{
			Attempt: w.attempt(), RequestId: w[2], Calls: calls, WaitMs: head.waitMs(), Seen: s.views[head.text("seen")],
			Approval: s.token(head.text("approval")), Within: s.turnRef(head.text("within"), ""),
		}
	case "pause":
		head, calls := s.storedCalls(w)
		return &v1.PauseTurnRequest{
			Attempt: w.attempt(), Key: cmp.Or(head.text("key"), w[2]), Calls: calls, Seen: s.views[head.text("seen")], Memo: []byte(head.text("memo")),
		}
	case "end":
		return &v1.EndTurnCallRequest{Attempt: w.attempt(), Call: s.turnRef(w[2], ""), End: v1.TurnCallEnd(v1.TurnCallEnd_value["TURN_CALL_END_"+w[3]])}
	}
	return nil
}

func (s *script) storedCalls(w words) (head words, calls []*v1.TurnCall) {
	members := w.members()
	for _, member := range members[1:] {
		call := &v1.TurnCall{Id: member[3]}
		if member[2] != "plain" {
			call = s.turnRequest(slices.Clone(member)).Calls[0]
			call.Id = cmp.Or(member.text("id"), member[2])
		}
		call.Queued, call.OpenEnded, call.Edited = member.has("queued"), member.has("open-ended"), member.has("edited")
		call.Wording = member.text("wording")
		for _, number := range member.list("shown") {
			call.Shown = append(call.Shown, integer(number))
		}
		if member.has("in-guard") {
			call.Id = ""
		}
		if member.has("failed") {
			call.End = v1.TurnCallEnd_TURN_CALL_END_FAILED
		} else if member.has("rejected") {
			call.End = v1.TurnCallEnd_TURN_CALL_END_REJECTED
		}
		calls = append(calls, call)
	}
	return members[0], calls
}

func (s *script) turnRef(text, usualCall string) *v1.TurnRef {
	if text == "" {
		return nil
	}
	name, call, _ := strings.Cut(text, "/")
	return &v1.TurnRef{Turn: s.token(name), Call: cmp.Or(call, usualCall)}
}

func (s *script) addTurnFields(w words, request any) any {
	switch r := request.(type) {
	case *v1.BeginRequest:
		r.Approval, r.ResumesTurn = s.token(w.text("approval")), s.token(w.text("resumes-turn"))
	case *v1.ClaimRequest:
		if r.Turn = s.turnRef(w.text("in"), w[2]); w.has("guarded") {
			r.Guard = v1.Guard_GUARD_PASSED
		}
	case *v1.ClaimAllRequest:
		r.Claims[0].Turn = s.turnRef(w.text("in"), w[2])
	case *v1.ResolveRequest:
		r.Turn = s.turnRef(w.text("in"), strings.Replace(w[0], "adopt", "keep", 1))
	case *v1.FinishRequest:
		r.AllowUndone = w.has("allow-undone")
	}
	return request
}

func (s *script) nameTurn(w words, r *v1.Result) {
	if id := cmp.Or(r.GetOpenTurn().GetTurn(), r.GetPauseTurn().GetTurn()); id != "" {
		if known := s.tokens[w[2]]; known != "" && known != id {
			s.tb.Errorf("the repeat of %s is another turn", w[2])
		}
		s.tokens[w[2]], s.ids[id] = id, w[2]
	}
}

func (s *script) describePaused(turns []*v1.PausedTurn) (text string) {
	for _, paused := range turns {
		text += " paused=" + s.ids[paused.Id] + when(len(paused.Memo) > 0, ":%s", paused.Memo)
	}
	return text
}
