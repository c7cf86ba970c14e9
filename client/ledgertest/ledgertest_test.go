package ledgertest_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/client/ledgertest"
	"intentledger/internal/tools/localcluster/clustertest"
)

// TestMain builds the program that a user of the package would have installed.
func TestMain(m *testing.M) {
	binary, err := clustertest.Build("intentledger")
	if err == nil {
		err = errors.Join(os.Setenv("INTENTLEDGER_BIN", binary), os.Unsetenv("INTENTLEDGER_CA"))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}

// eachFault runs a test with a crash and with a freeze, each on a ledger of its own.
func eachFault(t *testing.T, test func(*testing.T, *ledgertest.Ledger, ledgertest.Fault)) {
	t.Parallel()
	for name, freeze := range map[string]bool{"crash": false, "freeze": true} {
		t.Run(name, func(t *testing.T) { test(t, ledgertest.Start(t), ledgertest.Fault{Freeze: freeze}) })
	}
}

// book runs a step with one effect. A kit that waited for its lease would run out of patience.
func book(ctx context.Context, c *client.Client, task string, e client.Effect) error {
	step := client.Step{Task: task, Name: "hotel", Lease: 10 * time.Minute}
	_, err := c.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, e)
		return nil, err
	})
	return err
}

func room(provider string, p *ledgertest.FakeProvider, kind, hotel string) client.Effect {
	return client.Effect{
		Intent: &client.Intent{Kind: kind}, Provider: provider, Request: []byte(hotel), IfDiffers: client.Keep, Call: p.Call(hotel),
	}
}

func expect(t *testing.T, p *ledgertest.FakeProvider, err, wantErr error, want ...string) {
	t.Helper()
	if got := p.Standing(); !errors.Is(err, wantErr) || !slices.Equal(got, want) {
		t.Errorf("booked %q with error %v, want %q with %v", got, err, want, wantErr)
	}
}

// After a real kill its claim is voided as unread, although the provider has acted.
func TestAToolThatNeverReadsItsTokenBooksTwice(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		var calls atomic.Int32
		search := func(context.Context, *client.Claim) ([]byte, bool, error) { return []byte("a room"), true, nil }
		local.Serve(client.Provider{Name: "hotels", Check: checks.Fencing(search)})
		err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, _ string) error {
			return book(ctx, c, "trip", client.Effect{
				Intent: &client.Intent{Kind: "lodging"}, Provider: "hotels", Request: []byte("room"),
				Call: func(context.Context, *client.Grant) ([]byte, error) { calls.Add(1); return []byte("a room"), nil },
			})
		}, "", "")
		if calls.Load() != 2 || err != nil {
			t.Errorf("%d calls, and the retry's error is %v", calls.Load(), err)
		}
	})
}

func TestAGoodNameBooksOnce(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		for at, want := range map[client.Point]string{
			ledgertest.BeforeCall: "Station", ledgertest.AfterCall: "Harbour", ledgertest.AfterCommit: "Harbour",
		} {
			fault.At = at
			name := string(at)
			hotels := local.FakeProvider(name)
			err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, hotel string) error {
				return book(ctx, c, name, room(name, hotels, "lodging", hotel))
			}, "Harbour", "Station")
			expect(t, hotels, err, nil, want)
		}
	})
}

func TestABadNameBooksTwice(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		hotels := local.FakeProvider("hotels")
		err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, hotel string) error {
			return book(ctx, c, "trip-9", room("hotels", hotels, "book_"+hotel, hotel))
		}, "Harbour", "Station")
		expect(t, hotels, err, client.ErrDrift, "Harbour", "Station")

		inns := local.FakeProvider("inns")
		err = ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, hotel string) error {
			return book(ctx, c, "run-"+rand.Text(), room("inns", inns, "lodging", hotel))
		}, "Harbour", "Station")
		expect(t, inns, err, nil, "Harbour", "Station")
	})
}

func TestARetryMayReplace(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		hotels := local.FakeProvider("hotels")
		err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, hotel string) error {
			e := room("hotels", hotels, "lodging", hotel)
			e.IfDiffers = client.Replace
			return book(ctx, c, "trip-9", e)
		}, "Harbour", "Station")
		expect(t, hotels, err, nil, "Station")
	})
}

