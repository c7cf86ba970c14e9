package cluster

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"intentledger/client"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// load books one effect for task after task, and remembers those that were acknowledged.
type load struct {
	t       *testing.T
	ledger  *client.Client
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	tokens map[string]string // by task
}

func startLoad(t *testing.T, addrs []string) *load {
	ledger, err := client.New(client.Options{Addrs: addrs})
	must(t, err)
	t.Cleanup(ledger.Close)
	setHotel(t, ledger)
	return startLoadOn(t, ledger)
}

// setHotel changes the directory, which makes every node flush its state.
func setHotel(t *testing.T, ledger *client.Client) {
	must(t, ledger.SetProvider(t.Context(), client.Provider{Name: "hotel"}))
}

// startLoadOn needs setHotel first.
func startLoadOn(t *testing.T, ledger *client.Client) *load {
	ctx, cancel := context.WithCancel(t.Context())
	l := &load{t: t, ledger: ledger, cancel: cancel, tokens: map[string]string{}}
	t.Cleanup(l.stop)
	for worker := range 8 {
		l.running.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				l.book(ctx, fmt.Sprint("trip-", worker, "-", i))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return l
}

func (l *load) book(ctx context.Context, task string) {
	step := client.Step{Task: task, Name: "hotel", Lease: time.Minute}
	token, err := l.ledger.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		stay, err := a.Perform(ctx, client.Effect{
			Intent:   &client.Intent{Kind: "lodging"},
			Provider: "hotel",
			Request:  []byte("room"),
			Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
				token, err := g.ReadToken()
				return []byte(token), err
			},
		})
		return stay.GetReceipt(), err
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.tokens[task] = string(token)
	} else if ctx.Err() == nil {
		l.t.Errorf("%s: %v", task, err)
	}
}

func (l *load) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.tokens)
}

func (l *load) awaitProgress() {
	l.t.Helper()
	goal := l.count() + 200
	until(l.t, "more is booked", func() bool { return l.count() >= goal })
}

func (l *load) stop() {
	l.cancel()
	l.running.Wait()
}

// audit ends the load, and reads back all that was acknowledged.
func (l *load) audit() {
	l.t.Helper()
	l.stop()
	for task, token := range l.tokens {
		effects, err := l.ledger.Effects(l.t.Context(), task, 0)
		must(l.t, err)
		if len(effects) != 1 || effects[0].Claim.Token != token {
			l.t.Fatalf("%s was acknowledged under %s, and reads as %v", task, token, effects)
		}
	}
}
