package mcpproxy

import (
	"context"

	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/internal/tools/rules"
)

func (p *Proxy) serveProviders(ctx context.Context) error {
	var all []client.Provider
	for _, name := range rules.Sorted(p.config.Providers) {
		all = append(all, p.withChores(p.providerNamed(name)))
	}
	return rules.Serve(ctx, p.ledger, all, p.log, p.providersSet)
}

func (p *Proxy) providerNamed(name string) client.Provider {
	conf := p.config.Providers[name]
	return client.Provider{
		Name: name, LateCallBound: conf.LateCallBound.Duration, Timeout: p.config.Timeout.Duration,
		Capacity: conf.Capacity, MaxChecksPerSecond: conf.MaxChecksPerS, NeedsToken: conf.Check != nil && conf.Check.NeedsToken(), Fencing: conf.Check != nil && conf.Check.Fences(),
		PendingCheck: conf.PendingCheck.Duration, NothingToUndo: conf.NothingToUndo,
		IfUnknown: conf.order, IfLeftOut: map[string]client.Policy{"keep": client.Keep}[conf.IfLeftOut],
	}
}

func (p *Proxy) withChores(provider client.Provider) client.Provider {
	d := duties{p, p.config.Providers[provider.Name], provider.Name}
	if d.Check != nil {
		provider.Check = d.whileFitting((*fitting).provider, d.checker().Find)
	} else if d.IfUnknown != "" || p.config.overHTTP { // The key of an older file may not be allowed chores.
		provider.Check = checks.Opaque
	}
	if d.Cancel != nil {
		provider.Cancel = d.whileFitting((*fitting).cancel, checks.Cancel(d.undo))
		provider.CancelsAmendments = true // undo refuses those that it may not cover.
	}
	provider.LeavesToOthers = d.leavesToOthers
	return provider
}
