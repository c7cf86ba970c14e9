package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// What bystanders may suffer.
const (
	p99Limit   = 50 * time.Millisecond
	worstLimit = 250 * time.Millisecond
	// failoverLimit takes the place of both in a case that moves leaders.
	failoverLimit = 500 * time.Millisecond
)

// An outcome is one case's line.
type outcome struct {
	figures []string
	misses  []string
}

func (o *outcome) note(format string, args ...any) {
	o.figures = append(o.figures, fmt.Sprintf(format, args...))
}

// miss ignores nil.
func (o *outcome) miss(err error) {
	if err != nil {
		o.misses = append(o.misses, strings.ReplaceAll(err.Error(), "\n", "; "))
	}
}

func (o *outcome) String() string {
	if len(o.misses) == 0 {
		return "ok      " + strings.Join(o.figures, ", ")
	}
	return "MISSED  " + strings.Join(o.figures, ", ") + ": " + strings.Join(o.misses, "; ")
}

// runCase gives a case a fresh cluster.
func runCase(ctx context.Context, o *options, c benchCase) *outcome {
	out := new(outcome)
	n := c.sizeAt(o.times)
	out.note("size %d", n)
	r, err := startRig(ctx, o, c)
	if err != nil {
		out.miss(fmt.Errorf("starting the cluster: %w", err))
		return out
	}
	defer r.stop()
	out.miss(measure(ctx, r, c, n, out))
	out.note("peak %.0f MiB", r.peakMiB())
	out.miss(r.checkRunning())
	return out
}

func measure(ctx context.Context, r *rig, c benchCase, n int, out *outcome) error {
	preparing, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	measured, err := c.prepare(preparing, r, n)
	if err != nil {
		return fmt.Errorf("preparing: %w", err)
	}
	if !c.bystanders {
		return doWork(ctx, r, measured, out)
	}

	if err := r.awaitSteadyLeaders(preparing); err != nil {
		return fmt.Errorf("preparing: %w", err)
	}
	watchers, err := startBystanders(ctx, r)
	if err != nil {
		return err
	}
	before, beforeErr := r.elections(ctx)
	out.miss(doWork(ctx, r, measured, out))
	waits, err := watchers.stop()
	after, afterErr := r.elections(ctx)
	if err := errors.Join(err, beforeErr, afterErr); err != nil {
		return err
	}
	out.note("bystanders p99 %s worst %s (calm p99 %s, own delay %s)", ms(waits.P99), ms(waits.Worst), ms(waits.CalmP99), ms(waits.OwnDelay))
	if waits.Worst > worstLimit {
		out.note("worst by second %v", waits.BySecond)
	}
	if waits.Failed > 0 {
		out.miss(fmt.Errorf("%d bystanders failed: %s", waits.Failed, waits.Failure))
	}
	if c.movesLeaders {
		out.miss(within("the worst wait", waits.Worst, failoverLimit))
		return nil
	}
	out.note("%d elections", after-before)
	out.miss(within("p99", waits.P99, p99Limit))
	out.miss(within("the worst wait", waits.Worst, worstLimit))
	if after > before {
		out.miss(errors.New("leaders changed"))
	}
	return nil
}

func doWork(ctx context.Context, r *rig, measured work, out *outcome) error {
	awaitProfiles := r.startProfiles(ctx)
	defer awaitProfiles()
	working, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	figure, err := measured(working)
	if figure != "" {
		out.note("%s", figure)
	}
	if err != nil && working.Err() != nil {
		err = fmt.Errorf("not finished after %v", r.timeout)
	}
	return err
}

func within(what string, took, limit time.Duration) error {
	if took > limit {
		return fmt.Errorf("%s is over %v", what, limit.Round(time.Millisecond))
	}
	return nil
}

func ms(d time.Duration) string      { return fmt.Sprintf("%.0f ms", d.Seconds()*1000) }
func seconds(d time.Duration) string { return fmt.Sprintf("%.1f s", d.Seconds()) }

// timed makes work whose figure is the time that do takes.
func timed(do func(ctx context.Context) error) work {
	return func(ctx context.Context) (string, error) {
		began := time.Now()
		err := do(ctx)
		return "took " + seconds(time.Since(began)), err
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// until asks every 50 ms.
func until(ctx context.Context, done func() (bool, error)) error {
	for {
		isDone, err := done()
		if isDone || err != nil {
			return err
		}
		if err := sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
}
