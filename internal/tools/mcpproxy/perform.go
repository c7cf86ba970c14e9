package mcpproxy

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"golang.org/x/sync/errgroup"

	"intentledger/client"
)

// slack lets the ledger's own refusal, which says more, come before the proxy gives up.
const slack = 2 * time.Second

// tokenStandIn has a token's form, for checking arguments before there is one.
const tokenStandIn = "AAAAAAAAAAAAAAAAAAAA"

var errNoAnswer = errors.New("the ledger gave no answer in time")

// call is one protected call in progress.
type call struct {
	*Proxy
	tool   *tool
	params *mcp.CallToolParamsRaw
	args   object // As journaled.
	step   client.Step
	answer *answer // Set once the upstream has been called.
	needs  []*client.Need
	before []*client.Claim // For an amendment: the task's claims when it began.
}

func (p *Proxy) perform(agent context.Context, t *tool, params *mcp.CallToolParamsRaw, args object) (*mcp.CallToolResult, error) {
	added := map[string]string{}
	for _, name := range t.addedArguments() {
		added[name] = scalar(args[name])
		delete(args, name)
	}
	c := &call{Proxy: p, tool: t, params: params, args: t.withToken(args, nil)}
	// A mistake that only the upstream caught would leave a claim in doubt.
	if schema := p.schemas[params.Name]; schema != nil {
		if err := schema.Validate(withFloats(t.withToken(c.args, tokenStandIn))); err != nil {
			return notDone("the arguments do not fit the tool's schema: %s. Correct them and call again.", clip(err.Error())), nil
		}
	}
	step, effect, err := t.effect(c.args)
	if err != nil {
		return notDone("%v. Correct that and call again.", err), nil
	}
	c.step, c.needs = p.timed(step), effect.Needs
	if t.Amends != nil {
		if refusal := c.aimAmendment(agent, &effect, added[inAdditionTo]); refusal != nil {
			return refusal, nil
		}
	}
	encoded := make(chan []byte, 1) // Large arguments take as long as Begin does.
	go func() { encoded <- encode(request{params.Name, c.args}) }()

	// The agent's cancellation counts only until the call is sent. After that, giving up
	// would turn an answer that is on its way into a doubt.
	ctx, stop := context.WithCancelCause(context.WithoutCancel(agent))
	detach := context.AfterFunc(agent, func() { stop(context.Cause(agent)) })
	deadline := time.AfterFunc(c.step.Patience+slack, func() { stop(errNoAnswer) })
	defer deadline.Stop()
	effect.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		if !detach() || !deadline.Stop() {
			return nil, client.Declined(errNoAnswer)
		}
		defer deadline.Reset(c.step.Patience + slack)
		token, err := g.ReadToken()
		if err != nil {
			return nil, err
		}
		receipt, err := c.sendOnce(ctx, token)
		if amount := c.charged(c.tool, receipt); amount != nil {
			g.Charged(*amount)
		}
		if t.Pending.match(*c.answer) {
			g.Pending()
		}
		return receipt, err
	}
	attempt, err := p.ledger.Begin(ctx, c.step)
	if err != nil {
		defer stop(nil)
		return c.refusal(ctx, err), nil
	}
	// The agent need not wait for this write. Its next call at the step does, in the ledger.
	defer p.releases.Go(func() { _ = attempt.Release(ctx); stop(nil) })
	effect.Request = <-encoded
	done, err := c.run(ctx, attempt, effect, added)
	result, failed := c.outcome(ctx, done, err)
	if done.GetPending() {
		result = withNote(result, "The provider has accepted this, and has yet to confirm it. It may still fail. Do not arrange an alternative, and tell the user that it is pending.")
	}
	if err == nil && t.Amends != nil {
		result = p.withConsequences(ctx, result, c.step.Task, c.taskArguments(), c.before, "")
	}
	return result, failed
}

func (p *Proxy) timed(s client.Step) client.Step {
	s.Lease, s.Patience = p.config.Lease.Duration, p.config.Wait.Duration
	return s
}

// withToken sets or, with nil, removes the token's argument. What the agent put there is
// never used: it would change on a retry.
func (t *tool) withToken(args object, token any) object {
	if t.Token == "" {
		return args
	}
	return with(args, t.Token, token)
}

func (c *call) run(ctx context.Context, a *client.Attempt, e client.Effect, added map[string]string) (client.Performed, error) {
	if err := c.keepOnNewNeeds(ctx, a, added[keepAsIs], e.Needs); err != nil {
		return client.Performed{}, err
	}
	if err := c.keepKnown(ctx, a, added[inAdditionTo]); err != nil {
		return client.Performed{}, err
	}
	done, err := a.Perform(ctx, e)
	if _, ours := c.config.Budgets[e.Budget]; ours && c.answer == nil && errors.Is(err, client.ErrNotFound) {
		// The task's first call. Settings that someone else has made are a conflict, and stand.
		if _, set := c.ledger.SetTask(ctx, c.step.Task, client.TaskSettings{Budgets: c.config.Budgets}); set == nil {
			return a.Perform(ctx, e)
		}
	}
	return done, err
}

