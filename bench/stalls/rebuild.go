package main

// The cases in which full nodes lose their disks.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/tools/localcluster"
)

// rebuild keeps more work going than fits, and renews it as fast as the nodes answer. Each node in turn
// then loses its disk, and must be whole again under that load. At the end every attempt must finish.
func rebuild(mib float64) func(context.Context, *rig, int) (work, error) {
	const fillFor, wholeWithin = 10 * time.Second, 40 * time.Second
	return func(_ context.Context, r *rig, n int) (work, error) {
		return func(ctx context.Context) (string, error) {
			s := &saturation{rig: r, live: make([]atomic.Pointer[v1.Attempt], n), payload: randomBytes(4000)}
			group, ctx := errgroup.WithContext(ctx)
			lasting, stop := context.WithCancel(ctx)
			defer stop()
			group.Go(func() error {
				return each(ctx, n, n, func(ctx context.Context, i int) error { return s.takeSteps(ctx, lasting, i) })
			})
			group.Go(func() error { return each(lasting, renewers, renewers, s.renew) })
			var slowest time.Duration
			group.Go(func() error {
				defer stop()
				err := sleep(ctx, fillFor)
				for _, node := range r.cluster.Nodes {
					if began := time.Now(); err == nil {
						err = r.emptyAndAwait(ctx, node)
						slowest = max(slowest, time.Since(began))
					}
				}
				return err
			})
			err := group.Wait()
			figure := fmt.Sprintf("%d steps, whole again within %s", s.steps.Load(), seconds(slowest))
			return figure, errors.Join(err, within("a rebuild", slowest, wholeWithin), r.withinMemory(mib))
		}, nil
	}
}

// renewers stand for workers that send a renewal again before the last is answered.
const renewers = 20_000

type saturation struct {
	*rig
	live    []atomic.Pointer[v1.Attempt] // Each caller's latest.
	payload []byte
	steps   atomic.Int64
}

// takeSteps begins no further step once lasting has ended.
func (s *saturation) takeSteps(ctx, lasting context.Context, caller int) error {
	const callTakes = 3 * time.Second
	for step := 0; lasting.Err() == nil; step++ {
		a, err := begin(lasting, s.client(caller), name(name("task", caller), step), "book")
		if err != nil {
			return unlessEnded(lasting, err)
		}
		s.live[caller].Store(a.ref)
		token, err := a.claim(ctx, &v1.ClaimRequest{Intent: slot("book"), Request: s.payload})
		if err != nil {
			return err
		}
		if err := errors.Join(sleep(ctx, callTakes), a.commit(ctx, token), a.finish(ctx)); err != nil {
			return err
		}
		s.steps.Add(1)
	}
	return nil
}

// renew goes on until ctx ends.
func (s *saturation) renew(ctx context.Context, renewer int) error {
	const attempts, every = 20, 500 * time.Millisecond
	for sleep(ctx, rand.N(2*every)) == nil {
		request := &v1.RenewRequest{}
		for range attempts {
			if ref := s.live[rand.N(len(s.live))].Load(); ref != nil {
				request.Attempts = append(request.Attempts, ref)
			}
		}
		if len(request.Attempts) == 0 {
			continue
		}
		if _, err := s.client(renewer).Do(ctx, &v1.Op{Request: &v1.Op_Renew{Renew: request}}); err != nil {
			return unlessEnded(ctx, err)
		}
	}
	return nil
}

func unlessEnded(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// emptyAndAwait gives a node an empty disk, and returns once it is whole again.
func (r *rig) emptyAndAwait(ctx context.Context, n *localcluster.Node) error {
	if err := errors.Join(r.kill(n), os.RemoveAll(n.Data), n.Start()); err != nil {
		return err
	}
	return until(ctx, func() (bool, error) {
		status, err := r.admin.Admin.Status(ctx, &v1.StatusRequest{})
		return err == nil && nodes.Whole(status) == nil, r.checkRunning()
	})
}
