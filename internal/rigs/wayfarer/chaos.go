package wayfarer

import (
	"context"
	"fmt"
	"time"

	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/workload"
)

// forChaos labels the seed's stream for random faults.
const forChaos = 1000

// playRandomFaults does one seeded fault after another until the workload's duration is up,
// and leaves every node running.
//
// Any number of nodes may be killed, paused or cut off, which costs only time, even while a
// disk is being rebuilt. A disk is lost or rolled back only when no replica waits for anything.
func (r *run) playRandomFaults(ctx context.Context) {
	kinds := []workload.Action{workload.Kill, workload.Restart, workload.Pause, workload.Wipe, workload.RollBack}
	if r.Cluster.Proxied {
		kinds = append(kinds, workload.CutOff)
	}
	lengths := workload.Times{Low: r.RandomFaults / 10, High: r.RandomFaults}
	gaps := workload.Times{Low: r.RandomFaults / 2, High: r.RandomFaults * 3 / 2}
	for i := uint64(0); ; i++ {
		d := dice.Dice(r.w.Seed).Fork(forChaos, i)
		e := workload.Event{Do: kinds[d.Between(0, len(kinds)-1)], Nodes: []int{d.Between(0, r.Cluster.Nodes-1)}}
		length, start := lengths.Draw(&d), r.firm.Now()+gaps.Draw(&d)
		if start+length > r.w.Duration || !r.sleepUntil(ctx, start) {
			return
		}
		if e.Do == workload.Wipe || e.Do == workload.RollBack {
			if err := r.cluster.WaitWhole(ctx); err != nil {
				r.fail(fmt.Errorf("the cluster had not healed by the end of the run: %w", err))
				return
			}
		} else if d.Chance(0.3) {
			for node := range r.Cluster.Nodes {
				if d.Chance(0.5) {
					e.Nodes = append(e.Nodes, node)
				}
			}
		}
		r.randomFault(ctx, e, length)
	}
}

func (r *run) randomFault(ctx context.Context, e workload.Event, length time.Duration) {
	const snapshot = "random"
	now := func(e workload.Event) {
		e.At = r.firm.Now()
		r.carryOut(ctx, e, snapshot)
	}
	wait := func() { r.sleepUntil(ctx, r.firm.Now()+length) }
	switch e.Do {
	case workload.Kill:
		now(e)
		wait()
		e.Do = workload.Restart
		now(e)
	case workload.RollBack:
		r.snapshot(e, snapshot)
		wait()
		now(e)
	case workload.Pause, workload.CutOff:
		e.For = length
		now(e)
		wait()
	default:
		now(e)
	}
}
