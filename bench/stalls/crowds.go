package main

// The cases with very many callers, tasks, providers or connections.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/client"
)

func checks(ctx context.Context, r *rig, n int) (work, error) {
	const workers = 32
	err := each(ctx, n, paced, func(ctx context.Context, i int) error { return doubt(ctx, r.client(i), name("task", i)) })
	return timed(func(ctx context.Context) error {
		var checked atomic.Int64
		check := func(context.Context, *client.Claim) (client.Finding, error) {
			checked.Add(1)
			return client.Finding{Outcome: client.Barred}, nil
		}
		for range workers {
			if err := serve(ctx, r.clientOptions(), client.Provider{Check: check}); err != nil {
				return err
			}
		}
		if err := until(ctx, func() (bool, error) { return checked.Load() >= int64(n), nil }); err != nil {
			return err
		}
		return until(ctx, func() (bool, error) {
			waiting, err := r.admin.Review.ListWaiting(ctx, &v1.ListWaitingRequest{})
			return err == nil && len(waiting.Claims) == 0, nil
		})
	}), err
}

func tenant(_ context.Context, r *rig, n int) (work, error) {
	const lasting = 10 * time.Second
	return func(ctx context.Context) (string, error) {
		var fenced atomic.Int64
		done, err := repeat(ctx, n, lasting, countFenced(&fenced, r.bookTask))
		return fmt.Sprintf("%.0f effects/s, %d fenced", float64(done-fenced.Load())/lasting.Seconds(), fenced.Load()), err
	}, nil
}

// countFenced lets a load go on when a healthy attempt is fenced.
func countFenced(fenced *atomic.Int64, do func(context.Context, int) error) func(context.Context, int) error {
	return func(ctx context.Context, i int) error {
		err := do(ctx, i)
		if errors.Is(err, client.ErrFenced) {
			fenced.Add(1)
			return nil
		}
		return err
	}
}

// setProviders returns how many the cluster took. A refusal is no error, since it may have a quota.
func (r *rig) setProviders(ctx context.Context, n int) (int64, error) {
	var set atomic.Int64
	err := each(ctx, n, gently, func(ctx context.Context, i int) error {
		err := r.client(i).SetProvider(ctx, client.Provider{Name: name("provider", i)})
		if err == nil {
			set.Add(1)
		}
		return ctx.Err()
	})
	if err == nil && set.Load() == 0 {
		err = errors.New("no provider was set")
	}
	return set.Load(), err
}

func providers(_ context.Context, r *rig, n int) (work, error) {
	return func(ctx context.Context) (string, error) {
		began := time.Now()
		set, err := r.setProviders(ctx, n)
		return fmt.Sprintf("set %d in %s", set, seconds(time.Since(began))), err
	}, nil
}

func providerQuota(_ context.Context, r *rig, n int) (work, error) {
	return func(ctx context.Context) (string, error) {
		set, err := r.setProviders(ctx, n)
		if err != nil {
			return "", err
		}
		o := r.clientOptions()
		o.Key = r.bystanderKey
		other, err := client.New(o)
		if err != nil {
			return "", err
		}
		defer other.Close()
		return fmt.Sprintf("the first set %d", set), other.SetProvider(ctx, client.Provider{Name: provider})
	}, nil
}

func flood(ctx context.Context, r *rig, n int) (work, error) {
	began := time.Now()
	err := each(ctx, n, paced, r.bookTask)
	whenPaced := time.Since(began)
	return func(ctx context.Context) (string, error) {
		var fenced atomic.Int64
		began := time.Now()
		err := each(ctx, n, n, countFenced(&fenced, func(ctx context.Context, i int) error { return r.bookTask(ctx, n+i) }))
		took := time.Since(began)
		figure := fmt.Sprintf("took %s against %s, %d fenced", seconds(took), seconds(whenPaced), fenced.Load())
		return figure, errors.Join(err, within("the time", took, whenPaced*3/2), noneFenced(fenced.Load()))
	}, err
}

func noneFenced(fenced int64) error {
	if fenced > 0 {
		return errors.New("healthy attempts were fenced")
	}
	return nil
}

func keepAlive(_ context.Context, r *rig, n int) (work, error) {
	const tries, answerWithin = 3, 2 * time.Second
	base := "http://" + r.cluster.Nodes[0].Addr
	return func(ctx context.Context) (string, error) {
		var unserved atomic.Int64
		stillOpen := ctx
		err := each(ctx, n, gently, func(ctx context.Context, i int) error {
			own := &http.Client{Transport: new(http.Transport), Timeout: answerWithin}
			context.AfterFunc(stillOpen, own.CloseIdleConnections)
			for range tries {
				if plainRead(ctx, own, base, name("task", i)) == nil {
					return nil
				}
			}
			unserved.Add(1)
			return ctx.Err()
		})
		if unserved.Load() > 0 {
			err = errors.Join(err, errors.New("some clients were never served"))
		}
		return fmt.Sprintf("%d not served", unserved.Load()), errors.Join(err, r.checkAnswers(ctx))
	}, nil
}

// plainRead is a GetTask in JSON, from a client that knows nothing of the cluster.
func plainRead(ctx context.Context, via *http.Client, base, task string) error {
	body := strings.NewReader(fmt.Sprintf(`{"task": %q}`, task))
	return postJSON(ctx, via, base+ledgerv1connect.LedgerGetTaskProcedure, body)
}

func postJSON(ctx context.Context, via *http.Client, url string, body *strings.Reader) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	_, err = fetch(via, req)
	return err
}

// checkAnswers asks the first node for its health, metrics and status.
func (r *rig) checkAnswers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	defer http.DefaultClient.CloseIdleConnections()
	base := "http://" + r.cluster.Nodes[0].Addr
	_, healthErr := get(ctx, base+"/healthz")
	_, metricsErr := get(ctx, base+"/metrics")
	statusErr := postJSON(ctx, http.DefaultClient, base+ledgerv1connect.AdminStatusProcedure, strings.NewReader("{}"))
	for _, err := range []error{healthErr, metricsErr, statusErr} {
		if err != nil {
			return fmt.Errorf("health, metrics or status did not answer: %w", err)
		}
	}
	return nil
}
