package main

// The cases in which a node or a worker is slow, frozen or dead.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/cable"
	"intentledger/internal/tools/localcluster"
)

const lease = 5 * time.Second

// whilePausing pauses whichever node pick names, again and again, until do returns.
func whilePausing(ctx context.Context, pause, gap time.Duration, pick func(context.Context) (*localcluster.Node, error), do func() error) error {
	pausing, stop := context.WithCancel(ctx)
	var pauser errgroup.Group
	pauser.Go(func() error {
		for sleep(pausing, gap) == nil {
			victim, err := pick(ctx)
			if err != nil {
				return err
			}
			if err := victim.Pause(); err != nil {
				return err
			}
			time.Sleep(pause)
			if err := victim.Resume(); err != nil {
				return err
			}
		}
		return nil
	})
	err := do()
	stop()
	return errors.Join(err, pauser.Wait())
}

func stutter(_ context.Context, r *rig, n int) (work, error) {
	const pause, every, giveUpAfter = 250 * time.Millisecond, 3 * time.Second, 8 * lease
	leader := func(ctx context.Context) (*localcluster.Node, error) { return r.tripLeader(ctx) }
	// The first Begin of a step is never renewed, and the second waits for its lease to run out.
	outlive := func(ctx context.Context, i int) error {
		for begun := 0; begun < 2; {
			req := &v1.BeginRequest{Task: trip, Step: name("agent", i), LeaseMs: uint32(lease.Milliseconds()), WaitMs: 1000}
			_, err := beginWith(ctx, r.client(i), req)
			if err == nil {
				begun++
			} else if !errors.Is(err, client.ErrBusy) {
				return err
			}
		}
		return nil
	}
	return func(ctx context.Context) (string, error) {
		waiting, cancel := context.WithTimeoutCause(ctx, giveUpAfter, errors.New("it still holds"))
		defer cancel()
		began := time.Now()
		err := whilePausing(ctx, pause, every-pause, leader, func() error { return each(waiting, n, n, outlive) })
		took := time.Since(began)
		return "the lease held for " + seconds(took), errors.Join(err, within("the lease", took, 2*lease))
	}, nil
}

func starved(_ context.Context, r *rig, n int) (work, error) {
	return func(ctx context.Context) (figure string, err error) {
		err = r.whileStarved(ctx, func() (err error) {
			figure, err = r.surge(ctx, n)
			return err
		})
		return figure, err
	}, nil
}

func stopStarved(_ context.Context, r *rig, n int) (work, error) {
	const starvedFor = 5 * time.Second
	return func(ctx context.Context) (string, error) {
		var stopping errgroup.Group
		stopping.Go(func() error {
			return errors.Join(r.whileStarved(ctx, func() error { return sleep(ctx, starvedFor) }), r.starvedNode().Terminate())
		})
		figure, err := r.surge(ctx, n)
		return figure, errors.Join(err, stopping.Wait(), r.starvedNode().Start())
	}, nil
}

func (r *rig) starvedNode() *localcluster.Node { return r.cluster.Nodes[1] }

// whileStarved lets one node run a tenth of the time.
func (r *rig) whileStarved(ctx context.Context, do func() error) error {
	const pause, gap = 90 * time.Millisecond, 10 * time.Millisecond
	victim := func(ctx context.Context) (*localcluster.Node, error) { return r.starvedNode(), ctx.Err() }
	return whilePausing(ctx, pause, gap, victim, do)
}

// surge has callers book with leases of 2 s, and fails if any is fenced.
func (r *rig) surge(ctx context.Context, callers int) (figure string, err error) {
	const lasting = 10 * time.Second
	bookBriefly := func(ctx context.Context, i int) error {
		return book(ctx, r.client(i), client.Step{Task: name("task", i), Name: "book", Lease: 2 * time.Second})
	}
	var fenced atomic.Int64
	done, err := repeat(ctx, callers, lasting, countFenced(&fenced, bookBriefly))
	return fmt.Sprintf("%d of %d attempts fenced", fenced.Load(), done), errors.Join(err, noneFenced(fenced.Load()))
}

