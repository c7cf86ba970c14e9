package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// refusal says why a call was not sent, and what the agent can do next.
func (c *call) refusal(err error) *reply {
	holders := client.InTheWay(err)
	isDone := func(claim *client.Claim) bool { return claim.State == v1.ClaimState_CLAIM_STATE_COMMITTED }
	if own, ok := errors.AsType[*reply](err); ok {
		return own
	}
	if undone, ok := errors.AsType[*client.Undone](err); ok {
		return refuseUndone(confirmation(undone))
	}
	switch {
	case errors.Is(err, rules.ErrCrowded):
		return refuseForNow("overloaded", "%v. Repeat this request later.", rules.ErrCrowded)
	case errors.Is(err, client.ErrDiffers) && len(holders) > 0:
		return c.refuseSecond(holders[0])
	case errors.Is(err, client.ErrConflict) && len(holders) > 0 && !c.route.IsFollowUp() && slices.ContainsFunc(holders, isDone):
		return refuse(http.StatusConflict, "conflict", "task %q already has %s, which overlaps this. Use it, or cancel it first.", c.step.Task, describe(holders[0]))
	case errors.Is(err, client.ErrNotPerformed) && c.Granted, errors.Is(err, client.ErrSealed):
		err = rules.ErrNoAnswer
	}
	return c.ledgerRefusal(c.step.Task, err)
}

func refuseUndone(despite string) *reply {
	r := refuse(http.StatusConflict, "undone", "this was done earlier, and has since failed, or been cancelled or changed, perhaps on purpose. If this request is a late retry, stop. "+
		"Only if you want it anew, send it again with the header %s: %s.", despiteHeader, despite)
	r.problem.Despite = despite
	return r
}

// finalRefusals are the ledger's own, for which a repeat of the request gets the same answer until something else changes.
var finalRefusals = []struct {
	err  error
	code string
}{
	{client.ErrUnmet, "unmet"}, {client.ErrOverBudget, "over_budget"}, {client.ErrTaskClosed, "task_closed"}, {client.ErrKept, "kept"},
	{client.ErrConflict, "conflict"}, {client.ErrDrift, "conflict"}, {client.ErrUndone, "undone"}, {client.ErrUnfounded, "conflict"},
	{client.ErrDiffers, "differs"}, {errOthersStep, "conflict"},
}

func (g *Gateway) ledgerRefusal(task string, err error) *reply {
	refused, _ := errors.AsType[*client.Error](err)
	switch holders := client.InTheWay(err); {
	case errors.Is(err, client.ErrUnresolved) && len(holders) > 0:
		r := refuseForNow("unresolved", "the outcome of an earlier call of task %q, %s, is not settled yet. %s If no check can decide it, a person must: see intentledger claims.",
			task, describe(holders[0]), repeatLater)
		r.token = holders[0].Token
		return r
	case errors.Is(err, client.ErrBusy), errors.Is(err, client.ErrUnresolved), errors.Is(err, client.ErrFenced), errors.Is(err, client.ErrStale):
		return refuseForNow("busy", "another request for the same purpose is in progress, or has just changed it. %s", repeatLater)
	case errors.Is(err, client.ErrProviderDown):
		r := refuseForNow("provider_down", "the API has been failing its calls, so this one was not sent. Repeat it later.")
		r.retryAfter = max(refused.RetryAfter, time.Second)
		return r
	case errors.Is(err, client.ErrInvalid):
		return refuse(http.StatusBadRequest, "invalid", "%s.", jsondoc.Clip(err.Error()))
	}
	for _, final := range finalRefusals {
		if errors.Is(err, final.err) {
			return refuse(http.StatusConflict, final.code, "%s", strings.TrimPrefix(cmp.Or(client.Advice(err), jsondoc.Clip(err.Error())), "Not done: "))
		}
	}
	g.warnings.Do(func() { g.log.Warn("a request was not sent", "task", task, "error", err) })
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) {
		return refuse(http.StatusInternalServerError, "not_set_up", "the ledger is not set up for this request (%s).", jsondoc.Clip(err.Error()))
	}
	return refuseForNow("unavailable", "the ledger could not clear this request in time. An earlier one may have gone through. %s", repeatLater)
}
