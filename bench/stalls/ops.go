package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

const (
	// longMs outlasts any case, as a lease that nobody renews or as a wait.
	longMs = uint32(time.Hour / time.Millisecond)
	// paced is a number of callers that keeps a cluster busy without overloading it.
	paced = 2000
	// gently is a number of callers that even one task takes in its stride.
	gently = 200
)

func name(prefix string, i int) string { return prefix + "-" + strconv.Itoa(i) }

// each calls do for 0 to n-1, from so many callers, and stops at the first error.
func each(ctx context.Context, n, callers int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(n, callers) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := do(ctx, i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// repeat keeps so many callers calling do for a time, and counts the calls that ended within it.
func repeat(ctx context.Context, callers int, d time.Duration, do func(ctx context.Context, i int) error) (int64, error) {
	surge, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	var done atomic.Int64
	err := each(surge, 1<<62, callers, func(ctx context.Context, i int) error {
		if err := do(ctx, i); err != nil {
			return err
		}
		done.Add(1)
		return nil
	})
	switch {
	case surge.Err() == nil || !errors.Is(err, context.DeadlineExceeded):
		return done.Load(), err
	case done.Load() == 0:
		return 0, errors.New("the load got nothing done")
	}
	return done.Load(), nil
}

// book runs a step of one effect through the SDK, as an agent would.
func book(ctx context.Context, ledger *client.Client, step client.Step) error {
	return bookWith(ctx, ledger, step, func(context.Context, *client.Grant) ([]byte, error) { return []byte("booked"), nil })
}

func bookWith(ctx context.Context, ledger *client.Client, step client.Step, call func(context.Context, *client.Grant) ([]byte, error)) error {
	_, err := ledger.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		stay, err := a.Perform(ctx, client.Effect{
			Intent: slot(step.Name), Provider: provider, Request: []byte("room"), IfDiffers: client.Keep, Call: call,
			Finish: func(receipt []byte) []byte { return receipt },
		})
		return stay.GetReceipt(), err
	})
	return err
}

// bookTask books the i-th of many unrelated tasks.
func (r *rig) bookTask(ctx context.Context, i int) error {
	return book(ctx, r.client(i), client.Step{Task: name("task", i), Name: "book"})
}

func slot(subject string) *v1.Intent { return &v1.Intent{Kind: "lodging", Subject: subject} }

// An attempt is driven by bare operations, so that a case can leave it in any state.
type attempt struct {
	ledger *client.Client
	ref    *v1.Attempt
}

func begin(ctx context.Context, ledger *client.Client, task, step string) (attempt, error) {
	return beginWith(ctx, ledger, &v1.BeginRequest{Task: task, Step: step, LeaseMs: longMs})
}

func beginWith(ctx context.Context, ledger *client.Client, req *v1.BeginRequest) (attempt, error) {
	req.AttemptId = rand.Text()
	res, err := ledger.Do(ctx, &v1.Op{Request: &v1.Op_Begin{Begin: req}})
	return attempt{ledger, res.GetBegin().GetAttempt()}, err
}

// claim fails unless the claim is granted. It returns the token.
func (a attempt) claim(ctx context.Context, req *v1.ClaimRequest) (string, error) {
	req.Attempt, req.ClaimId, req.Provider = a.ref, rand.Text(), provider
	res, err := a.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Claim{Claim: req}})
	if err == nil && !res.GetClaim().GetGranted() {
		err = fmt.Errorf("the claim of %v was not granted", req.Intent)
	}
	return res.GetClaim().GetClaim().GetToken(), err
}

// perform claims and commits.
func (a attempt) perform(ctx context.Context, subject string, receipt []byte) error {
	token, err := a.claim(ctx, &v1.ClaimRequest{Intent: slot(subject)})
	if err != nil {
		return err
	}
	_, err = a.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Commit{Commit: &v1.CommitRequest{Attempt: a.ref, Token: token, Receipt: receipt}}})
	return err
}

func (a attempt) fail(ctx context.Context, token string, declined bool) error {
	_, err := a.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Fail{Fail: &v1.FailRequest{Attempt: a.ref, Token: token, Declined: declined}}})
	return err
}

func (a attempt) finish(ctx context.Context) error {
	_, err := a.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Finish{Finish: &v1.FinishRequest{Attempt: a.ref}}})
	return err
}

// release puts the attempt's open claims in doubt.
func (a attempt) release(ctx context.Context) error {
	_, err := a.ledger.Do(ctx, &v1.Op{Request: &v1.Op_Release{Release: &v1.ReleaseRequest{Attempt: a.ref}}})
	return err
}

// A held claim has been granted, and its call has not ended.
type held struct {
	attempt
	token string
}

func hold(ctx context.Context, ledger *client.Client, task, step string, req *v1.ClaimRequest) (h held, err error) {
	if h.attempt, err = begin(ctx, ledger, task, step); err != nil {
		return h, err
	}
	h.token, err = h.claim(ctx, req)
	return h, err
}

// holdMany gives one task n steps that each hold a claim.
func (r *rig) holdMany(ctx context.Context, task string, n int) ([]held, error) {
	all := make([]held, n)
	return all, each(ctx, n, gently, func(ctx context.Context, i int) (err error) {
		step := name("agent", i)
		all[i], err = hold(ctx, r.client(i), task, step, &v1.ClaimRequest{Intent: slot(step)})
		return err
	})
}

// doubt leaves a task with one claim in doubt.
func doubt(ctx context.Context, ledger *client.Client, task string) error {
	h, err := hold(ctx, ledger, task, "book", &v1.ClaimRequest{Intent: slot("book")})
	if err != nil {
		return err
	}
	return h.release(ctx)
}

// bookMany gives one task n finished steps of one effect each.
func (r *rig) bookMany(ctx context.Context, task string, n int) error {
	return each(ctx, n, gently, func(ctx context.Context, i int) error {
		return book(ctx, r.client(i), client.Step{Task: task, Name: name("agent", i)})
	})
}

func readTask(ctx context.Context, ledger *client.Client, task string) (*v1.GetTaskResponse, error) {
	res, err := ledger.Do(ctx, &v1.Op{Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: task}}})
	return res.GetGetTask(), err
}

// awaitNoneOpen returns once a task has no claim left to resolve.
func awaitNoneOpen(ctx context.Context, ledger *client.Client, task string) error {
	return until(ctx, func() (bool, error) {
		state, err := readTask(ctx, ledger, task)
		return len(state.GetOpen()) == 0, err
	})
}

// serve runs a chore worker on a client of its own, until ctx ends.
func serve(ctx context.Context, o client.Options, p client.Provider) error {
	ledger, err := client.New(o)
	if err != nil {
		return err
	}
	p.Name = provider
	go func() {
		defer ledger.Close()
		_ = ledger.Serve(ctx, p) // If it cannot serve, the case does not finish.
	}()
	return nil
}

// answer is a provider that always says the same, at once.
func answer(outcome v1.Outcome) func(context.Context, *client.Claim) (client.Finding, error) {
	return func(context.Context, *client.Claim) (client.Finding, error) {
		return client.Finding{Outcome: outcome}, nil
	}
}

// expect turns one refusal into success, and success into an error.
func expect(err, want error) error {
	switch {
	case errors.Is(err, want):
		return nil
	case err == nil:
		return fmt.Errorf("a request succeeded that should have met: %w", want)
	}
	return err
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}
