package mcpproxy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/client/checks"
)

// serveProviders gives the cluster the providers' settings, however long it is out of reach, and then does their chores.
func (p *Proxy) serveProviders(ctx context.Context) error {
	var served []client.Provider
	for _, name := range sorted(p.config.Providers) {
		provider := p.providerNamed(name)
		if err := p.setProviderPatiently(ctx, provider); err != nil {
			return err
		}
		if provider = p.withChores(provider); provider.Check != nil || provider.Cancel != nil {
			served = append(served, provider)
		}
	}
	close(p.providersSet)
	workers, ctx := errgroup.WithContext(ctx)
	for _, provider := range served {
		workers.Go(func() error {
			if err := p.ledger.Serve(ctx, provider); err != nil {
				return fmt.Errorf("providers.%s: %w", provider.Name, err)
			}
			return nil
		})
	}
	return workers.Wait()
}

func (p *Proxy) providerNamed(name string) client.Provider {
	conf := p.config.Providers[name]
	return client.Provider{
		Name: name, LateCallBound: conf.LateCallBound.Duration, Timeout: p.config.Timeout.Duration,
		Capacity: conf.Capacity, MaxChecksPerSecond: conf.MaxChecksPerS, NeedsToken: conf.needsToken(), Fencing: conf.fences(),
		PendingCheck: conf.PendingCheck.Duration, NothingToUndo: conf.NothingToUndo,
	}
}

func (p *Proxy) withChores(provider client.Provider) client.Provider {
	d := duties{p, p.config.Providers[provider.Name], provider.Name}
	if d.Check != nil {
		provider.Check = d.whileFitting((*fitting).provider, d.withCharge(d.check()))
	}
	if d.Cancel != nil {
		provider.Cancel = d.whileFitting((*fitting).cancel, checks.Cancel(d.undo))
		provider.CancelsAmendments = true // undo refuses those that it may not cover.
	}
	provider.LeavesToOthers = d.leavesToOthers
	return provider
}

func (p *Proxy) setProviderPatiently(ctx context.Context, provider client.Provider) error {
	for {
		err := p.setProvider(ctx, provider)
		if !isOutage(err) {
			return err
		}
		p.log.Warn("protected calls are refused until the ledger answers", "error", err)
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *Proxy) setProvider(ctx context.Context, provider client.Provider) error {
	ctx, stop := context.WithTimeout(ctx, p.config.Wait.Duration+slack)
	defer stop()
	// Without a version, a file that is out of date cannot weaken the settings. The SDK logs that.
	err := p.ledger.SetProvider(ctx, provider)
	if refused, ok := errors.AsType[*client.Error](err); ok && refused.Code == connect.CodePermissionDenied {
		p.log.Warn("this key may not set providers, so the cluster's settings apply and not the file's", "provider", provider.Name)
		if err := p.findProvider(ctx, provider.Name); err != nil {
			return fmt.Errorf("providers.%s: %w", provider.Name, err)
		}
	} else if err != nil {
		return fmt.Errorf("set providers.%s in the ledger: %w", provider.Name, err)
	}
	return nil
}

// findProvider fails if the provider has not been set, so that the host shows why, and not each of the model's calls.
// It asks by a poll that takes no chores.
func (p *Proxy) findProvider(ctx context.Context, name string) error {
	poll := &v1.PollChoresRequest{Provider: name, Working: []string{"none"}, CannotCancel: p.config.Providers[name].Cancel == nil, HeedsSearchOnly: true}
	_, err := p.ledger.Do(ctx, &v1.Op{Request: &v1.Op_PollChores{PollChores: poll}})
	return err
}

func isOutage(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded)
}
