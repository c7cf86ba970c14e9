package requests

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// These check the requests about turns and approvals.

func (c *Checker) CheckTurn(r *v1.CheckTurnRequest) {
	c.attempt(r.GetAttempt())
	c.view("seen", r.GetSeen())
	c.turnCalls(r.GetCalls(), func(call *v1.TurnCall) {
		if AsksOf(call) != 1 {
			c.fail("", "must have exactly one of claim, cancel and keep")
		}
	})
}

func AsksOf(call *v1.TurnCall) int {
	return howMany(call.GetClaim() != nil, call.GetCancel() != "", call.GetKeep() != "")
}

func (c *Checker) turnCalls(calls []*v1.TurnCall, first func(*v1.TurnCall)) {
	needs := 0
	each(c, "calls", calls, limits.MaxTurnCalls, func(call *v1.TurnCall) {
		first(call)
		c.text(".cancel", call.GetCancel(), limits.MaxNameBytes)
		c.text(".keep", call.GetKeep(), limits.MaxNameBytes)
		if c.ok() && call.Claim != nil {
			needs += len(call.Claim.Needs) + len(call.Claim.After)
			c.call(call.Claim)
			if !c.ok() {
				c.problem = ".claim." + c.problem
			}
		}
	})
	c.count("the calls' needs", needs, limits.MaxNeeds)
}

func (c *Checker) storedCall(call *v1.TurnCall) {
	c.name(".id", call.GetId())
	c.askAndEnd(call)
}

func (c *Checker) pausedCall(call *v1.TurnCall) {
	if call.GetId() != "" || call.GetClaim() == nil {
		c.name(".id", call.GetId())
	}
	c.text(".wording", call.GetWording(), limits.MaxNameBytes)
	c.count(".shown", len(call.GetShown()), limits.MaxShownAmounts)
	c.askAndEnd(call)
}

func (c *Checker) askAndEnd(call *v1.TurnCall) {
	if AsksOf(call) > 1 {
		c.fail("", "must have at most one of claim, cancel and keep")
	}
	if end := call.GetEnd(); end != v1.TurnCallEnd_TURN_CALL_END_UNSPECIFIED && end != v1.TurnCallEnd_TURN_CALL_END_FAILED && end != v1.TurnCallEnd_TURN_CALL_END_REJECTED {
		c.fail(".end", "must be FAILED, REJECTED or absent; leave out a call that is done")
	}
}

func (c *Checker) OpenTurn(r *v1.OpenTurnRequest) {
	c.attempt(r.GetAttempt())
	c.name("request_id", r.GetRequestId())
	c.view("seen", r.GetSeen())
	c.text("approval", r.GetApproval(), limits.MaxNameBytes)
	c.turnRef("within", r.GetWithin())
	if len(r.GetCalls()) == 0 {
		c.fail("calls", "is empty")
	}
	c.turnCalls(r.GetCalls(), c.storedCall)
}

func (c *Checker) EndTurnCall(r *v1.EndTurnCallRequest) {
	c.attempt(r.GetAttempt())
	if r.GetCall() == nil {
		c.fail("call", "is missing")
	}
	c.turnRef("call", r.GetCall())
	c.enum("end", int32(r.GetEnd()), v1.TurnCallEnd_name)
}

func (c *Checker) PauseTurn(r *v1.PauseTurnRequest) {
	c.attempt(r.GetAttempt())
	c.name("key", r.GetKey())
	c.view("seen", r.GetSeen())
	c.payload("memo", r.GetMemo())
	c.turnCalls(r.GetCalls(), c.pausedCall)
}

// turnRef lets nil pass.
func (c *Checker) turnRef(field string, ref *v1.TurnRef) {
	if ref != nil {
		c.name(field+".turn", ref.Turn)
		c.name(field+".call", ref.Call)
	}
}

func (c *Checker) resumedTurn(r *v1.BeginRequest) {
	c.text("resumes_turn", r.GetResumesTurn(), limits.MaxNameBytes)
	c.text("approval", r.GetApproval(), limits.MaxNameBytes)
	if howMany(r.GetResumes() != "", r.GetResumesTurn() != "", r.GetApproval() != "") > 1 {
		c.fail("resumes,", "resumes_turn and approval each say what the attempt carries on; give only one")
	}
}
