package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// slack lets the ledger's own refusal, which says more, come before the gateway gives up.
const slack = 2 * time.Second

var errNoAnswer = errors.New("the ledger gave no answer in time")

// result is what a step finishes with. The claim has the rest, as it is now.
type result struct {
	Token string `json:"gateway_effect"`
}

func (g *Gateway) timed(s client.Step) client.Step {
	s.Lease, s.Patience = g.config.Lease.Duration, g.config.Wait.Duration
	s.Deadline = client.NoDeadline // The file's wait and timeout bound a call.
	s.AllowUndone = true           // A step finishes only with its one effect.
	return s
}

// perform takes a request through the ledger, as one attempt at a step of one call.
func (c *call) perform(agent context.Context) *reply {
	// That the agent has gone counts only until the call is sent. After that, giving up
	// would turn an answer that is on its way into a doubt.
	ctx, stop := context.WithCancelCause(context.WithoutCancel(agent))
	defer stop(nil)
	detach := context.AfterFunc(agent, func() { stop(context.Cause(agent)) })
	defer detach()
	patience := c.config.Wait.Duration + slack
	deadline := time.AfterFunc(patience, func() { stop(errNoAnswer) })
	defer deadline.Stop()
	if refusal, refused := errors.AsType[*reply](c.prepare(ctx)); refused {
		return refusal
	}
	if err := c.awaitProviders(ctx); err != nil {
		return c.refusal(err)
	}
	c.effect.Finish = func([]byte) []byte { return jsondoc.Encode(result{c.token}) }
	c.effect.Call = func(ctx context.Context, grant *client.Grant) (_ []byte, err error) {
		c.askedForToken = true
		if c.token, err = grant.ReadToken(); err != nil {
			return nil, err
		}
		if !detach() || !deadline.Stop() {
			return nil, client.Declined(errNoAnswer)
		}
		defer deadline.Reset(patience)
		header := make(http.Header, len(c.header)+1)
		copyHeaders(header, c.header)
		c.answer = c.send(ctx, c.route.api, c.request, header, c.route.withToken(c.token)...).heldDuring(agent)
		return c.route.Conclude(c.answer, grant, c.log)
	}
	effect, err := c.obtain(ctx)
	if undone, ok := errors.AsType[*client.Undone](err); ok && !c.askedForToken {
		effect, err = c.afterChange(ctx, undone)
	}
	if err != nil {
		return c.failure(err)
	}
	return c.replyWith(effect)
}

// obtain returns the step's effect, which may be an earlier request's.
func (c *call) obtain(ctx context.Context) (*client.Claim, error) {
	a, err := c.ledger.BeginWith(ctx, c.step, c.effect)
	if errors.Is(err, client.ErrDiffers) { // The step has finished. Its result says with what.
		a, err = c.ledger.Begin(ctx, c.step)
	}
	if finished, ok := errors.AsType[*client.Finished](err); ok {
		return c.effectOf(ctx, finished.Result)
	} else if err != nil {
		return nil, err
	}
	defer a.Release(ctx) //nolint:errcheck // If it fails, the lease's expiry does the same.
	effect, err := c.makeOrKeep(ctx, a)
	if err == nil {
		// If the ledger does not let the step finish, the effect stands all the same, and a repeat inherits it.
		_ = a.Finish(ctx, jsondoc.Encode(result{effect.Token}))
	}
	return effect, err
}

// makeOrKeep keeps what an earlier request made, whatever this one asks for. The step then ends as it
// would have if that request's gateway had lived, and this request is judged as any later one is.
func (c *call) makeOrKeep(ctx context.Context, a *client.Attempt) (*client.Claim, error) {
	earlier, err := a.Inherited(ctx)
	if err != nil {
		return nil, err
	}
	if len(earlier) > 0 {
		return a.Keep(ctx, earlier[0].Token)
	}
	done, err := a.Perform(ctx, c.effect)
	if _, ours := c.config.Budgets[c.effect.Budget]; ours && errors.Is(err, client.ErrNotFound) && !c.askedForToken {
		// The task's first call. Settings that someone else has made are a conflict, and stand.
		if _, unset := c.ledger.SetTask(ctx, c.step.Task, client.TaskSettings{Budgets: c.config.Budgets, Currencies: c.config.Currencies}); unset == nil {
			done, err = a.Perform(ctx, c.effect)
		}
	}
	return done.Claim, err
}

var errOthersStep = errors.New("another program has finished this step")

func (c *call) effectOf(ctx context.Context, stepResult []byte) (*client.Claim, error) {
	var r result
	if jsondoc.Parse(stepResult, &r) != nil || r.Token == "" {
		return nil, errOthersStep
	}
	if claim, err := c.ledger.FindClaim(ctx, c.step.Task, r.Token); err != nil || claim != nil {
		return claim, err
	}
	all, err := rules.Claims(ctx, c.ledger, c.step.Task) // The step was handed an import.
	if i := slices.IndexFunc(all, func(claim *client.Claim) bool { return claim.Token == r.Token }); i >= 0 {
		return all[i], nil
	}
	return nil, cmp.Or(err, errOthersStep)
}

// afterChange is for a step whose effect has since been changed. A late retry looks just like a request to have it again,
// so the step is reopened only for an agent that shows that it has read the refusal.
func (c *call) afterChange(ctx context.Context, undone *client.Undone) (*client.Claim, error) {
	isFollowedUp := func(effect *client.Claim) bool { return effect.State == v1.ClaimState_CLAIM_STATE_AMENDED }
	if undone.Finished && len(undone.Standing) > 0 && !slices.ContainsFunc(undone.Effects, func(e *client.Claim) bool { return !isFollowedUp(e) }) {
		return c.effectOf(ctx, undone.Result) // The call was made and stands, though a capture or a refund has come after it.
	}
	if c.header.Get(despiteHeader) != confirmation(undone) {
		return nil, undone
	}
	c.step.Reopen = undone
	return c.obtain(ctx)
}

// confirmation is another after each further change.
func confirmation(undone *client.Undone) string {
	if len(undone.Effects) == 0 {
		return "-"
	}
	return undone.Effects[len(undone.Effects)-1].Token
}
