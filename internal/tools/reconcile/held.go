package reconcile

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/taskstore"
)

// holds says which partitions are held. In a cluster with more nodes than replicas that is usually only some,
// and one that has forgotten nothing speaks for no other.
type holds struct {
	routes []*v1.Route
	held   map[uint32]bool // It has only the partitions that are.
}

func (h *holds) note(partition uint32, isHeld bool) {
	if !isHeld {
		return
	}
	if h.held == nil {
		h.held = map[uint32]bool{}
	}
	h.held[partition] = true
}

func (h *holds) any() bool { return len(h.held) > 0 }

// mayHave reports whether a held partition may have a task. One with no name may be in any.
func (h *holds) mayHave(task string) bool {
	return h.any() && (task == "" || h.held[h.routes[v1.FindRouteOfHash(h.routes, taskstore.RoutingHash(task))].Partition])
}

// isHeld reports whether the ledger may have forgotten a line, since the partition of its task is held.
func (c *Comparison) isHeld(l *Line) bool {
	if calls := c.callsOf(l); len(calls) > 0 {
		return slices.ContainsFunc(calls, func(one *call) bool { return c.holds.mayHave(one.Task) })
	}
	if sale := c.saleOf(l); sale != nil {
		return c.holds.mayHave(sale.Task)
	}
	task := c.statement.cell(l, "task")
	for _, sale := range c.by(c.statement.cell(l, "of")).lines {
		task = cmp.Or(task, c.statement.cell(sale, "task"))
	}
	return c.holds.mayHave(task)
}
