package frontend

import (
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const orWriteOff = " To accept the loss, settle it as KEPT."

// explain says why a claim waits, and what would free it.
func explain(w *wire.Waiter) (wait v1.Wait, why, remedy string) {
	c := w.Claim.Claim
	p := c.Provider
	doubt := c.State == v1.ClaimState_CLAIM_STATE_IN_DOUBT
	settled := c.State == v1.ClaimState_CLAIM_STATE_COMMITTED || c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED || c.State == v1.ClaimState_CLAIM_STATE_VOID
	chore, byHand := "cancellation", "cancel it at "+p+" yourself and settle it as CANCELLED, or as KEPT if that is impossible"
	if doubt {
		chore, byHand = "check", "stop the caller, look the token up at "+p+" and settle it as EXISTS or BARRED"
	}
	if doubt && (c.TokenUnread || w.NoCheck) { // The provider may never have been sent the token.
		byHand = "stop the caller, find out from " + p + " whether it acted on the request, and settle it as EXISTS or BARRED"
	}
	switch last := w.Claim.LastOutcome; {
	case c.State == v1.ClaimState_CLAIM_STATE_CLAIMED && p == "":
		return v1.Wait_WAIT_CALL_HANGS,
			"The attempt is still alive, but has called and decided nothing for over ten minutes.",
			"Wait, or end the attempt with intentledger fence, so that its step can be retried."
	case c.State == v1.ClaimState_CLAIM_STATE_CLAIMED:
		return v1.Wait_WAIT_CALL_HANGS,
			"Its call to " + p + " has run for over a minute, and its attempt is still alive.",
			"Wait, or end the attempt with intentledger fence. The call is then checked like any other in doubt."
	case settled && len(c.LooseEnds) > 0:
		why, remedy = ledger.ExplainLooseEnds(c)
		return waitOfLooseEnd(c), why, remedy
	case c.Pending && (doubt || settled || c.State == v1.ClaimState_CLAIM_STATE_AMENDED):
		return v1.Wait_WAIT_PENDING,
			"The call was accepted by " + p + ", whose result is still to come.",
			"Wait for its report or a check, or look it up and settle it as EXISTS or ENDED."
	case c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE && (c.CommitSeq != 0 || c.Follows != nil):
		return v1.Wait_WAIT_DUPLICATE,
			"The effect should no longer stand, and it could not be undone at " + p + ".",
			"Get it undone some other way, then settle it as CANCELLED, with any fee." + orWriteOff
	case c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE && w.NoCancel:
		return v1.Wait_WAIT_DUPLICATE,
			"The effect turned up after its claim was voided, and the workers of " + p + " have no cancel function.",
			"Undo it by hand, then settle it as CANCELLED, with any fee." + orWriteOff
	case c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE:
		return v1.Wait_WAIT_DUPLICATE,
			"The effect turned up after its claim was voided, and " + p + " will not undo it.",
			"Get it undone some other way, then settle it as CANCELLED, with any fee." + orWriteOff
	case c.State == v1.ClaimState_CLAIM_STATE_FOUND && w.Closed:
		return v1.Wait_WAIT_TURN_TO_CANCEL,
			"The task is closed, and its effects are cancelled one after another. This one's turn has not come.",
			"Free the task's other waiting claims."
	case c.State == v1.ClaimState_CLAIM_STATE_FOUND:
		return v1.Wait_WAIT_NOT_ADOPTED,
			"The effect exists at " + p + ", and no attempt has adopted or cancelled it.",
			"Retry the step " + c.Step + ", or settle it as KEPT, or as CANCELLED once you have undone it at " + p + ". Closing the task also keeps or cancels it."
	case w.Held && !doubt:
		return v1.Wait_WAIT_HELD,
			"The ledger is held after a restore, so no cancellation goes out.",
			"Reconcile with the providers and run intentledger release-hold, or " + byHand + "."
	case doubt && w.NoCheck:
		return v1.Wait_WAIT_PROVIDER_UNSURE,
			"Nobody knows whether " + p + " acted, and its worker has no check. Only a person can settle this.",
			"To free it, " + byHand + ". For calls without money, the provider's owner may set if_unknown."
	case c.TokenUnread && (last == v1.Outcome_OUTCOME_ABSENT || last == v1.Outcome_OUTCOME_BARRED):
		return v1.Wait_WAIT_SEARCH_ONLY,
			"Its tool timed out or died without reading its token, so a search at " + p + " may miss a call that was made.",
			"Look the request up at " + p + ", and settle it as EXISTS or BARRED. Then have the tool send its token."
	case c.AmountUnknown && doubt && last == v1.Outcome_OUTCOME_UNKNOWN:
		return v1.Wait_WAIT_SEARCH_ONLY,
			"Its tool never said what it would charge, so its call is never repeated, and no search at " + p + " has found it.",
			"To free it, " + byHand + ". With EXISTS, give its amount."
	case (w.Restored || c.SearchOnly) && doubt && last == v1.Outcome_OUTCOME_UNKNOWN:
		return v1.Wait_WAIT_SEARCH_ONLY,
			"Its task is being cancelled, or it was made in observe-only mode, or open at a restore, or stamped by a wrong clock. Its call is never repeated, and no search at " + p + " has found it.",
			"To free it, " + byHand + "."
	case (w.Restored || c.SearchOnly) && doubt && last == v1.Outcome_OUTCOME_ABSENT && w.BoundMs != nil && w.BoundLeftMs == 0:
		return v1.Wait_WAIT_SEARCH_ONLY,
			"It was open at a restore, or stamped by a wrong clock. No search at " + p + " has found it, but a miss by a worker of the first release voids nothing.",
			"Upgrade the workers of " + p + ", or " + byHand + "."
	case w.NoWorker:
		return v1.Wait_WAIT_NO_WORKER,
			fmt.Sprintf("It needs a %s, and no worker polls for the chores of %s.", chore, p),
			fmt.Sprintf("Start a worker for %s, or %s.", p, byHand)
	case last == v1.Outcome_OUTCOME_UNKNOWN:
		return v1.Wait_WAIT_PROVIDER_UNSURE,
			fmt.Sprintf("The last %s at %s was answered UNKNOWN. It is repeated.", chore, p),
			fmt.Sprintf("Waiting frees it only if a later %s can get a definite answer from %s. Otherwise %s.", chore, p, byHand)
	case last == v1.Outcome_OUTCOME_THROTTLED:
		return v1.Wait_WAIT_PROVIDER_THROTTLES,
			fmt.Sprintf("The last %s at %s was answered THROTTLED. It is repeated, more slowly.", chore, p),
			fmt.Sprintf("Wait until %s has room, or %s.", p, byHand)
	case !doubt:
		return v1.Wait_WAIT_CANCELLATION_PENDING,
			"Its cancellation is queued or under way, and " + p + " has not answered yet.",
			"Wait for the answer, or " + byHand + "."
	case last == v1.Outcome_OUTCOME_ABSENT && w.BoundMs == nil:
		return v1.Wait_WAIT_NO_BOUND,
			"The effect has not been seen at " + p + ", which has no late-call bound, so the call could still land.",
			fmt.Sprintf("Set a late-call bound for %s, or %s.", p, byHand)
	case last == v1.Outcome_OUTCOME_ABSENT && w.BoundLeftMs > 0:
		return v1.Wait_WAIT_BOUND_NOT_PASSED,
			fmt.Sprintf("The effect has not been seen at %s, but its late-call bound of %v has not passed.", p, time.Duration(*w.BoundMs)*time.Millisecond),
			fmt.Sprintf("Wait %v for the check that can void it, or %s.", time.Duration((int64(w.BoundLeftMs)+999)/1000)*time.Second, byHand)
	}
	return v1.Wait_WAIT_CHECK_PENDING,
		"Nobody knows whether " + p + " acted. A check is queued or under way.",
		"Wait for the answer, or " + byHand + "."
}

func waitOfLooseEnd(c *v1.Claim) v1.Wait {
	switch c.LooseEnds[0] {
	case v1.LooseEnd_LOOSE_END_DISPUTED:
		return v1.Wait_WAIT_DISPUTED
	case v1.LooseEnd_LOOSE_END_UNFOUNDED:
		return v1.Wait_WAIT_UNFOUNDED
	}
	return v1.Wait_WAIT_LOOSE_END
}
