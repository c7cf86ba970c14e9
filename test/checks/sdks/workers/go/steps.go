package main

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand"
	"slices"
	"strings"

	"intentledger/client"
)

var (
	policies = map[string]client.Policy{"refuse": client.Refuse, "keep": client.Keep, "replace": client.Replace, "keep_or_swap": client.KeepOrSwap}
	purposes = map[string]client.Purpose{"book": client.Book, "charge": client.Charge, "hold": client.Hold, "capture": client.Capture,
		"add": client.Add, "refund": client.Refund}
)

func stateOf(c *client.Claim) string {
	return strings.ToLower(strings.TrimPrefix(c.State.String(), "CLAIM_STATE_"))
}

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.Intn(len(from))] }

func (t *try) perform(ctx context.Context, a *client.Attempt, e client.Effect, how string) (token string, err error) {
	done, err := op(t, "perform", M{"req": json.RawMessage(e.Request), "how": how},
		func() (client.Performed, error) { return a.Perform(ctx, e) }, func(p client.Performed) any { return brief(p.Claim) })
	return done.GetToken(), err
}

// deal keeps or cancels the claim. If it then stands, have becomes its token.
func (t *try) deal(ctx context.Context, a *client.Attempt, token string, have *any) error {
	if t.dice.Float64() < .5 {
		_, err := op(t, "cancel", M{"token": token}, func() (*client.Claim, error) { return a.Cancel(ctx, token) }, brief)
		if !errors.Is(err, client.ErrKept) {
			return err
		}
	}
	kept, err := op(t, "keep", M{"token": token}, func() (*client.Claim, error) { return a.Keep(ctx, token) }, brief)
	if err == nil {
		*have = kept.Token
	} else if errors.Is(err, client.ErrNotPerformed) {
		return nil
	}
	return err
}

func (t *try) choose() (e client.Effect, how string) {
	p, first := pick(t.dice, t.Provs...), 100+pick[int64](t.dice, 0, 0, 0, 1, -1, 10)
	intent, subject, span := &client.Intent{Kind: "lodging", Span: &client.Span{From: first, To: first + 3}}, "ann", []int64{first, first + 3}
	purpose := client.Book
	switch {
	case t.Step == "flight":
		intent.Kind = "flight"
	case t.Step == "pay":
		intent.Kind, intent.Span, span, purpose = "payment", nil, nil, client.Charge
	case strings.HasPrefix(t.Step, "guest"):
		subject = t.Step
	}
	amount := 40 + t.dice.Int63n(90)
	request := M{"task": t.Task, "step": t.Step, "kind": intent.Kind, "subject": subject, "span": span, "hotel": t.dice.Intn(50), "amount": amount}
	intent.Subject, how = pick(t.dice, subject, strings.ToUpper(subject), " "+subject+" "), pick(t.dice, "keep", "replace", "refuse")
	return client.Effect{Intent: intent, Provider: p, Request: must(json.Marshal(request)), Budget: "card", Amount: amount,
		Purpose: purpose, Currency: "usd", IfDiffers: policies[how], Call: t.tool(p)}, how
}

func (t *try) contest(ctx context.Context, a *client.Attempt) (have any, err error) {
	var inherited []*client.Claim
	if t.dice.Float64() < .25 {
		inherited, err = op(t, "inherited", M{}, func() ([]*client.Claim, error) { return a.Inherited(ctx) }, func(all []*client.Claim) any { return len(all) })
	}
	for _, c := range inherited {
		if err == nil {
			err = t.deal(ctx, a, c.Token, &have)
		}
	}
	for i := 0; i < 5 && have == nil && err == nil; i++ {
		effect, how := t.choose()
		switch token, refusal := t.perform(ctx, a, effect, how); {
		case refusal == nil:
			have = token
		case isAny(refusal, client.ErrNotPerformed, client.ErrOverBudget):
		case isAny(refusal, client.ErrDrift, client.ErrConflict, client.ErrDiffers, client.ErrKept):
			for _, c := range client.InTheWay(refusal) {
				if err == nil && (c.Step == t.Step || t.dice.Float64() < .3) {
					err = t.deal(ctx, a, c.Token, &have)
				}
			}
		default:
			err = refusal
		}
	}
	return have, err
}

// call is one that the hub lists for a step of a sale.
type call struct {
	P, Kind, Subject, Purpose, How, Key string
	Req                                 json.RawMessage
	Amount                              int64
	Needs, Accounts                     []string
	Releases                            bool
}

func (t *try) effect(c call) client.Effect {
	e := client.Effect{Intent: &client.Intent{Kind: c.Kind, Subject: c.Subject}, Provider: c.P, Request: c.Req, Purpose: purposes[c.Purpose],
		Currency: "usd", IfDiffers: policies[c.How], Amount: c.Amount, Key: c.Key, Accounts: c.Accounts, ReleasesRest: c.Releases, Call: t.tool(c.P)}
	if c.Purpose == "" {
		e.Currency = ""
	}
	for _, kind := range c.Needs {
		e.Needs = append(e.Needs, client.NeedIntent(&client.Intent{Kind: kind}))
	}
	if e.Needs != nil {
		e.Request = nil
		e.Price = func(b client.Basis) ([]byte, int64, error) {
			_, total, err := client.TotalOfNeeds(b)
			return c.Req, total, err
		}
	}
	return e
}

func (t *try) inTurn(ctx context.Context, a *client.Attempt) (any, error) {
	var tokens []string
	for _, c := range t.Calls {
		token, err := t.perform(ctx, a, t.effect(c), c.How)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, token)
	}
	return tokens, nil
}

func (t *try) batch(ctx context.Context, a *client.Attempt) (any, error) {
	batch := client.Batch{Call: func(ctx context.Context, items []*client.Item) error {
		for _, item := range items {
			if receipt, err := t.tool("fence")(ctx, item.Grant); err != nil {
				item.Fail(err)
			} else {
				item.Done(receipt)
			}
		}
		return nil
	}}
	for _, c := range t.Calls {
		e := t.effect(c)
		e.Call = nil
		batch.Effects = append(batch.Effects, e)
	}
	results, err := op(t, "batch", M{}, func() ([]client.BatchResult, error) { return a.PerformAll(ctx, batch) }, func(all []client.BatchResult) any { return len(all) })
	var tokens []string
	for _, result := range results {
		if err == nil {
			tokens, err = append(tokens, result.GetToken()), result.Err
		}
	}
	return tokens, err
}
