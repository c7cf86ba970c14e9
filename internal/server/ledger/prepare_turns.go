package ledger

import v1 "intentledger/api/intentledger/v1"

// These check the requests about turns and approvals.

func (c *checker) checkTurn(r *v1.CheckTurnRequest) {
	c.attempt(r.GetAttempt())
	c.view("seen", r.GetSeen())
	c.turnCalls(r.GetCalls(), func(call *v1.TurnCall) {
		if asksOf(call) != 1 {
			c.fail("", "must have exactly one of claim, cancel and keep")
		}
	})
}

func asksOf(call *v1.TurnCall) int {
	return count(call.GetClaim() != nil) + count(call.GetCancel() != "") + count(call.GetKeep() != "")
}

func (c *checker) turnCalls(calls []*v1.TurnCall, first func(*v1.TurnCall)) {
	needs := 0
	each(c, "calls", calls, MaxTurnCalls, func(call *v1.TurnCall) {
		first(call)
		c.text(".cancel", call.GetCancel(), MaxNameBytes)
		c.text(".keep", call.GetKeep(), MaxNameBytes)
		if c.ok() && call.Claim != nil {
			needs += len(call.Claim.Needs) + len(call.Claim.After)
			c.call(call.Claim)
			if !c.ok() {
				c.problem = ".claim." + c.problem
			}
		}
	})
	c.count("the calls' needs", needs, MaxNeeds)
}

func (c *checker) storedCall(call *v1.TurnCall) {
	c.name(".id", call.GetId())
	c.askAndEnd(call)
}

func (c *checker) pausedCall(call *v1.TurnCall) {
	if call.GetId() != "" || call.GetClaim() == nil {
		c.name(".id", call.GetId())
	}
	c.text(".wording", call.GetWording(), MaxNameBytes)
	c.count(".shown", len(call.GetShown()), maxShownAmounts)
	c.askAndEnd(call)
}

func (c *checker) askAndEnd(call *v1.TurnCall) {
	if asksOf(call) > 1 {
		c.fail("", "must have at most one of claim, cancel and keep")
	}
	if end := call.GetEnd(); end != callUnderWay && end != callFailed && end != callRejected {
		c.fail(".end", "must be FAILED, REJECTED or absent; leave out a call that is done")
	}
}

func (c *checker) openTurn(r *v1.OpenTurnRequest) {
	c.attempt(r.GetAttempt())
	c.name("request_id", r.GetRequestId())
	c.view("seen", r.GetSeen())
	c.text("approval", r.GetApproval(), MaxNameBytes)
	c.turnRef("within", r.GetWithin())
	if len(r.GetCalls()) == 0 {
		c.fail("calls", "is empty")
	}
	c.turnCalls(r.GetCalls(), c.storedCall)
}

func (c *checker) endTurnCall(r *v1.EndTurnCallRequest) {
	c.attempt(r.GetAttempt())
	if r.GetCall() == nil {
		c.fail("call", "is missing")
	}
	c.turnRef("call", r.GetCall())
	c.enum("end", int32(r.GetEnd()), v1.TurnCallEnd_name)
}

func (c *checker) pauseTurn(r *v1.PauseTurnRequest) {
	c.attempt(r.GetAttempt())
	c.name("key", r.GetKey())
	c.view("seen", r.GetSeen())
	c.payload("memo", r.GetMemo())
	c.turnCalls(r.GetCalls(), c.pausedCall)
}

// turnRef lets nil pass.
func (c *checker) turnRef(field string, ref *v1.TurnRef) {
	if ref != nil {
		c.name(field+".turn", ref.Turn)
		c.name(field+".call", ref.Call)
	}
}

func (c *checker) resumedTurn(r *v1.BeginRequest) {
	c.text("resumes_turn", r.GetResumesTurn(), MaxNameBytes)
	c.text("approval", r.GetApproval(), MaxNameBytes)
	if count(r.GetResumes() != "")+count(r.GetResumesTurn() != "")+count(r.GetApproval() != "") > 1 {
		c.fail("resumes,", "resumes_turn and approval each say what the attempt carries on; give only one")
	}
}
