package ledger

import (
	"maps"
	"slices"

	"intentledger/internal/server/ledger/history"
)

// A graph is how a task's claims depend on and follow each other. Most tasks have none. It names
// claims by their grants, so they need not be resident.
type graph struct {
	nodes   map[offset]*node
	changed []offset // The nodes that have changed since the last spill.
	// losses are the bases that have gone, and whose dependents have not all been told.
	losses []loss
	vacancies
	wanting        [wantsOfStopped + 1]slotIndex // See wants.go.
	notedAsStopped map[string][]offset           // The claims that have had each name as their stoppedStep.
	chargeKinds    []string                      // See basis.go.
	unownedOfKind  map[string][]offset           // See unowned.go.
	amenders       map[offset][]offset           // By base, every claim that was granted to amend it, committed or not. It is not stored.

	beganAtLevelOne *bool // Nil until it is asked. See oldneeds.go.
}

func newGraph() *graph {
	return &graph{nodes: map[offset]*node{}, amenders: map[offset][]offset{}, vacancies: vacancies{vacatedBy: map[string][]offset{}}}
}

type node struct {
	needs, dependents []offset // Both in the order of the grants.

	follows   offset // The effect that it replaces, swaps or amends.
	how       relation
	credit    int64  // For an amendment: the amount that its base had already put in the budget. Or see countLateParts.
	successor offset // The latest claim to follow it.
	vacated   bool   // See vacancies.
	noted
	lineal // See lineage.go.

	queued bool // It is among the graph's changed.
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
	if g == nil {
		return &noNode
	}
	if n := g.nodes[claim]; n != nil {
		return n
	}
	return &noNode
}

// edit is the only way to a node that will be changed, or the change would not be stored.
func (g *graph) edit(claim offset) *node {
	n := g.nodes[claim]
	if n == nil {
		n = &node{}
		g.nodes[claim] = n
	}
	if !n.queued {
		n.queued = true
		g.changed = append(g.changed, claim)
	}
	return n
}

// addDependent leaves a base's record as it is, if it has one: dependents are not stored.
func (g *graph) addDependent(base, dependent offset) {
	n := g.nodes[base]
	if n == nil {
		n = g.edit(base)
	}
	n.dependents = withOffset(n.dependents, dependent)
}

func (g *graph) trackAmender(claim offset) {
	if n := g.at(claim); n.how == relAmends {
		g.amenders[n.follows] = withOffset(g.amenders[n.follows], claim)
	}
}

// takeChanges is safe on a nil graph.
func (g *graph) takeChanges() (changed []offset) {
	if g == nil {
		return nil
	}
	changed, g.changed = g.changed, nil
	for _, at := range changed {
		g.nodes[at].queued = false
	}
	return changed
}

// relate records a related fact.
func (x *call) relate(claim offset, how relation, other offset) {
	x.record(&fact{kind: factRelated, claim: claim, relation: how, other: other}, nil, nil)
}

func (t folder) foldRelated(f *fact) {
	if t.graph == nil {
		t.graph = newGraph()
	}
	g := t.graph
	switch n := g.edit(f.claim); f.relation {
	case relNeeds:
		n.needs = withOffset(n.needs, f.other)
		g.addDependent(f.other, f.claim)
	case relNoNeeds:
		g.dropNeeds(f.claim, func(offset) bool { return true })
	case relReplaces, relSwaps, relAmends:
		n.follows, n.how, g.edit(f.other).successor = f.other, f.relation, f.claim
		g.join(f.claim)
		g.trackAmender(f.claim)
		t.creditAmendment(t.claimAt(f.other))
		t.reviseShare(f.other)
	case relVacated:
		t.vacate(f.claim)
	case relLost:
		g.losses = append(g.losses, loss{f.claim, f.other})
	}
}

// creditAmendment has an effect's amendment, if it has one, reserve only what the effect has not
// spent. That changes if the effect ends or is corrected during the call.
func (t folder) creditAmendment(base *claim) {
	at := t.graph.amendmentOf(base.at)
	if at == 0 || base.state == amended {
		return
	}
	t.setCredit(t.claimAt(at), base.amount*int64(count(base.state.holds())))
}

func (t folder) setCredit(c *claim, credit int64) {
	t.charge(c, -1)
	t.graph.edit(c.at).credit = credit
	t.charge(c, +1)
}

// foldMoveInGraph keeps the graph true after a claim has moved.
func (t folder) foldMoveInGraph(c *claim, why cause) {
	g := t.graph
	n := g.at(c.at)
	if len(n.wants) > 0 && n.wantsIn != c.wantsIndex() {
		g.setWants(c.at, n.wants, c.wantsIndex())
	}
	t.reviseShare(n.follows)
	if !c.state.holds() {
		g.setUnowned(c.at, "")
	}
	switch {
	case c.wantsIndex() == wantsOfNone: // An unpaid claim keeps its bases, so that it hears when they go.
		g.dropNeeds(c.at, func(offset) bool { return true })
		g.forgetBasis(c.at)
	case why == causeBaseLost:
		g.dropNeeds(c.at, g.isLost)
		if n.priced {
			g.edit(c.at).lostBase = true
		}
	case c.state == committed:
		// Either it is the replacement, or its own cancellation was refused.
		t.endVacancy(n.follows)
		t.endVacancy(c.at)
	}
}

func (g *graph) isLost(base offset) bool {
	return slices.ContainsFunc(g.losses, func(l loss) bool { return l.base == base })
}

// dropNeeds parts a claim from some of its bases, and forgets the losses that are then dealt with.
func (g *graph) dropNeeds(claim offset, dropped func(base offset) bool) {
	if len(g.at(claim).needs) == 0 {
		return
	}
	n := g.edit(claim)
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
	if len(sorted) == 0 || sorted[len(sorted)-1] < at { // As it nearly always is.
		return append(sorted, at)
	}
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

// code leaves out the nodes, which have records of their own.
func (g *graph) code(c *codec) {
	for i := range history.List(c, &g.losses) {
		history.Number(c, &g.losses[i].base)
		history.Number(c, &g.losses[i].by)
	}
}

// code leaves out the dependents, which follow from the needs.
func (n *node) code(c *codec) {
	codeOffsets(c, &n.needs)
	history.Number(c, &n.follows)
	n.codeHowAndLineal(c)
	c.Int(&n.credit)
	history.Number(c, &n.successor)
	c.Bool(&n.vacated)
	n.noted.code(c)
}

// codeNodes writes them all, for Digest. It is safe on a nil graph.
func (g *graph) codeNodes(c *codec) {
	if g == nil {
		return
	}
	for _, at := range slices.Sorted(maps.Keys(g.nodes)) {
		history.Number(c, &at)
		n := *g.nodes[at]
		n.finishedOnBy = 0 // A replica that began from a summary of level 1 may not know a step's order.
		n.code(c)
		codeOffsets(c, &g.nodes[at].dependents)
	}
}

// weight is roughly its bytes of memory.
func (g *graph) weight() int {
	if g == nil {
		return 0
	}
	return 250 * len(g.nodes)
}
