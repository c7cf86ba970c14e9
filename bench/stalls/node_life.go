package main

// The cases about a node's start, its stop and its memory.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func stopOverloaded(ctx context.Context, r *rig, n int) (work, error) {
	const loadedFor, stopLimit = 5 * time.Second, 3 * time.Second
	if err := r.bookMany(ctx, trip, fullPage); err != nil {
		return nil, err
	}
	victim, err := r.tripLeader(ctx)
	bookOrList := func(ctx context.Context, i int) error {
		if i%10 == 0 {
			return r.listTrip(ctx, i/10)
		}
		return r.bookTask(ctx, i)
	}
	return func(ctx context.Context) (string, error) {
		load, endLoad := context.WithCancel(ctx)
		var loading errgroup.Group
		var done int64
		loading.Go(func() (err error) {
			done, err = repeat(load, n, r.timeout, countFenced(new(atomic.Int64), bookOrList))
			return err
		})
		_ = sleep(ctx, loadedFor) // The load reports a context that has ended.
		r.peakMiB()
		began := time.Now()
		exit := victim.Terminate()
		took := time.Since(began)
		endLoad()
		err := expect(loading.Wait(), context.Canceled)
		figure := fmt.Sprintf("stopped in %s after %d calls", ms(took), done)
		return figure, errors.Join(err, exit, within("the stop", took, stopLimit), victim.Start())
	}, err
}

func underUlimit(ctx context.Context, r *rig, n int) (work, error) {
	for _, node := range r.cluster.Nodes {
		node.Argv = slices.Concat([]string{"sh", "-c", `ulimit -v 4000000 && exec "$@"`, "sh"}, node.Argv)
	}
	return timed(func(ctx context.Context) error { return each(ctx, n, paced, r.bookTask) }), r.restartAll(ctx)
}

// fillMemory ends when every claim has been taken, when none has been for a while, or when most of its time is up.
// A node that is nearly full goes in and out of its shortage for minutes, so a longer -timeout gives a higher figure.
func fillMemory(_ context.Context, r *rig, n int) (work, error) {
	const shedFor = 20 * time.Second
	errShed := errors.New("new work is shed")
	return func(ctx context.Context) (string, error) {
		filling, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		defer time.AfterFunc(r.timeout*3/4, func() { stop(errShed) }).Stop()
		idle := time.AfterFunc(shedFor, func() { stop(errShed) })
		defer idle.Stop()
		var taken atomic.Int64
		err := each(filling, n, paced, func(ctx context.Context, i int) error {
			h, err := hold(ctx, r.client(i), name("task", i), "book", &v1.ClaimRequest{Intent: slot("book")})
			if err != nil {
				return err
			}
			if err := giveBack(ctx, h); err != nil {
				return err
			}
			taken.Add(1)
			idle.Reset(shedFor)
			return nil
		})
		if errors.Is(context.Cause(filling), errShed) && taken.Load() > 0 {
			err = nil
		}
		if r.peakMiB() > smallNodeMiB {
			err = errors.Join(err, fmt.Errorf("a node took over %d MiB", smallNodeMiB))
		}
		return fmt.Sprintf("took %d claims", taken.Load()), errors.Join(err, r.checkAnswers(ctx))
	}, nil
}

// giveBack takes FENCED for done, since that is the answer to a second copy of a Release.
func giveBack(ctx context.Context, h held) error {
	if err := h.release(ctx); !errors.Is(err, client.ErrFenced) {
		return err
	}
	return nil
}

// outage gives each step back, as its worker would after a failed call or a refusal.
func outage(_ context.Context, r *rig, n int) (work, error) {
	var inDoubt atomic.Int64
	try := func(ctx context.Context, i int) error {
		h, err := hold(ctx, r.client(i), name("task", i), "book", &v1.ClaimRequest{Intent: slot("book")})
		if err == nil {
			inDoubt.Add(1)
			err = h.fail(ctx, h.token, false)
		}
		if err != nil && !errors.Is(err, client.ErrProviderDown) {
			return err
		}
		return giveBack(ctx, h)
	}
	return func(ctx context.Context) (string, error) {
		began := time.Now()
		err := each(ctx, n, paced, try)
		if r.peakMiB() > smallNodeMiB {
			err = errors.Join(err, fmt.Errorf("a node took over %d MiB", smallNodeMiB))
		}
		return fmt.Sprintf("%d in doubt, in %s", inDoubt.Load(), seconds(time.Since(began))), errors.Join(err, r.checkAnswers(ctx))
	}, nil
}

// restart measures the longest that the node keeps a client waiting. A refused connection or an error
// costs a client nothing, since it tries another node.
func restart(ctx context.Context, r *rig, n int) (work, error) {
	const enoughAnswers, waitLimit = 200, time.Second
	err := each(ctx, n, paced, func(ctx context.Context, i int) error {
		_, err := begin(ctx, r.client(i), name("task", i), "book")
		return err
	})
	victim := r.cluster.Nodes[1]
	return func(ctx context.Context) (string, error) {
		if err := errors.Join(r.kill(victim), victim.Start()); err != nil {
			return "", err
		}
		defer http.DefaultClient.CloseIdleConnections()
		began := time.Now()
		var worst, firstAnswer time.Duration
		for answers := 0; answers < enoughAnswers; {
			sent := time.Now()
			err := plainRead(ctx, http.DefaultClient, "http://"+victim.Addr, name("task", answers))
			if !errors.Is(err, syscall.ECONNREFUSED) {
				worst = max(worst, time.Since(sent))
			}
			if answers == 0 {
				firstAnswer = time.Since(began)
			}
			if err == nil {
				answers++
			}
			if err := sleep(ctx, 20*time.Millisecond); err != nil {
				return "", err
			}
		}
		return fmt.Sprintf("answers after %s, worst wait %s", seconds(firstAnswer), ms(worst)), within("the wait", worst, waitLimit)
	}, err
}