func frozenWorkers(_ context.Context, r *rig, n int) (work, error) {
	const claims, pollsParkWithin, delayLimit = 4, 500 * time.Millisecond, time.Second
	barring := client.Provider{Check: answer(client.Barred)}
	// resolve puts claims in doubt one after another, and returns the longest that one took to resolve.
	resolve := func(ctx context.Context, prefix string) (worst time.Duration, err error) {
		for i := range claims {
			if err := doubt(ctx, r.client(i), name(prefix, i)); err != nil {
				return worst, err
			}
			began := time.Now()
			err := awaitNoneOpen(ctx, r.client(i), name(prefix, i))
			worst = max(worst, time.Since(began))
			if err != nil {
				return worst, err
			}
		}
		return worst, nil
	}
	return func(ctx context.Context) (string, error) {
		if err := serve(ctx, r.clientOptions(), barring); err != nil {
			return "", err
		}
		calm, err := resolve(ctx, "calm")
		if err != nil {
			return "", err
		}
		var frozen cable.Cable
		defer frozen.Reset()
		o := r.clientOptions()
		o.Dial = frozen.Dial
		for range n {
			if err := serve(ctx, o, barring); err != nil {
				return "", err
			}
		}
		time.Sleep(pollsParkWithin)
		frozen.Silence()
		worst, err := resolve(ctx, "task")
		return fmt.Sprintf("a check took %s against %s", ms(worst), ms(calm)), errors.Join(err, within("the delay", worst-calm, delayLimit))
	}, nil
}

func patience(ctx context.Context, r *rig, n int) (work, error) {
	patience := time.Duration(n) * time.Second
	if err := doubt(ctx, r.client(0), trip); err != nil {
		return nil, err
	}
	leader, err := r.tripLeader(ctx)
	return func(ctx context.Context) (string, error) {
		var killer errgroup.Group
		killer.Go(func() error { return errors.Join(sleep(ctx, patience*4/5), r.kill(leader)) })
		began := time.Now()
		err := book(ctx, r.client(0), client.Step{Task: trip, Name: "next", Patience: patience})
		took := time.Since(began)
		err = errors.Join(expect(err, client.ErrUnresolved), killer.Wait(), within("the wait", took, patience+time.Second))
		return "waited " + seconds(took), errors.Join(err, leader.Start())
	}, err
}

func rackTrip(ctx context.Context, r *rig, n int) (work, error) {
	apart, err := r.loseRack(ctx, n, func(i int) string { return name("task", i) })
	return func(ctx context.Context) (string, error) {
		together, err := r.loseRack(ctx, n, func(int) string { return trip })
		return fmt.Sprintf("took %s against %s", seconds(together), seconds(apart)), errors.Join(err, within("the time", together, 2*apart))
	}, err
}

// loseRack kills the trip's leader, and a worker whose n agents are all in their calls. Each agent is
// then run again, finds that its call went through, and makes one more. It returns how long that took.
func (r *rig) loseRack(ctx context.Context, n int, taskOf func(int) string) (time.Duration, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := errors.Join(r.awaitSteadyLeaders(ctx), serve(ctx, r.clientOptions(), client.Provider{Check: answer(client.Exists)})); err != nil {
		return 0, err
	}
	victim, err := r.tripLeader(ctx)
	if err != nil {
		return 0, err
	}
	stepOf := func(prefix string, i int) client.Step {
		return client.Step{Task: taskOf(i), Name: name(prefix, i), Patience: r.timeout}
	}
	killWorker, err := r.startCalls(ctx, n, func(i int) client.Step { return stepOf("agent", i) })
	if err != nil {
		return 0, err
	}
	if err := r.kill(victim); err != nil {
		return 0, err
	}
	killWorker()
	began := time.Now()
	again := func(context.Context, *client.Grant) ([]byte, error) { return nil, errors.New("a call was made twice") }
	err = each(ctx, n, n, func(ctx context.Context, i int) error {
		if err := bookWith(ctx, r.client(i), stepOf("agent", i), again); err != nil {
			return err
		}
		return book(ctx, r.client(i), stepOf("next", i))
	})
	return time.Since(began), errors.Join(err, victim.Start())
}

// startCalls returns once a new worker has n agents in calls that never end.
func (r *rig) startCalls(ctx context.Context, n int, stepOf func(int) client.Step) (kill func(), err error) {
	var wires cable.Cable
	o := r.clientOptions()
	o.Dial = wires.Dial
	worker, err := client.New(o)
	if err != nil {
		return nil, err
	}
	alive, die := context.WithCancel(ctx)
	kill = sync.OnceFunc(func() {
		wires.Reset()
		worker.Close()
		die()
	})
	context.AfterFunc(ctx, kill)
	return kill, each(ctx, n, gently, func(_ context.Context, i int) error {
		calling := make(chan error, 2)
		go func() {
			calling <- bookWith(alive, worker, stepOf(i), func(context.Context, *client.Grant) ([]byte, error) {
				calling <- nil
				<-alive.Done()
				return nil, alive.Err()
			})
		}()
		return <-calling
	})
}
