package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func bookTwice(t *testing.T, c *client.Client, task string) {
	_, err := c.Run(t.Context(), client.Step{Task: task, Name: "hotel"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		for _, room := range []string{"card 4242, a room", "card 4242, a suite"} {
			call := func(context.Context, *client.Grant) ([]byte, error) { return []byte(room), nil }
			done, err := a.Perform(ctx, client.Effect{Intent: &client.Intent{Kind: "lodging"}, Provider: "hotels", Request: []byte(room), Call: call})
			if err != nil || string(done.Receipt) != room {
				return nil, fmt.Errorf("asked for %q, and got %q: %w", room, done.GetReceipt(), err)
			}
		}
		return nil, nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestObserversListWhatProtectionWouldHaveStopped(t *testing.T) {
	const tasks = 20
	addrs := clustertest.Start(t, 1).Addrs()
	var log bytes.Buffer
	observer := connectTo(t, client.Options{Addrs: addrs, ObserveOnly: true, Log: slog.New(slog.NewTextHandler(&log, nil))})
	must(t, observer.SetProvider(t.Context(), client.Provider{Name: "hotels"}))
	var all sync.WaitGroup
	for i := range tasks {
		all.Go(func() { bookTwice(t, observer, fmt.Sprint("trip-", i)) })
	}
	all.Wait()
	eventually(t, "all verdicts", func() bool { return observer.Observed()["differs"] == tasks })
	equal(t, "granted", observer.Observed()["granted"], tasks)

	standing, err := connectTo(t, client.Options{Addrs: addrs}).Standing(t.Context(), "trip-0")
	must(t, err)
	equal(t, "effects in the real task", len(standing.Effects), 1)
	equal(t, "its receipt", string(standing.Effects[0].Claim.Receipt), "card 4242, a room")
	equal(t, "a payload reached the log", strings.Contains(log.String(), "card 4242"), false)
	equal(t, "warnings at the start", strings.Count(log.String(), "PROTECTS NOTHING"), 1)
	equal(t, "warnings of calls", strings.Count(log.String(), "UNPROTECTED"), tasks)
}

func TestAnObserverBoundsItsBacklogWhileTheLedgerIsSilent(t *testing.T) {
	hang := func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	observer := connectTo(t, client.Options{Addrs: []string{"127.0.0.1:1"}, Dial: hang, ObserveOnly: true})
	const steps, stepsThatFit = 5500, 5000 // A step is two jobs.
	for range steps {
		bookTwice(t, observer, "trip")
	}
	if dropped := observer.Observed()["unjudged"]; dropped < 2*(steps-stepsThatFit)-8 {
		t.Errorf("%d calls were dropped", dropped)
	}
}

// observing returns an observer and a protected client of a new cluster, which has the provider "hotels".
func observing(t *testing.T) (observer, protected *client.Client) {
	addrs := clustertest.Start(t, 1).Addrs()
	protected = connectTo(t, client.Options{Addrs: addrs})
	must(t, protected.SetProvider(t.Context(), client.Provider{Name: "hotels"}))
	return connectTo(t, client.Options{Addrs: addrs, ObserveOnly: true}), protected
}

func TestAnObserversChangeOfABudgetLandsOrFails(t *testing.T) {
	observer, protected := observing(t)
	set := func(c *client.Client, task string, limit int64, version uint64) (uint64, error) {
		return c.SetTask(t.Context(), task, client.TaskSettings{Budgets: map[string]int64{"travel": limit}, Version: version})
	}
	_, err := set(protected, "theirs", 200, 0)
	must(t, err)
	for task, want := range map[string]int64{"own": 400, "theirs": 200} {
		version, err := set(observer, task, 1000, 0)
		must(t, err)
		_, err = set(observer, task, 400, version)
		equal(t, "the change was refused", errors.Is(err, client.ErrConflict), task == "theirs")
		now, err := observer.GetTask(t.Context(), task)
		must(t, err)
		equal(t, "the limit of "+task, now.Budgets[0].Limit, want)
	}
}

func TestAnObservedCallInAClosedTaskHasThatVerdict(t *testing.T) {
	observer, protected := observing(t)
	_, err := protected.CloseTask(t.Context(), "trip", client.Closing{})
	must(t, err)
	bookTwice(t, observer, "trip")
	eventually(t, "both verdicts", func() bool { return observer.Observed()["task_closed"]+observer.Observed()["unjudged"] == 2 })
	equal(t, "task_closed", observer.Observed()["task_closed"], 2)
}

func TestAnObservedCallWhoseReceiptIsTooLargeIsOnRecord(t *testing.T) {
	observer, protected := observing(t)
	a, err := observer.Begin(t.Context(), client.Step{Task: "trip", Name: "hotel"})
	must(t, err)
	call := func(context.Context, *client.Grant) ([]byte, error) { return make([]byte, 2<<20), nil }
	done, err := a.Perform(t.Context(), client.Effect{Intent: &client.Intent{Kind: "lodging"}, Provider: "hotels", Request: []byte("one"), Amount: 300, Call: call})
	must(t, err)
	equal(t, "the caller's receipt", len(done.Receipt), 2<<20)
	eventually(t, "its verdict", func() bool { return observer.Observed()["granted"] == 1 })
	standing, err := protected.Standing(t.Context(), "trip")
	must(t, err)
	equal(t, "the total", standing.Totals["lodging"], 300)
}

func TestAnObservedCallThatNeverReadsItsTokenIsLogged(t *testing.T) {
	addrs := clustertest.Start(t, 1).Addrs()
	must(t, connectTo(t, client.Options{Addrs: addrs}).SetProvider(t.Context(), client.Provider{Name: "hotels"}))
	var log bytes.Buffer
	observer := connectTo(t, client.Options{Addrs: addrs, ObserveOnly: true, Log: slog.New(slog.NewTextHandler(&log, nil))})
	a, err := observer.Begin(t.Context(), client.Step{Task: "trip", Name: "hotel"})
	must(t, err)
	call := func(context.Context, *client.Grant) ([]byte, error) { return []byte("a room"), nil }
	_, err = a.Perform(t.Context(), client.Effect{Intent: &client.Intent{Kind: "lodging"}, Provider: "hotels", Request: []byte("one"), Call: call})
	must(t, err)
	eventually(t, "its verdict", func() bool { return observer.Observed()["granted"] == 1 })
	equal(t, "the kinds of verdict", len(observer.Observed()), 1)
	equal(t, "the warnings", strings.Count(log.String(), "no_token"), 1)
}
