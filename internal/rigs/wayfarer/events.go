package wayfarer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"intentledger/internal/rigs/wayfarer/nodes"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

func (r *run) has(wanted func(workload.Action) bool) bool {
	return slices.ContainsFunc(r.w.Events, func(e workload.Event) bool { return wanted(e.Do) })
}

// checkEvents refuses, before anything starts, what could not be carried out.
func (r *run) checkEvents() error {
	if r.RandomFaults > 0 && r.has(workload.Action.OnNodes) {
		// With both, a disk could be wiped while the file has another node down.
		r.note("the random faults take the place of the workload's node events")
		w := *r.w
		w.Events = slices.DeleteFunc(slices.Clone(w.Events), func(e workload.Event) bool { return e.Do.OnNodes() })
		r.w = &w
	}
	onNodes, cuts := r.has(workload.Action.OnNodes), r.has(func(do workload.Action) bool { return do == workload.CutOff })
	switch {
	case r.RandomFaults > 0 && (!r.ownsNodes() || r.Cluster.Nodes < 3):
		return errors.New("random faults need at least 3 nodes that the run starts itself")
	case !r.ownsNodes():
		if onNodes {
			r.note("the run has no nodes of its own, so it does not carry out node events")
		}
		return nil
	case cuts && r.Cluster.TLS:
		return errors.New(`"cut_off" cannot be carried out with TLS, which hides a connection's sender from the proxy`)
	}
	r.Cluster.Proxied = cuts || r.RandomFaults > 0 && !r.Cluster.TLS
	for _, e := range r.w.Events {
		if _, err := r.targets(e); err != nil {
			return fmt.Errorf("the %q at %v: %w", e.Do, e.At, err)
		}
	}
	return nil
}

func (r *run) targets(e workload.Event) ([]int, error) {
	return nodes.Pick(e.Nodes, e.Racks, r.Cluster.Nodes, r.Cluster.Racks)
}

// playEvents returns when the last has run its course, or the drain is over. The probes of
// node events may go on.
func (r *run) playEvents(ctx, working context.Context) {
	type action struct {
		at time.Duration
		do func()
	}
	var actions []action
	var over time.Duration
	for i, e := range r.w.Events {
		name := fmt.Sprint("event-", i)
		if e.Do == workload.RollBack && r.cluster != nil {
			actions = append(actions, action{e.To, func() { r.snapshot(e, name) }})
		}
		actions = append(actions, action{e.At, func() { r.carryOut(working, e, name) }})
		if r.cluster != nil && e.Do.OnNodes() {
			over = max(over, e.At+e.For)
		}
	}
	slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	for _, a := range actions {
		if !r.sleepUntil(ctx, a.at) {
			return
		}
		a.do()
	}
	r.sleepUntil(working, over)
}

func (r *run) snapshot(e workload.Event, name string) {
	targets, _ := r.targets(e)
	if err := r.cluster.Snapshot(targets, name); err != nil {
		r.fail(fmt.Errorf("the %q at %v could not copy the data: %w", e.Do, e.At, err))
	}
}

// carryOut does an event now. snapshot names the copy that a roll-back puts back.
func (r *run) carryOut(ctx context.Context, e workload.Event, snapshot string) {
	now := r.firm.Now()
	out := &report.Event{Do: string(e.Do), AtS: report.In(time.Second, e.At), ForS: report.In(time.Second, e.For), LateS: report.In(time.Second, now-e.At)}
	r.firm.Meter.Watch(out, now)
	var err error
	switch {
	case e.Do == workload.Orphan:
		r.firm.Orphan(e.Count, e.How, out)
	case e.Do == workload.Outage:
		r.firm.Outage(e.Provider, e.For)
	case e.Do == workload.Disconnect:
		out.Connections = r.firm.Disconnect()
	case r.cluster == nil:
		if out.Nodes = e.Nodes; r.prober != nil {
			out.Service = r.prober.watchUnannounced(ctx, e.For)
		}
	default:
		out.Nodes, _ = r.targets(e)
		began := time.Now()
		err = r.strike(e, out.Nodes, snapshot)
		out.Service = r.prober.watch(ctx, began, e.For)
	}
	fmt.Fprintf(r.Progress, "%6.1f s %s\n", now.Seconds(), out.Label())
	if err != nil {
		r.fail(fmt.Errorf("the %q at %v could not be carried out: %w", e.Do, e.At, err))
	}
}

func (r *run) strike(e workload.Event, targets []int, snapshot string) error {
	switch e.Do {
	case workload.Kill:
		r.firm.KillGateways(e.Racks, r.Cluster.Racks)
		return r.cluster.Kill(targets)
	case workload.Restart:
		return errors.Join(r.cluster.Restart(targets), r.firm.RestartGateways(e.Racks, r.Cluster.Racks))
	case workload.Wipe:
		return r.cluster.Wipe(targets)
	case workload.RollBack:
		return r.cluster.RollBack(targets, snapshot)
	case workload.Pause:
		return r.cluster.Pause(targets, e.For)
	case workload.CutOff:
		r.cluster.CutOff(targets, e.For)
		return nil
	}
	panic("no such node event: " + e.Do)
}
