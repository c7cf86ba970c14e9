package requests

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

var wideTrips = flag.Int("wide-trips", 3, "how many wide trips to run. Each loses another rack")

const subAgents, seatsInBudget = 200, 360 // Each sub-agent asks for two.

// A worker is a client with one kind of key, on one transport.
type worker struct {
	*client.Client
	limited bool
}

// An agency is a namespace at work.
type agency struct {
	*vendor
	workers []worker
}

func (c *cluster) agency(ctx context.Context, namespace string) *agency {
	a := &agency{vendor: newVendor(c.t)}
	full, limited := c.keys(namespace)
	for _, transport := range []client.Transport{client.Stream, client.UnaryProto, client.UnaryJSON} {
		a.workers = append(a.workers, worker{c.connect(full, transport), false}, worker{c.connect(limited, transport), true})
	}
	for _, name := range []string{"air", "rail"} {
		must(0, a.workers[0].SetProvider(ctx, a.provider(name)))
		go func() { _ = a.workers[0].Serve(ctx, a.provider(name)) }() // If it ended early, a step would wait for ever.
	}
	return a
}

// read lists a task, and checks that all it is shown is of that task, with just the payloads that its key may see.
func (a *agency) read(ctx context.Context, w worker, task string) map[string]*v1.Claim {
	effects, err := w.Effects(ctx, task, 0)
	for (errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable)) && ctx.Err() == nil {
		effects, err = w.Effects(ctx, task, 0)
	}
	if err != nil {
		a.t.Errorf("listing %s: %v", task, err)
	}
	bySteps := map[string]*v1.Claim{}
	for _, e := range effects {
		b := booking{task: task, step: e.Claim.Step}
		payloads := b.request() + b.receipt()
		if w.limited && e.Claim.Provider != "air" {
			payloads = ""
		}
		if e.Claim.Task != task || string(e.Claim.Request)+string(e.Claim.Receipt) != payloads || bySteps[b.step] != nil {
			a.t.Errorf("a list of %s, for a key with limited=%v, has %v", task, w.limited, e)
			break
		}
		bySteps[b.step] = e.Claim
	}
	return bySteps
}

// bookAndRead is one step of the numbered agent.
func (a *agency) bookAndRead(ctx context.Context, agent int, b booking) {
	w := a.workers[agent%len(a.workers)]
	b.provider = map[bool]string{true: "air", false: "rail"}[w.limited]
	err := a.book(ctx, w.Client, b)
	if err != nil && !errors.Is(err, client.ErrOverBudget) {
		a.t.Errorf("%v: %v", b, err)
	} else if listed := a.read(ctx, w, b.task)[b.step] != nil; listed != (err == nil) {
		a.t.Errorf("%v ended with %v, and listed=%v", b, err, listed)
	}
}

// audit compares the ledger with the vendor's record, and returns how many effects each task has.
func (a *agency) audit(ctx context.Context) map[string]int {
	a.mu.Lock()
	sold := maps.Clone(a.sold)
	a.mu.Unlock()
	lists, counts := map[string]map[string]*v1.Claim{}, map[string]int{}
	for token, b := range sold {
		if counts[b.task]++; lists[b.task] == nil {
			lists[b.task] = a.read(ctx, a.workers[0], b.task)
		}
		if listed := lists[b.task][b.step]; listed.GetToken() != token {
			a.t.Errorf("%v was sold under %s, and the ledger has %v", b, token, listed)
		}
	}
	for task, list := range lists {
		if len(list) != counts[task] {
			a.t.Errorf("%s lists %d effects, and %d were sold", task, len(list), counts[task])
		}
	}
	return counts
}

func TestSubAgentsReadTheirWideTripBesideAnotherTenantThroughARackLoss(t *testing.T) {
	c := start(t, 3)
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*wideTrips)*2*time.Minute)
	defer cancel()
	corporate, ordinary := c.agency(ctx, "corporate"), c.agency(ctx, "ordinary")
	var bystanders sync.WaitGroup
	var over atomic.Bool
	for agent := range ordinary.workers {
		bystanders.Go(func() {
			for n := 0; !over.Load() && !t.Failed(); n++ {
				ordinary.bookAndRead(ctx, agent, booking{task: fmt.Sprint("trip-", agent, "-", n/3), step: fmt.Sprint(n % 3)})
				time.Sleep(10 * time.Millisecond)
			}
			if t.Failed() {
				cancel()
			}
		})
	}
	for n := 0; n < *wideTrips && !t.Failed(); n++ {
		task, rack := fmt.Sprint("wide-", n), c.Nodes[n%len(c.Nodes)]
		must(corporate.workers[0].SetTask(ctx, task, client.TaskSettings{Budgets: map[string]int64{"trip": seatsInBudget * price}}))
		var agents sync.WaitGroup
		var steps atomic.Int32
		for agent := range subAgents {
			agents.Go(func() {
				for _, leg := range []string{"out", "back"} {
					corporate.bookAndRead(ctx, agent, booking{task: task, step: fmt.Sprint(leg, "-", agent), budget: "trip"})
					if steps.Add(1) == subAgents*3/4 {
						c.wantAllRunning()
						must(0, rack.Kill())
					}
				}
			})
		}
		agents.Wait()
		if err := errors.Join(rack.Start(), c.WaitServing(ctx)); err != nil {
			t.Error(err)
		}
	}
	over.Store(true)
	bystanders.Wait()
	if c.wantAllRunning(); t.Failed() {
		return
	}
	seats := corporate.audit(ctx)
	for n := range *wideTrips {
		if got := seats[fmt.Sprint("wide-", n)]; got > seatsInBudget || got < subAgents {
			t.Errorf("wide trip %d has %d seats, on a budget for %d", n, got, seatsInBudget)
		}
	}
	if trips := len(ordinary.audit(ctx)); trips < len(ordinary.workers) {
		t.Errorf("the other tenant made %d trips", trips)
	}
}