func TestTheRunHaltsExactlyAtItsPoint(t *testing.T) {
	alone := func(ctx context.Context, a *client.Attempt, e client.Effect) error {
		_, err := a.Perform(ctx, e)
		return err
	}
	inABatch := func(ctx context.Context, a *client.Attempt, e client.Effect) error {
		call := e.Call
		e.Call = nil
		_, err := a.PerformAll(ctx, client.Batch{Effects: []client.Effect{e}, Call: func(ctx context.Context, items []*client.Item) error {
			receipt, err := call(ctx, items[0].Grant)
			if err == nil {
				items[0].Done(receipt)
			}
			return err
		}})
		return err
	}
	type progress struct{ made, committed int }
	points := map[client.Point]progress{ledgertest.BeforeCall: {1, 1}, ledgertest.AfterCall: {2, 1}, ledgertest.AfterCommit: {2, 2}}
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		for how, perform := range map[string]func(context.Context, *client.Attempt, client.Effect) error{"alone": alone, "batch": inABatch} {
			for at, want := range points {
				fault.At, fault.Call = at, 2
				name := how + "-" + string(at)
				hotels := local.FakeProvider(name)
				var got progress
				err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, kinds []string) error {
					a, err := c.Begin(ctx, client.Step{Task: name, Name: "rooms"})
					if err != nil {
						return err
					}
					for _, kind := range kinds {
						if err := perform(ctx, a, room(name, hotels, kind, "Harbour")); err != nil {
							return err
						}
					}
					got.made = len(hotels.Standing())
					for _, claim := range a.Earlier() {
						if claim.State == v1.ClaimState_CLAIM_STATE_COMMITTED {
							got.committed++
						}
					}
					return nil
				}, []string{"a", "b", "c"}, nil)
				if err != nil || got != want {
					t.Errorf("%s: the retry saw %+v with error %v, want %+v", name, got, err, want)
				}
			}
		}
	})
}

func TestOnlyAFrozenRunMakesItsCallLate(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		fault.At = ledgertest.BeforeCall
		hotels := local.FakeProvider("hotels")
		var sent []string
		err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, hotel string) error {
			e := room("hotels", hotels, "lodging", hotel)
			e.Call = func(_ context.Context, g *client.Grant) ([]byte, error) {
				token, err := g.ReadToken()
				if err != nil {
					return nil, err
				}
				sent = append(sent, hotel)
				return hotels.Act(token, hotel)
			}
			return book(ctx, c, "trip-9", e)
		}, "Harbour", "Station")
		expect(t, hotels, err, nil, "Station")
		want := []string{"Station"}
		if fault.Freeze {
			want = append(want, "Harbour")
		}
		if !slices.Equal(sent, want) {
			t.Errorf("sent %q, want %q", sent, want)
		}
	})
}

// fatalTest notes a fatal failure, instead of failing.
type fatalTest struct {
	testing.TB
	message string
}

func (f *fatalTest) Fatalf(format string, args ...any) {
	f.message = fmt.Sprintf(format, args...)
	runtime.Goexit()
}

func TestAFaultThatCannotHappenFailsTheTest(t *testing.T) {
	t.Parallel()
	for want, fault := range map[string]ledgertest.Fault{
		"before after_call of call 1, so nothing was tested; its error was: no model": {},
		"needs one of this package's points":                                          {At: "later"},
	} {
		inner := &fatalTest{TB: t}
		var running sync.WaitGroup
		running.Go(func() {
			agent := func(context.Context, *client.Client, int) error { return errors.New("no model") }
			_ = ledgertest.Retry(ledgertest.Start(inner), fault, agent, 1, 2)
		})
		running.Wait()
		if !strings.Contains(inner.message, want) {
			t.Errorf("the test failed with %q, want %q", inner.message, want)
		}
	}
}

func TestTheGuideShowsItsTest(t *testing.T) {
	guide, guideErr := os.ReadFile("../../docs/testing.md")
	test, testErr := os.ReadFile("guide_test.go")
	if err := errors.Join(guideErr, testErr); err != nil {
		t.Fatal(err)
	}
	shown := regexp.MustCompile("(?s)```go\n(.+?)```").FindSubmatch(guide)
	if shown == nil || !strings.HasSuffix(string(test), string(shown[1])) {
		t.Error("the Go block of docs/testing.md is not the test in guide_test.go")
	}
}

func TestACrashedRunCleansNothingUp(t *testing.T) {
	t.Parallel()
	local := ledgertest.Start(t)
	for _, at := range []client.Point{ledgertest.BeforeCall, ledgertest.AfterCall, ledgertest.AfterCommit} {
		name := string(at)
		hotels := local.FakeProvider(name)
		var saved sync.Map
		var first context.Context
		err := ledgertest.Retry(local, ledgertest.Fault{At: at}, func(ctx context.Context, c *client.Client, hotel string) error {
			defer saved.Store(hotel, true)
			if first == nil {
				first = ctx
			}
			return book(ctx, c, name, room(name, hotels, "lodging", hotel))
		}, "Harbour", "Station")
		if _, unwound := saved.Load("Harbour"); err != nil || unwound || first.Err() != nil {
			t.Errorf("at %s: the retry's error is %v, the first run was unwound: %v, and its context has %v", at, err, unwound, first.Err())
		}
	}
}

