package rules

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// settingTime bounds one try at giving the cluster a provider's settings.
const settingTime = 10 * time.Second

// Serve gives the cluster the providers' settings, however long it is out of reach. It then closes set, and does their chores.
func Serve(ctx context.Context, ledger *client.Client, providers []client.Provider, log *slog.Logger, set chan<- struct{}) error {
	for _, provider := range providers {
		if err := setPatiently(ctx, ledger, provider, log); err != nil {
			return err
		}
	}
	close(set)
	workers, ctx := errgroup.WithContext(ctx)
	for _, provider := range providers {
		if provider.Check == nil && provider.Cancel == nil {
			continue
		}
		workers.Go(func() error {
			if err := ledger.Serve(ctx, provider); err != nil {
				return fmt.Errorf("providers.%s: %w", provider.Name, err)
			}
			return nil
		})
	}
	return workers.Wait()
}

func setPatiently(ctx context.Context, ledger *client.Client, provider client.Provider, log *slog.Logger) error {
	for {
		err := setProvider(ctx, ledger, provider, log)
		if !IsOutage(err) {
			return err
		}
		log.Warn("protected calls are refused until the ledger answers", "error", err)
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func setProvider(ctx context.Context, ledger *client.Client, provider client.Provider, log *slog.Logger) error {
	ctx, stop := context.WithTimeout(ctx, settingTime)
	defer stop()
	// Without a version, a file that is out of date cannot weaken the settings. The SDK logs that.
	err := ledger.SetProvider(ctx, provider)
	if refused, ok := errors.AsType[*client.Error](err); ok && refused.Code == connect.CodePermissionDenied {
		log.Warn("this key may not set providers, so the cluster's settings apply and not the file's", "provider", provider.Name)
		if err := findProvider(ctx, ledger, provider); err != nil {
			return fmt.Errorf("providers.%s: %w", provider.Name, err)
		}
	} else if err != nil {
		return fmt.Errorf("set providers.%s in the ledger: %w", provider.Name, err)
	}
	return nil
}

// findProvider fails if the provider has not been set, so that the start shows why, and not each call.
// It asks by a poll that takes no chores.
func findProvider(ctx context.Context, ledger *client.Client, provider client.Provider) error {
	poll := &v1.PollChoresRequest{Provider: provider.Name, Working: []string{"none"}, CannotCancel: provider.Cancel == nil, HeedsSearchOnly: true}
	_, err := ledger.Do(ctx, &v1.Op{Request: &v1.Op_PollChores{PollChores: poll}})
	return err
}

// IsOutage reports that the ledger could not be asked.
func IsOutage(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded)
}
