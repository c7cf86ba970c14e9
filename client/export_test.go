package client

import (
	"context"
	"time"
)

// In this package's tests, NameOfTwoNodes resolves to 127.0.0.2 and 127.0.0.1. SlowName resolves
// to the latter, after as long as a resolver waits for a silent name server.
const NameOfTwoNodes, SlowName = "ledger.test", "slow.test"

func init() {
	usual := lookupHost
	lookupHost = func(ctx context.Context, host string) ([]string, error) {
		switch host {
		case NameOfTwoNodes:
			return []string{"127.0.0.2", "127.0.0.1"}, nil
		case SlowName:
			select {
			case <-time.After(5 * time.Second):
				return []string{"127.0.0.1"}, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return usual(ctx, host)
	}
}

const Grace = grace

func Sweep(c *Client)        { c.cluster.sweep() }
func Links(c *Client) int    { return len(c.cluster.links()) }
func Crowded(c *Client) bool { return c.cluster.crowded.Load() }

func LeaseAge(a *Attempt) time.Duration { return a.lease.since(a.client.leases.now()) }
