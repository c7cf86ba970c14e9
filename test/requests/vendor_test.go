package requests

import (
	"context"
	"errors"
	"sync"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

const price = 100

// A booking is the one effect of a step.
type booking struct{ task, step, provider, budget string }

func (b booking) request() string { return b.task + "/" + b.step }

func (b booking) receipt() string { return "booked " + b.request() }

// A vendor stands for fencing providers, and keeps the record that a test audits.
type vendor struct {
	t      *testing.T
	mu     sync.Mutex
	sold   map[string]booking // By token.
	barred map[string]bool
}

func newVendor(t *testing.T) *vendor {
	return &vendor{t: t, sold: map[string]booking{}, barred: map[string]bool{}}
}

func (v *vendor) provider(name string) client.Provider {
	return client.Provider{Name: name, Fencing: true, Check: func(_ context.Context, c *client.Claim) (client.Finding, error) {
		v.mu.Lock()
		defer v.mu.Unlock()
		if b, sold := v.sold[c.Token]; sold {
			return client.Finding{Outcome: v1.Outcome_OUTCOME_EXISTS, Receipt: []byte(b.receipt())}, nil
		}
		v.barred[c.Token] = true
		return client.Finding{Outcome: v1.Outcome_OUTCOME_BARRED}, nil
	}}
}

func (v *vendor) sell(token string, b booking) ([]byte, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.barred[token] {
		return nil, client.ErrNotPerformed
	}
	if earlier, sold := v.sold[token]; sold {
		v.t.Errorf("the token %s was handed to %v and to %v", token, earlier, b)
	}
	v.sold[token] = b
	return []byte(b.receipt()), nil
}

// book delivers a step until it is done, or over its budget.
func (v *vendor) book(ctx context.Context, sdk *client.Client, b booking) error {
	effect := client.Effect{
		Intent: &client.Intent{Kind: "seat", Subject: b.step}, Provider: b.provider, Request: []byte(b.request()), Budget: b.budget, Amount: price,
		Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
			token, err := g.ReadToken()
			if err != nil {
				return nil, err
			}
			return v.sell(token, b)
		},
	}
	for {
		receipt, err := sdk.Perform(ctx, client.Step{Task: b.task, Name: b.step, Takeover: true}, effect)
		if err == nil && string(receipt) != b.receipt() {
			v.t.Errorf("%v is handed the receipt %q", b, receipt)
		}
		if err == nil || errors.Is(err, client.ErrOverBudget) || ctx.Err() != nil || v.t.Failed() {
			return err
		}
	}
}