// keepKnown accounts for the effect with the token, and for the step's earlier ones, in addition to
// which it was itself made. Any later one is still news to the agent. An amendment makes no further
// effect, so it accounts for all.
func (c *call) keepKnown(ctx context.Context, a *client.Attempt, token string) error {
	all := c.tool.Amends != nil
	if token == "" && !all {
		return nil
	}
	standing, err := a.Inherited(ctx)
	i := slices.IndexFunc(standing, func(c *client.Claim) bool { return c.Token == token })
	if err != nil || i < 0 && !all {
		return err
	}
	var keeps errgroup.Group
	keeps.SetLimit(64)
	for _, effect := range standing {
		if all || effect.Fence <= standing[i].Fence {
			keeps.Go(func() error {
				if _, err := a.Keep(ctx, effect.Token); !errors.Is(err, client.ErrNotPerformed) {
					return err
				}
				return nil // It was cancelled meanwhile.
			})
		}
	}
	return keeps.Wait()
}

var errUnclear = errors.New("the tool's answer shows neither success nor a decline")

func (c *call) sendOnce(ctx context.Context, token string) ([]byte, error) {
	a := c.sendForAgent(ctx, c.params, c.tool.withToken(c.args, token))
	c.answer = &a
	return c.tool.verdictOn(a)
}

// verdictOn returns the receipt, a decline, or an error that leaves the call in doubt.
func (t *tool) verdictOn(a answer) ([]byte, error) {
	switch {
	case a.neverRan != nil:
		return nil, client.Declined(a.neverRan)
	case t.succeeded(a):
		return a.receipt(), nil
	case t.declined(a):
		return nil, client.Declined(nil)
	}
	return nil, errUnclear
}

// charged reads the actual amount from a receipt. Nil leaves the amount that was claimed on record.
func (p *Proxy) charged(t *tool, receipt []byte) *int64 {
	if t.Charged == nil || receipt == nil {
		return nil
	}
	var amount int64
	text, err := t.Charged.fill(scope{fromResult: stored(receipt).document()})
	if err == nil {
		amount, err = parseAmount(text, *t.Decimals)
	}
	if err != nil {
		p.log.Warn("the amount charged could not be read, so the budget counts the call's own", "provider", t.Provider, "error", err)
		return nil
	}
	return &amount
}

func (t *tool) succeeded(a answer) bool {
	anyResultCounts := t.Done == nil && !a.unconfirmed
	return !a.failed() && !t.Declined.match(a) && (anyResultCounts || t.accepted(a))
}

func (t *tool) accepted(a answer) bool { return t.Done.match(a) || t.Pending.match(a) }

// declined is false for an answer that is also done: the rules contradict each other there.
func (t *tool) declined(a answer) bool { return t.Declined.matchNegative(a) && !t.accepted(a) }

// outcome is the upstream's own answer wherever that tells the whole story.
func (c *call) outcome(ctx context.Context, done client.Performed, err error) (*mcp.CallToolResult, error) {
	switch a := c.answer; {
	case err == nil && !stands(done.Claim):
		// A commit that had to be resent shows the claim as it is by then.
		return failure("The call took effect, but another caller has since asked to cancel it. Repeat this exact call if you still want it."), nil
	case err == nil && a == nil:
		return replay(done.Claim, "This exact call was already made, and was not made again. Above is its result."), nil
	case a == nil:
		return c.refusal(ctx, err), nil
	case err == nil && c.tool.succeeded(*a):
		return a.result, nil
	case err == nil:
		return replay(done.Claim, "The call had no clear answer, but the provider has confirmed that it took effect. Above is the provider's record."), nil
	case errors.Is(err, client.ErrNotPerformed) && a.neverRan != nil:
		return notDone("%s, so the call had no effect. Repeat it later, or tell the user.", clip(a.neverRan.Error())), nil
	case errors.Is(err, client.ErrNotPerformed) && c.tool.declined(*a):
		return a.result, a.err
	case errors.Is(err, client.ErrNotPerformed):
		return notDone("the call failed (%s), and the provider has confirmed that it had no effect. You may try again, or choose something else.", clip(a.text())), nil
	default:
		// Not even a clear answer is final unless the ledger has recorded it: a late success
		// may be cancelled as a stray, and a check may repeat a call that was declined.
		return failure("Outcome unknown: the call may have taken effect (its answer: %s). Do not try an alternative. Repeat this exact call later, which is safe, or tell the user.", clip(a.text())), nil
	}
}

func replay(effect *client.Claim, note string) *mcp.CallToolResult {
	return withNote(stored(effect.Receipt).result, note)
}

func withNote(result *mcp.CallToolResult, note string) *mcp.CallToolResult {
	result.Content = append(result.Content, &mcp.TextContent{Text: note})
	return result
}