func TestACrashedRunDoesNoMoreChecks(t *testing.T) {
	t.Parallel()
	local := ledgertest.Start(t)
	var checkedBy sync.Map
	err := ledgertest.Retry(local, ledgertest.Fault{}, func(ctx context.Context, c *client.Client, hotel string) error {
		hotels := client.Provider{Name: "hotels", Check: func(context.Context, *client.Claim) (client.Finding, error) {
			checkedBy.Store(hotel, true)
			return client.Finding{Outcome: client.Exists, Receipt: []byte("Harbour")}, nil
		}}
		if err := c.SetProvider(ctx, hotels); err != nil {
			return err
		}
		go func() { _ = c.Serve(ctx, hotels) }()
		call := func(context.Context, *client.Grant) ([]byte, error) { return []byte(hotel), nil }
		return book(ctx, c, "trip-9", client.Effect{Intent: &client.Intent{Kind: "lodging"}, Provider: "hotels", Request: []byte("one"), Call: call})
	}, "Harbour", "Station")
	if _, checked := checkedBy.Load("Harbour"); err != nil || checked {
		t.Errorf("the retry's error is %v, and the crashed run did its check: %v", err, checked)
	}
}

func TestAStepThatIsNeverRetriedIsListedAsDead(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		hotels := local.FakeProvider("hotels")
		fault.At = ledgertest.AfterCommit
		err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, task string) error {
			return book(ctx, c, task, room("hotels", hotels, "lodging", "Harbour"))
		}, "first", "second")
		expect(t, hotels, err, nil, "Harbour", "Harbour")
		task, err := local.Client.GetTask(t.Context(), "first")
		if open := task.GetOpen(); len(open) != 1 || !slices.Equal(open[0].LooseEnds, []v1.LooseEnd{v1.LooseEnd_LOOSE_END_STEP_DIED}) {
			t.Errorf("listed %v, with error %v", open, err)
		}
	})
}

func TestARankedStepThatIsNeverRetriedIsListedAsDead(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		hotels := local.FakeProvider("hotels")
		fault.At = ledgertest.AfterCommit
		err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, task string) error {
			_, err := c.Run(ctx, client.Step{Task: task, Name: "hotel", Rank: 1}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
				_, err := a.Perform(ctx, room("hotels", hotels, "lodging", "Harbour"))
				return nil, err
			})
			return err
		}, "first", "second")
		expect(t, hotels, err, nil, "Harbour", "Harbour")
		task, err := local.Client.GetTask(t.Context(), "first")
		if open := task.GetOpen(); len(open) != 1 || !slices.Equal(open[0].LooseEnds, []v1.LooseEnd{v1.LooseEnd_LOOSE_END_STEP_DIED}) {
			t.Errorf("listed %v, with error %v", open, err)
		}
	})
}

func TestARetryWithALowerRankIsFenced(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		hotels := local.FakeProvider("hotels")
		err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, rank uint64) error {
			_, err := c.Run(ctx, client.Step{Task: "trip", Name: "hotel", Rank: rank}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
				_, err := a.Perform(ctx, room("hotels", hotels, "lodging", "Harbour"))
				return nil, err
			})
			return err
		}, 2, 1)
		expect(t, hotels, err, client.ErrFenced, "Harbour")
	})
}

func TestARunMayHaveMetAFinishedStepAndClosedATask(t *testing.T) {
	eachFault(t, func(t *testing.T, local *ledgertest.Ledger, fault ledgertest.Fault) {
		hotels := local.FakeProvider("hotels")
		fault.Call = 2
		err := ledgertest.Retry(local, fault, func(ctx context.Context, c *client.Client, hotel string) error {
			earlier := room("hotels", hotels, "lodging", "Quay")
			err := errors.Join(book(ctx, c, hotel, earlier), book(ctx, c, hotel, earlier))
			_, closing := c.CloseTask(ctx, hotel, client.Closing{})
			return errors.Join(err, closing, book(ctx, c, "trip", room("hotels", hotels, "lodging", hotel)))
		}, "Harbour", "Station")
		expect(t, hotels, err, nil, "Quay", "Harbour", "Quay")
	})
}
