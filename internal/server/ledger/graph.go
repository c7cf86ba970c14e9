package ledger

import (
	"maps"
	"slices"
)

// A graph is how a task's claims depend on and follow each other. Most tasks have none. It names
// claims by their grants, so they need not be resident.
type graph struct {
	nodes map[offset]*node
	// losses are the bases that have gone, and whose dependents have not all been told.
	losses []loss
	// vacated are the effects that were cancelled for a replacement which is not committed yet.
	vacated []offset
}

type node struct {
	needs, dependents []offset // Both in the order of the grants.

	follows   offset // The effect that it replaces, swaps or amends.
	how       relation
	credit    int64  // For an amendment: the amount that its base had already put in the budget.
	successor offset // The latest claim to follow it.
}

type loss struct {
	base offset
	by   offset // The attempt that ended it, if one did.
}

// A relation is the kind of a related fact, which is about a claim and one other thing. It is stored.
type relation uint8

const (
	relNeeds    relation = iota + 1 // The other is a base of the claim.
	relNoNeeds                      // The claim gives up its bases.
	relReplaces                     // The other is the effect that the claim follows,
	relSwaps
	relAmends
	relVacated // The claim is being cancelled for a replacement.
	relLost    // The claim has gone as a base. The other is the attempt to blame, if any.
)

var noNode node

// at is safe on a nil graph. The result must not be changed.
func (g *graph) at(claim offset) *node {
	if g == nil || g.nodes[claim] == nil {
		return &noNode
	}
	return g.nodes[claim]
}

func (g *graph) edit(claim offset) *node {
	if g.nodes[claim] == nil {
		g.nodes[claim] = &node{}
	}
	return g.nodes[claim]
}

// relate records a related fact.
func (x *call) relate(claim offset, how relation, other offset) {
	x.record(&fact{kind: factRelated, claim: claim, relation: how, other: other}, nil, nil)
}

func (t *Task) foldRelated(f *fact) {
	if t.graph == nil {
		t.graph = &graph{nodes: map[offset]*node{}}
	}
	g := t.graph
	switch n := g.edit(f.claim); f.relation {
	case relNeeds:
		n.needs = withOffset(n.needs, f.other)
		g.edit(f.other).dependents = withOffset(g.at(f.other).dependents, f.claim)
	case relNoNeeds:
		g.dropNeeds(f.claim, func(offset) bool { return true })
	case relReplaces, relSwaps, relAmends:
		n.follows, n.how, g.edit(f.other).successor = f.other, f.relation, f.claim
		t.creditAmendment(t.claimAt(f.other))
	case relVacated:
		g.vacated = withOffset(g.vacated, f.claim)
	case relLost:
		g.losses = append(g.losses, loss{f.claim, f.other})
	}
}

// creditAmendment has an effect's amendment, if it has one, reserve only what the effect has not
// spent. That changes if the effect ends or is corrected during the call.
func (t *Task) creditAmendment(base *claim) {
	at := t.graph.at(base.at).successor
	if t.graph.amendedBy(at) == 0 || base.state == amended {
		return
	}
	c := t.claimAt(at)
	t.charge(c, -1)
	t.graph.edit(at).credit = base.amount * int64(count(base.state.holds()))
	t.charge(c, +1)
}

// foldMove keeps the graph true after a claim has moved.
func (g *graph) foldMove(c *claim, why cause) {
	switch n := g.at(c.at); {
	case !c.state.holds() || c.state == duplicate:
		g.dropNeeds(c.at, func(offset) bool { return true })
	case why == causeBaseLost:
		g.dropNeeds(c.at, g.isLost)
	case c.state == committed:
		// Either it is the replacement, or its own cancellation was refused.
		g.vacated = withoutOffset(withoutOffset(g.vacated, n.follows), c.at)
	}
}

func (g *graph) isLost(base offset) bool {
	return slices.ContainsFunc(g.losses, func(l loss) bool { return l.base == base })
}

// dropNeeds parts a claim from some of its bases, and forgets the losses that are then dealt with.
func (g *graph) dropNeeds(claim offset, dropped func(base offset) bool) {
	n := g.nodes[claim]
	if n == nil || len(n.needs) == 0 {
		return
	}
	n.needs = slices.DeleteFunc(n.needs, func(base offset) bool {
		if !dropped(base) {
			return false
		}
		g.nodes[base].dependents = withoutOffset(g.nodes[base].dependents, claim)
		return true
	})
	g.losses = slices.DeleteFunc(g.losses, func(l loss) bool { return len(g.nodes[l.base].dependents) == 0 })
}

func withOffset(sorted []offset, at offset) []offset {
	if i, there := slices.BinarySearch(sorted, at); !there {
		return slices.Insert(sorted, i, at)
	}
	return sorted
}

func withoutOffset(sorted []offset, at offset) []offset {
	if i, there := slices.BinarySearch(sorted, at); there {
		return slices.Delete(sorted, i, i+1)
	}
	return sorted
}

// graphTag begins the graph in a summary. What may come in its place, a closure, begins with a bool.
const graphTag = 2

func (g *graph) code(c *codec) {
	claims := slices.Sorted(maps.Keys(g.nodes))
	codeOffsets(c, &claims)
	for _, at := range claims {
		n := g.edit(at)
		codeOffsets(c, &n.needs)
		codeOffsets(c, &n.dependents)
		number(c, &n.follows)
		c.byte((*uint8)(&n.how))
		c.int(&n.credit)
		number(c, &n.successor)
	}
	for i := range list(c, &g.losses) {
		number(c, &g.losses[i].base)
		number(c, &g.losses[i].by)
	}
	codeOffsets(c, &g.vacated)
}

// weight is roughly its bytes of memory.
func (g *graph) weight() int {
	if g == nil {
		return 0
	}
	return 150 * len(g.nodes)
}
