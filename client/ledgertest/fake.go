package ledgertest

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"intentledger/client"
	"intentledger/client/checks"
)

// FakeProvider stands in for a provider that can bar a token, so that its checks decide at once.
// It knows nothing of intents: whatever the ledger lets through shows in Standing.
type FakeProvider struct {
	mu      sync.Mutex
	effects []effect
	barred  map[string]bool
}

type effect struct{ token, receipt string }

// FakeProvider serves a provider in memory under this name.
func (l *Ledger) FakeProvider(name string) *FakeProvider {
	l.t.Helper()
	p := &FakeProvider{barred: map[string]bool{}}
	l.Serve(client.Provider{Name: name, Check: checks.Fencing(p.findOrBar), Cancel: p.cancel, CancelsAmendments: true})
	return p
}

// Act makes an effect, and returns its receipt. It declines a token that is barred or cancelled.
func (p *FakeProvider) Act(token, receipt string) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.barred[token] {
		return nil, client.Declined(fmt.Errorf("token %s is barred", token))
	}
	if stored, found := p.find(token); found {
		return stored, nil
	}
	p.effects = append(p.effects, effect{token, receipt})
	return []byte(receipt), nil
}

// Call returns an Effect.Call that reads its token and acts.
func (p *FakeProvider) Call(receipt string) func(context.Context, *client.Grant) ([]byte, error) {
	return func(_ context.Context, g *client.Grant) ([]byte, error) {
		token, err := g.ReadToken()
		if err != nil {
			return nil, err
		}
		return p.Act(token, receipt)
	}
}

// Standing returns the receipts of the effects that have not been cancelled, oldest first.
func (p *FakeProvider) Standing() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var receipts []string
	for _, e := range p.effects {
		receipts = append(receipts, e.receipt)
	}
	return receipts
}

func (p *FakeProvider) find(token string) (receipt []byte, found bool) {
	for _, e := range p.effects {
		if e.token == token {
			return []byte(e.receipt), true
		}
	}
	return nil, false
}

func (p *FakeProvider) findOrBar(_ context.Context, c *client.Claim) ([]byte, bool, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	receipt, found := p.find(c.Token)
	p.barred[c.Token] = !found
	return receipt, found, nil
}

func (p *FakeProvider) cancel(_ context.Context, c *client.Claim) (client.Finding, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.barred[c.Token] = true
	for _, part := range c.Amended {
		p.barred[part.Token] = true
	}
	p.effects = slices.DeleteFunc(p.effects, func(e effect) bool { return p.barred[e.token] })
	return client.Finding{Outcome: client.Cancelled}, nil
}
