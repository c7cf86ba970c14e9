package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	agentsPerTask  = 3
	workersPerKind = 4
	// grace is how long the cluster has, once the load has stopped, to let every task end.
	grace = 2 * time.Minute
)

// A run is one use of a cluster. Its tasks and providers have names that no other run has.
type run struct {
	name      string
	client    *client
	providers *providers
	vendor    *vendor
}

// generate keeps `width` tasks and a quarter as many tours under way for `length`, ends them all, and returns what happened.
func generate(ctx context.Context, c *client, seed uint64, width int, length time.Duration) ([]event, error) {
	c.start = time.Now()
	ctx, stop := context.WithTimeout(ctx, length+grace)
	defer stop()
	r := &run{name: "promises-" + rand.Text()[:8], client: c, providers: &providers{client: c, tasks: map[string]map[string]*booking{}}}
	rng := newDice(seed, 0)
	r.vendor = &vendor{name: r.name + ".vendor", client: c, deals: map[string]*deal{}}
	for _, kind := range append([]string{"vendor"}, providerKinds...) {
		req := request{Name: r.name + "." + kind, ChoreTimeoutMs: 500, Capacity: 1000, NeedsToken: needsToken(kind)}
		if kind == lookup {
			req.LateCallBoundMs = int(lateCallBound.Milliseconds())
		}
		if e := c.ask(ctx, "", "SetProvider", req); e.Outcome != ok {
			return nil, fmt.Errorf("SetProvider at %s: %s: %s", e.Node, e.Outcome, e.Message)
		}
	}
	var workers sync.WaitGroup
	for i := range workersPerKind * len(providerKinds) {
		rng := rng.fork()
		workers.Go(func() { r.providers.work(ctx, rng, r.name+"."+providerKinds[i%len(providerKinds)]) })
	}

	for range workersPerKind {
		rng := rng.fork()
		workers.Go(func() { r.vendor.work(ctx, rng) })
	}

	var touring sync.WaitGroup
	tours := make([][][]string, (width+3)/4) // By lane and tour, the steps.
	tourName := func(lane, n int) string { return fmt.Sprintf("%s%s%d.%d", r.name, tourMark, lane, n) }
	for lane := range tours {
		rng := rng.fork()
		touring.Go(func() {
			for c.loading(length) {
				tours[lane] = append(tours[lane], r.tour(ctx, rng, tourName(lane, len(tours[lane])), length))
			}
		})
	}
	lanes := make([][]*agent, width)
	inLanes(width, func(lane int) {
		rng := newDice(seed, uint64(lane)+1)
		for c.loading(length) {
			task := fmt.Sprintf("%s.%d.%d", r.name, lane, len(lanes[lane]))
			lanes[lane] = append(lanes[lane], r.contend(ctx, rng, task, length))
		}
	})
	inLanes(4*width, func(i int) {
		for n, a := range lanes[i/4] {
			if n%4 == i%4 {
				a.end(ctx)
			}
		}
	})
	touring.Wait()
	r.vendor.webhooks.Wait()
	inLanes(len(tours), func(lane int) {
		for n, steps := range tours[lane] {
			r.endTour(ctx, tourName(lane, n), steps)
		}
	})
	stop()
	workers.Wait()
	c.late.Wait()
	return c.history, nil
}

func inLanes(n int, do func(int)) {
	var lanes sync.WaitGroup
	for i := range n {
		lanes.Go(func() { do(i) })
	}
	lanes.Wait()
}

// contend sets agents on a task, and returns one of them to end it.
func (r *run) contend(ctx context.Context, rng dice, task string, until time.Duration) *agent {
	steps, attempts, closes := stepNames[:shortTask], shortTask, rng.chance(0.2)
	if rng.chance(0.2) {
		steps, attempts = stepNames[:], 2*len(stepNames)
	}
	var agents [agentsPerTask]*agent
	for i := range agents {
		agents[i] = &agent{run: r, rng: rng.fork(), task: task, steps: steps}
	}
	agents[0].configure(ctx)
	inLanes(len(agents), func(i int) {
		for n := 0; n < attempts && r.client.loading(until); n++ {
			if agents[i].try(ctx); closes && n >= attempts-2 && agents[i].rng.chance(0.5) {
				agents[i].close(ctx)
			}
		}
	})
	return agents[0]
}

// end finishes every step, and reads the task once more. It runs after all the faults that the
// task's writes had to survive, so these reads are the test of durability.
func (a *agent) end(ctx context.Context) {
	for range a.steps {
		a.repeat(ctx)
	}
	for !a.tryToEnd(ctx) {
		if !sleep(ctx, 300*time.Millisecond) {
			now := a.client.now()
			a.client.record(event{Task: a.task, Method: taskNeverEnded, Sent: now, Answered: now})
			return
		}
	}
}

// reopenIfUnfinished begins an attempt, even at a step that was undone before it had finished. Such a
// step may still have claims to resolve. Every step here finishes with a result.
func reopenIfUnfinished(ctx context.Context, ask func(context.Context, string, request) event, begin request) event {
	begun := ask(ctx, "Begin", begin)
	if begun.Outcome != "UNDONE" || len(begun.Reply.Result) > 0 {
		return begun
	}
	begin.AttemptID, begin.Reopen = begin.AttemptID+"r", begun.Reply.Finish
	return ask(ctx, "Begin", begin)
}

func (a *agent) tryToEnd(ctx context.Context) bool {
	task := a.task
	ask := func(ctx context.Context, method string, req request) event {
		return a.client.ask(ctx, task, method, req)
	}
	done := true
	for _, step := range a.steps {
		begun := reopenIfUnfinished(ctx, ask, request{Task: task, Step: step, AttemptID: rand.Text(), LeaseMs: longLease, Takeover: true})
		if len(begun.Reply.Result) > 0 || begun.Outcome == "CLOSED" {
			continue
		}
		if begun.Outcome != ok {
			return false
		}
		for _, c := range begun.Reply.Inherited {
			ask(ctx, "Resolve", request{Attempt: begun.Reply.Attempt, Token: c.Token, Resolution: adopt, WaitMs: 1000})
		}
		done = ask(ctx, "Finish", request{Attempt: begun.Reply.Attempt, Result: []byte("at last")}).Outcome == ok && done
	}
	state, list := ask(ctx, "GetTask", request{Task: task}), ask(ctx, "ListEffects", request{Task: task})
	listed := inForce(state.Reply, list.Reply)
	busy := slices.ContainsFunc(state.Reply.Open, claim.underWay)
	unheardOf := slices.ContainsFunc(a.providers.standing(task), func(token string) bool { return !listed[token] })
	return done && state.Outcome == ok && list.Outcome == ok && !busy && !unheardOf
}

// inForce returns the tokens of the effects that stand, by the ledger's account.
func inForce(state, list reply) map[string]bool {
	tokens := map[string]bool{}
	for _, e := range list.Effects {
		tokens[e.Claim.Token] = e.Claim.State == committed
	}
	for _, c := range state.Open {
		tokens[c.Token] = c.State != compensated && c.State != void
	}
	return tokens
}
