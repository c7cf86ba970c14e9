package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand"
	"sync/atomic"
	"time"

	"intentledger/client"
)

var (
	ids      atomic.Int64
	errAgent = errors.New("the agent failed")
)

// failure names an error as the other SDKs do.
func failure(err error) M {
	told := M{"msg": fmt.Sprintf("%.260s", err)}
	if undone, ok := errors.AsType[*client.Undone](err); ok {
		over := []string{}
		for _, c := range undone.Effects {
			over = append(over, c.Token)
		}
		told["over"] = over
	}
	for _, known := range []struct {
		name string
		err  error
	}{
		{"undone", client.ErrUndone}, {"taskclosed", client.ErrTaskClosed}, {"fenced", client.ErrFenced}, {"busy", client.ErrBusy},
		{"parked", client.ErrParked}, {"unresolved", client.ErrUnresolved}, {"notperformed", client.ErrNotPerformed},
		{"differs", client.ErrDiffers}, {"conflict", client.ErrConflict}, {"drift", client.ErrDrift}, {"overbudget", client.ErrOverBudget},
		{"kept", client.ErrKept}, {"stale", client.ErrStale}, {"unmet", client.ErrUnmet}, {"unfounded", client.ErrUnfounded},
		{"unavailable", client.ErrUnavailable}, {"overloaded", client.ErrOverloaded},
		{"deadline", context.DeadlineExceeded}, {"agenterror", errAgent},
	} {
		if errors.Is(err, known.err) {
			told["err"] = known.name
			return told
		}
	}
	told["err"], told["tb"] = "raw", fmt.Sprintf("%#v", err)
	return told
}

func brief(c *client.Claim) any {
	var receipt any
	_ = json.Unmarshal(c.Receipt, &receipt) // It may have none.
	return M{"token": c.Token, "state": stateOf(c), "seq": c.CommitSeq, "receipt": receipt}
}

// try is one delivery of a step. Its exported fields are the hub's job.
type try struct {
	Task, Step, Gate, Form string
	Try, Seed, Limit       int64
	Rank                   uint64
	Takeover               bool
	Provs                  []string
	Calls                  []call

	id    string
	epoch any
	dice  *rand.Rand
}

func newTry(job []byte) *try {
	t := &try{id: fmt.Sprintf("%s.a%d", name, ids.Add(1))}
	must(0, json.Unmarshal(job, t))
	t.dice = rand.New(rand.NewSource(t.Seed))
	return t
}

func (t *try) record(kind string, event M) {
	event["task"], event["step"], event["aid"] = t.Task, t.Step, t.id
	record(kind, event)
}

// op records a call of the SDK, and what it returns.
func op[T any](t *try, what string, args M, request func() (T, error), show func(T) any) (T, error) {
	id := fmt.Sprintf("%s.%d", name, ids.Add(1))
	args["id"], args["op"] = id, what
	t.record("inv", args)
	value, err := request()
	var told M
	if err != nil {
		told = failure(err)
	} else {
		told = M{"v": show(value)}
	}
	told["id"] = id
	record("ret", told)
	return value, err
}

func (t *try) read(ctx context.Context) error {
	_, err := op(t, "read", M{}, func() ([][]string, error) {
		effects, err := ledger.Effects(ctx, t.Task, 0)
		rows := [][]string{}
		for _, e := range effects {
			rows = append(rows, []string{e.Claim.Token, stateOf(e.Claim)})
		}
		return rows, err
	}, asItIs)
	return err
}

func asItIs[T any](v T) any { return v }

func (t *try) tool(p string) func(context.Context, *client.Grant) ([]byte, error) {
	return func(_ context.Context, g *client.Grant) ([]byte, error) {
		token, err := g.ReadToken()
		if err != nil {
			return nil, err
		}
		t.record("grant", M{"token": token, "fence": g.Fence, "p": p, "req": json.RawMessage(g.Request), "epoch": t.epoch})
		inAStep.at("before-call")
		receipt, err := send(p, token, g.Request, g.Amount, client.Declined(errors.New("no")), false)
		if err == nil {
			inAStep.at("after-call")
			record("called", M{"token": token})
		}
		return receipt, err
	}
}

func (t *try) attempt(ctx context.Context, a *client.Attempt) ([]byte, error) {
	t.epoch = a.Epoch()
	t.record("begun", M{"epoch": t.epoch})
	decide := func() (json.RawMessage, error) { return a.Decide(ctx, "city", must(json.Marshal(t.id))) }
	if _, err := op(t, "decide", M{}, decide, asItIs); err != nil {
		return nil, err
	}
	bodies := map[string]func(context.Context, *client.Attempt) (any, error){"": t.contest, "run": t.inTurn, "batch": t.batch}
	have, err := bodies[t.Form](ctx, a)
	if err == nil && t.dice.Float64() < .3 {
		err = t.read(ctx)
	}
	if err == nil && t.dice.Float64() < .15 {
		err = errAgent
	}
	if err != nil {
		return nil, err
	}
	time.Sleep(time.Duration(t.dice.Intn(300)) * time.Millisecond)
	inAStep.at("before-finish")
	t.record("finishing", M{})
	return json.Marshal(M{"by": t.id, "have": have})
}

func (t *try) work(ctx context.Context) ([]byte, error) {
	if t.Form == "" {
		settings := client.TaskSettings{Budgets: map[string]int64{"card": t.Limit}, Gate: client.GateTask}
		if t.Gate == "step" {
			settings.Gate = client.GateStep
		}
		if _, err := op(t, "settask", M{}, func() (uint64, error) { return ledger.SetTask(ctx, t.Task, settings) }, asItIs); err != nil {
			return nil, err
		}
	}
	t.record("start", M{"takeover": t.Takeover, "rank": t.Rank})
	step := client.Step{Task: t.Task, Name: t.Step, Takeover: t.Takeover, Rank: t.Rank, Patience: 25 * time.Second, AllowUndone: t.Form == ""}
	if t.Form == "one" {
		return ledger.Perform(ctx, step, t.effect(t.Calls[0]))
	}
	return ledger.Run(ctx, step, t.attempt)
}

func (t *try) run() {
	ctx, stop := context.WithTimeout(context.Background(), time.Minute)
	defer stop()
	result, err := t.work(ctx)
	told := M{"v": json.RawMessage(result)}
	if err != nil {
		told = failure(err)
	}
	told["try"], told["sale"] = t.Try, t.Form != ""
	t.record("end", told)
	if err == nil {
		_ = t.read(ctx) // The record has it.
	}
}
