package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A desk is a fencing provider that notes the order of bookings and cancellations in each task.
type desk struct {
	mu                sync.Mutex
	state             map[string]v1.Outcome // By token.
	booked, cancelled map[string][]string   // Tokens by task.
}

func (d *desk) book(task, token string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.state[token] != 0 {
		return errors.New("the token is barred")
	}
	d.state[token], d.booked[task] = client.Exists, append(d.booked[task], token)
	return nil
}

func (d *desk) check(_ context.Context, c *client.Claim) (client.Finding, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.state[c.Token] == 0 {
		d.state[c.Token] = client.Barred
	}
	return client.Finding{Outcome: d.state[c.Token]}, nil
}

func (d *desk) cancel(_ context.Context, c *client.Claim) (client.Finding, error) {
	time.Sleep(5 * time.Millisecond)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.state[c.Token] != client.Cancelled {
		d.state[c.Token], d.cancelled[c.Task] = client.Cancelled, append(d.cancelled[c.Task], c.Token)
	}
	return client.Finding{Outcome: client.Cancelled}, nil
}

func (d *desk) count(tokens map[string][]string) (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, list := range tokens {
		n += len(list)
	}
	return n
}

// Agents book without pause while their tasks are closed under them and nodes are killed.
func TestClosingUnderLoadAndFailover(t *testing.T) {
	t.Parallel()
	const tasks = 40
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := clustertest.Start(t, 3)
	sdk := sdkOf(t, c)
	d := &desk{state: map[string]v1.Outcome{}, booked: map[string][]string{}, cancelled: map[string][]string{}}
	go sdk.Serve(ctx, client.Provider{Name: "hotels", Check: d.check, Cancel: d.cancel, ChoreTimeout: time.Second}) //nolint:errcheck // It ends with the test.
	name := func(i int) string { return fmt.Sprint("trip-", i) }
	closing := func(i int) client.Closing {
		return client.Closing{Cancel: i%2 == 0, Note: "over", Retention: time.Duration(i/2%2) * time.Second}
	}
	restart := func(node int) {
		if err := errors.Join(c.Nodes[node].Kill(), c.Nodes[node].Start()); err != nil {
			t.Fatal(err)
		}
	}

	var work sync.WaitGroup
	defer work.Wait()
	defer cancel()
	for i := range tasks {
		work.Go(func() {
			for step := 0; ctx.Err() == nil; {
				kind := fmt.Sprint("night-", step)
				_, err := sdk.Run(ctx, client.Step{Task: name(i), Name: kind, Takeover: true}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
					_, err := a.Perform(ctx, client.Effect{Intent: &client.Intent{Kind: kind}, Provider: "hotels", Request: []byte("room"),
						Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
							token, err := g.ReadToken()
							if err != nil {
								return nil, err
							}
							time.Sleep(10 * time.Millisecond)
							defer time.Sleep(20 * time.Millisecond)
							return nil, d.book(name(i), token)
						}})
					return nil, err
				})
				if errors.Is(err, client.ErrTaskClosed) {
					return
				} else if err == nil {
					step++
				}
			}
		})
	}
	eventually(t, "the agents have booked", func() bool { return d.count(d.booked) >= 10*tasks })
	restart(0)
	fill(t, tasks, func(i int) error {
		_, err := sdk.CloseTask(ctx, name(i), closing(i))
		return err
	})
	eventually(t, "cancellations are under way", func() bool { return d.count(d.cancelled) >= tasks })
	restart(1)
	work.Wait()
	for i := range tasks {
		eventually(t, name(i)+" settles, and shrinks if it should", func() bool {
			closure := must(sdk.CloseTask(ctx, name(i), closing(i)))
			return closure.Settled && (closure.ShrunkAtMs != 0) == (closing(i).Retention != 0)
		})
	}

	for node := range c.Nodes {
		restart(node)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range tasks {
		task, how := name(i), closing(i)
		if _, err := sdk.Begin(ctx, client.Step{Task: task, Name: "night-0"}); !errors.Is(err, client.ErrTaskClosed) {
			t.Errorf("a late retry of %s got %v", task, err)
		}
		var want []string
		if how.Cancel {
			want = slices.Clone(d.booked[task])
			slices.Reverse(want)
		}
		if !slices.Equal(d.cancelled[task], want) {
			t.Errorf("%s: the provider cancelled %v, want %v", task, d.cancelled[task], want)
		}
		effects, err := sdk.Effects(ctx, task, 0)
		if how.Retention != 0 {
			if !errors.Is(err, client.ErrTaskClosed) {
				t.Errorf("the tombstone of %s read as %v, %v", task, effects, err)
			}
			continue
		}
		var standing []string
		for _, e := range effects {
			if standing = append(standing, e.Claim.Token); e.Claim.State == v1.ClaimState_CLAIM_STATE_COMPENSATED {
				standing = slices.DeleteFunc(standing, func(token string) bool { return token == e.Claim.Token })
			}
		}
		if want := d.booked[task][len(d.cancelled[task]):]; err != nil || !slices.Equal(standing, want) {
			t.Errorf("%s: the ledger has %v and the provider %v: %v", task, standing, want, err)
		}
	}
}
