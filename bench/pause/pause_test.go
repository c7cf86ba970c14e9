// Package pause counts what becomes of attempts that pause for 3 s before their calls. It is part of an experiment.
package pause

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/client/ledgertest"
)

func TestPause(t *testing.T) {
	if os.Getenv("INTENTLEDGER_BIN") == "" {
		t.Skip("INTENTLEDGER_BIN names the build to measure")
	}
	l := ledgertest.Start(t)
	var acted sync.Map // by token: true if the call came first, false if the bar did
	l.Serve(client.Provider{Name: "air", Capacity: 1000, Check: checks.Fencing(func(_ context.Context, c *client.Claim) ([]byte, bool, error) {
		found, _ := acted.LoadOrStore(c.Token, false)
		return []byte("r"), found.(bool), nil
	})})
	var charges sync.Map
	l.Serve(client.Provider{Name: "card", Capacity: 1000, Check: checks.Idempotent{KeyLifetime: 24 * time.Hour, Repeat: func(_ context.Context, c *client.Claim) ([]byte, error) {
		charges.Store(c.Task, true)
		return []byte("r"), nil
	}}.Check})

	var mu sync.Mutex
	outcomes := map[string]int{}
	var all sync.WaitGroup
	for i := range 200 {
		all.Go(func() {
			task, provider := fmt.Sprint("t", i), []string{"air", "card"}[i%2]
			a, err := l.Client.Begin(t.Context(), client.Step{Task: task, Name: "s", Lease: 5 * time.Second})
			if err != nil {
				t.Error(err)
				return
			}
			time.Sleep(time.Duration(i) * 8 * time.Millisecond) // Any time between two renewals.
			_, err = a.Perform(t.Context(), client.Effect{Intent: &v1.Intent{Kind: "k"}, Provider: provider, Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
				a.Freeze()
				var token string
				if provider == "air" {
					a.Thaw()
					token, _ = g.ReadToken()
					a.Freeze()
				}
				time.Sleep(3 * time.Second)
				a.Thaw()
				if provider == "card" {
					return nil, errors.New("refused, with the token unread")
				}
				if first, _ := acted.LoadOrStore(token, true); !first.(bool) {
					return nil, client.Declined(errors.New("barred"))
				}
				return []byte("r"), nil
			}})
			_, charged := charges.Load(task)
			mu.Lock()
			defer mu.Unlock()
			outcomes[fmt.Sprintf("%s: succeeded %v, fenced %v, charged by a check %v", provider, err == nil, errors.Is(err, client.ErrFenced), charged)]++
		})
	}
	all.Wait()
	for outcome, n := range outcomes {
		t.Log(n, outcome)
	}
}
