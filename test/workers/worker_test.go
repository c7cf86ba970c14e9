package workers

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"intentledger/client"
)

const (
	jobEnv = "WORKERS_TEST_JOB"
	lease  = 2 * time.Second

	// Where a worker stops itself with SIGSTOP, for the test to kill it or let it go on.
	afterGrant = "after the grant, before the SDK checks its lease"
	beforeCall = "after the SDK has checked its lease, before the call"
	afterCall  = "after the call, before the commit"
)

// job is what a worker process is to do: book the task's hotel, or else serve chores.
type job struct {
	Addrs     []string
	Providers string // The base URL of wayfarer providers.
	Task      string
	Provider  string
	StopAt    string
}

// TestMain makes the test binary a worker when it is given a job.
func TestMain(m *testing.M) {
	text := os.Getenv(jobEnv)
	if text == "" {
		m.Run()
		return
	}
	go func() { // The test has gone when standard input closes.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	var j job
	err := json.Unmarshal([]byte(text), &j)
	if err == nil {
		err = j.run(context.Background())
	}
	if errors.Is(err, client.ErrFenced) {
		fmt.Println("fenced")
	} else if err != nil {
		fmt.Println("failed:", err)
	}
}

func (j job) stopAt(point string) {
	if j.StopAt == point {
		fmt.Println("stopping")
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		time.Sleep(100 * time.Millisecond) // The signal may reach this thread a little late.
	}
}

func (j job) run(ctx context.Context) error {
	ledger, err := client.New(client.Options{Addrs: j.Addrs, Trace: func(_ context.Context, e client.TraceEvent) {
		if e.Result.GetClaim().GetGranted() {
			j.stopAt(afterGrant)
		}
	}})
	if err != nil {
		return err
	}
	defer ledger.Close()
	if j.Task == "" {
		return j.serve(ctx, ledger)
	}
	step := client.Step{Task: j.Task, Name: "hotel", Lease: lease}
	result, err := ledger.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		request, _ := json.Marshal(j.Task)
		stay, err := a.Perform(ctx, client.Effect{
			Intent:   &client.Intent{Kind: "lodging", Span: &client.Span{From: 3, To: 6}},
			Provider: j.Provider, Request: request, IfDiffers: client.Keep,
			Call: func(ctx context.Context, g *client.Grant) ([]byte, error) {
				token, err := g.ReadToken()
				if err != nil {
					return nil, err
				}
				j.stopAt(beforeCall)
				// The worst case: the request leaves before the worker hears that it is fenced.
				id, err := j.call(context.WithoutCancel(ctx), token, request)
				j.stopAt(afterCall)
				return id, err
			},
		})
		return []byte(stay.GetProvider()), err
	})
	if err == nil {
		fmt.Println("booked at", string(result))
	}
	return err
}

func (j job) serve(ctx context.Context, ledger *client.Client) error {
	p := client.Provider{Name: j.Provider, Check: j.check, Cancel: j.cancel}
	if p.Name == "lookup" {
		p.LateCallBound = 100 * time.Millisecond // A zombie will break it.
	}
	if err := ledger.SetProvider(ctx, p); err != nil {
		return err
	}
	fmt.Println("serving")
	return ledger.Serve(ctx, p)
}

func (j job) call(ctx context.Context, token string, request json.RawMessage) ([]byte, error) {
	var out struct{ ID string }
	err := j.post(ctx, "call", map[string]any{"token": token, "request": request}, &out)
	return []byte(out.ID), err
}

func (j job) check(ctx context.Context, c *client.Claim) (client.Finding, error) {
	if j.Provider == "idempotent" {
		id, err := j.call(ctx, c.Token, c.Request)
		return client.Finding{Outcome: client.Exists, Receipt: id}, err
	}
	var out struct {
		Results []struct {
			Outcome string
			IDs     []string
		}
	}
	if err := j.post(ctx, "check", map[string]any{"tokens": []string{c.Token}}, &out); err != nil {
		return client.Finding{}, err
	}
	switch found := out.Results[0]; found.Outcome {
	case "exists":
		return client.Finding{Outcome: client.Exists, Receipt: []byte(found.IDs[0])}, nil
	case "barred":
		return client.Finding{Outcome: client.Barred}, nil
	}
	return client.Finding{Outcome: client.Absent}, nil
}

func (j job) cancel(ctx context.Context, c *client.Claim) (client.Finding, error) {
	return client.Finding{Outcome: client.Cancelled}, j.post(ctx, "cancel", map[string]any{"id": string(c.Receipt)}, new(any))
}

func (j job) post(ctx context.Context, verb string, in, out any) error {
	body, _ := json.Marshal(in)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, j.Providers+"/providers/"+j.Provider+"/"+verb, bytes.NewReader(body))
	if err != nil {
		return err
	}
	res, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	switch res.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(res.Body).Decode(out)
	case http.StatusConflict:
		return client.Declined(errors.New("the token is barred"))
	}
	return errors.New(res.Status)
}
