package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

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
	ctx, end := c.Start(agent, &c.route.Rule, c.config.Wait.Duration, c.log)
	defer end()
	if refusal, refused := errors.AsType[*reply](c.prepare(ctx)); refused {
		return refusal
	}
	if err := c.awaitProviders(ctx); err != nil {
		return c.refusal(err)
	}
	if err := c.AwaitPlace(c.route.line); err != nil {
		return c.refusal(err)
	}
	c.effect.Finish = func([]byte) []byte { return jsondoc.Encode(result{c.Token}) }
	c.effect.Call = func(ctx context.Context, grant *client.Grant) ([]byte, error) {
		return c.Send(grant, func(token string) *answer {
			header := make(http.Header, len(c.header)+1)
			copyHeaders(header, c.header)
			a := c.send(ctx, c.route.api, c.request, header, c.route.withToken(token)...).heldDuring(agent)
			if why := rules.Moved(a.status); why != nil && c.hasMoved(a.header.Get("Location")) {
				a.moved = why
			}
			return a
		})
	}
	effect, err := c.obtainDespiteChanges(ctx)
	if err == nil && !c.Granted && c.route.IsFollowUp() && c.route.Of == nil {
		effect, err = c.ofLatestSale(ctx, effect)
	}
	return c.replyTo(effect, err)
}

func (c *call) obtainDespiteChanges(ctx context.Context) (*client.Claim, error) {
	effect, err := c.obtain(ctx)
	if undone, ok := errors.AsType[*client.Undone](err); ok && !c.Granted {
		return c.afterChange(ctx, undone)
	}
	return effect, err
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
	if i := slices.IndexFunc(earlier, c.isOwnWork); i >= 0 {
		return a.Keep(ctx, earlier[i].Token)
	}
	done, err := c.performBesideImports(ctx, a)
	if _, ours := c.config.Budgets[c.effect.Budget]; ours && errors.Is(err, client.ErrNotFound) && !c.Granted {
		// The task's first call. Settings that someone else has made are a conflict, and stand.
		if _, unset := c.ledger.SetTask(ctx, c.step.Task, client.TaskSettings{Budgets: c.config.Budgets, Currencies: c.config.Currencies}); unset == nil {
			done, err = c.performBesideImports(ctx, a)
		}
	}
	return done.Claim, err
}

// isOwnWork is false for a call of the step that has failed since, which may be made anew.
func (c *call) isOwnWork(effect *client.Claim) bool {
	return !rules.HasFailed(effect) && !c.isOtherImport(effect)
}

// isOtherImport reports an import of another subject that names no step. Every step must account for it, and none has made it.
func (c *call) isOtherImport(effect *client.Claim) bool {
	return effect.Step == limits.DefaultImportStep && !rules.SameName(effect.Intent.GetSubject(), c.effect.Intent.Subject)
}

// performBesideImports keeps those that are in the way. A refusal names only some of them. One in the call's
// own slot has the request in another form than a gateway's, so the ledger cannot tell whether the call repeats it.
func (c *call) performBesideImports(ctx context.Context, a *client.Attempt) (client.Performed, error) {
	for e := c.effect; ; {
		done, err := a.Perform(ctx, e)
		holders := client.InTheWay(err)
		others := slices.DeleteFunc(slices.Clone(holders), func(effect *client.Claim) bool { return !c.isOtherImport(effect) })
		switch {
		case c.Granted:
			return done, err
		case errors.Is(err, client.ErrDiffers) && e.IfDiffers != client.Keep && !c.route.IsFollowUp() && slices.ContainsFunc(holders, c.route.isImport):
			e.IfDiffers = client.Keep
		case errors.Is(err, client.ErrDrift) && len(others) > 0:
			if err := rules.Keep(ctx, a, others); err != nil {
				return done, err
			}
		default:
			return done, err
		}
	}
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
	imports, err := c.claims(ctx, c.step.Task, func(claim *client.Claim) bool { return claim.Token == r.Token })
	if len(imports) > 0 {
		return imports[0], nil
	}
	return nil, cmp.Or(err, errOthersStep)
}

// afterChange is for a step whose effect has since been changed. A late retry looks just like a request to have it again,
// so the step is reopened only for an agent that shows that it has read the refusal.
func (c *call) afterChange(ctx context.Context, undone *client.Undone) (*client.Claim, error) {
	changed := slices.DeleteFunc(slices.Clone(undone.Effects), c.isOtherImport)
	hasGone := func(effect *client.Claim) bool {
		return effect.State != v1.ClaimState_CLAIM_STATE_AMENDED || rules.HasFailed(effect)
	}
	onlyImports := len(changed) == 0 && len(undone.Effects) > 0
	if undone.Finished && (onlyImports || len(undone.Standing) > 0 && !slices.ContainsFunc(changed, hasGone)) {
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
