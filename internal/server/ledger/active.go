package ledger

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/tidwall/btree"

	"intentledger/internal/server/ledger/compact"
)

const oldestFirst, newestFirst = compact.OldestFirst, compact.NewestFirst

// activeClaims are those of a task that may have work ahead of them. A lost rack can leave one task
// with 100,000, so a rule asks for the few that it needs, and never walks them all.
type activeClaims struct {
	few   compact.Ordered[claim] // All of them, while there is no index.
	index *activeIndex
	loose *looseIndex      // Nil for most tasks.
	money uncommittedMoney // Likewise.

	count          int
	unresolved     int
	uncommitted    int // Open, and never committed.
	pendingEffects int // Committed, with a result still to come.
}

type activeIndex struct {
	byCategory [blamedCategory]compact.Ordered[claim]
	byStep     *btree.BTreeG[stepEntry]
}

// Each active claim is in one category: its state, unless it is notListed.
type category uint8

const (
	notListed      category = 0                     // It only waits for its provider's confirmation, or for upkeep.
	blamedCategory          = category(amended) + 1 // Only by step: those that the step has left unfounded.
)

func (c *claim) category() category {
	switch listed := c.listed(); {
	case listed && c.state == void: // The category of that state is for watched claims.
		return category(compensated)
	case listed || c.state == void:
		return category(c.state)
	}
	return notListed
}

// categories is a set of them.
type categories uint16

const (
	anyActive     categories = 1<<blamedCategory - 1
	anyClaimed    categories = 1 << claimed
	anyInDoubt    categories = 1 << inDoubt
	anyFound      categories = 1 << found
	anyCancelling categories = 1 << cancelling
	anyWatched    categories = 1 << void
	anyUnresolved categories = anyInDoubt | anyFound | anyCancelling | 1<<stray
	anyListed                = anyActive &^ (anyWatched | 1<<notListed)
	anyForPerson             = anyListed &^ (anyClaimed | anyUnresolved)
)

func (set categories) has(c *claim) bool { return set&(1<<c.category()) != 0 }

func (set categories) all() iter.Seq[category] {
	return func(yield func(category) bool) {
		for set != 0 && yield(category(bits.TrailingZeros16(uint16(set)))) {
			set &= set - 1
		}
	}
}

// A stepEntry lists a claim under a step that it concerns.
type stepEntry struct {
	step     string
	category category
	at       offset
	claim    *claim
}

func byStepAndAge(a, b stepEntry) bool {
	if a.step != b.step {
		return a.step < b.step
	}
	return cmp.Or(cmp.Compare(a.category, b.category), cmp.Compare(a.at, b.at)) < 0
}

// track adds a resident claim to the counts and lists that its status puts it in, or takes it out.
// So each change to a claim's status or canceller must come between the two.
func (t folder) track(c *claim, sign int) {
	t.trackUncommitted(c, sign)
	if !c.active() {
		return
	}
	t.trackLooseEnds(c, sign)
	a := &t.active
	pending, unresolved := sign*count(c.state.pending()), sign*count(c.state.unresolved())
	a.count += sign
	a.pendingEffects += sign * count(c.flags.has(flagPending) && c.commitSeq != 0)
	a.unresolved += unresolved
	a.uncommitted += sign * count(c.open() && c.commitSeq == 0)
	for _, s := range [...]*step{c.step, c.canceller} {
		if s != nil {
			s.pending += pending
			s.unresolved += unresolved
		}
	}
	if a.index == nil && a.count > t.env.tuning().UnindexedClaims {
		t.buildActiveIndex()
	}
	switch {
	case a.index == nil:
		a.few.Track(c.at, c, sign)
	case a.count == 0:
		a.index = nil
	default:
		t.indexActive(c, sign)
	}
}

func (t folder) buildActiveIndex() {
	a := &t.active
	a.index = &activeIndex{byStep: btree.NewBTreeGOptions(byStepAndAge, btree.Options{NoLocks: true})}
	for c := range a.few.Values() {
		t.indexActive(c, +1)
	}
	a.few.Clear()
}

// earlyClaims of a step are found in its own list while they are CLAIMED. That spares the usual
// claim an entry in the index by step.
const earlyClaims = 32

func (t folder) indexActive(c *claim, sign int) {
	index := t.active.index
	index.byCategory[c.category()].Track(c.at, c, sign)
	underStep := func(name string, category category) {
		entry := stepEntry{name, category, c.at, c}
		if sign > 0 {
			index.byStep.Set(entry)
		} else {
			index.byStep.Delete(entry)
		}
	}
	own := c.step.claims
	lateClaim := c.state == claimed && len(own) > earlyClaims && c.at >= own[earlyClaims].at
	if lateClaim || c.state.unresolved() {
		underStep(c.step.name, c.category())
	}
	if c.canceller != nil && c.state.unresolved() {
		underStep(c.canceller.name, c.category())
	}
	if c.blamed != 0 {
		underStep(t.keepText(t.stepNameOf(c.blamed)), blamedCategory)
	}
}

// countActive counts the claims in some categories.
func (t *taskState) countActive(set categories) (n int) {
	if t.active.index == nil {
		for c := range t.active.few.Values() {
			n += count(set.has(c))
		}
		return n
	}
	for category := range set.all() {
		n += t.active.index.byCategory[category].Len()
	}
	return n
}

// activeAt returns nil unless the claim that was granted at an offset is active. It reads no store.
func (t *taskState) activeAt(at offset) *claim {
	if t.active.index == nil {
		return t.active.few.Get(at)
	}
	for i := range t.active.index.byCategory {
		if c := t.active.index.byCategory[i].Get(at); c != nil {
			return c
		}
	}
	return nil
}

// nextActive returns the claim of some categories whose grant is the first from an offset on, in a
// direction, or nil.
func (t *taskState) nextActive(set categories, from offset, way compact.Direction) (next *claim) {
	t.env.visits++
	if t.active.index == nil {
		next = t.active.few.Next(from, way)
		for next != nil && !set.has(next) {
			next = t.active.few.Next(way.Beyond(next.at), way)
		}
		return next
	}
	for category := range set.all() {
		c := t.active.index.byCategory[category].Next(from, way)
		if c != nil && (next == nil || way.Precedes(c.at, next.at)) {
			next = c
		}
	}
	return next
}

// activeClaims yields those of some categories, starting with the oldest or the newest.
func (t *taskState) activeClaims(set categories, way compact.Direction) iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		c := t.nextActive(set, way.Start(), way)
		for c != nil && yield(c) {
			c = t.nextActive(set, way.Beyond(c.at), way)
		}
	}
}

// noLimit is for a caller that has work to do for each claim.
const noLimit = math.MaxInt

// concerning returns the oldest claims that a step made or began to cancel. Only those that are
// CLAIMED or unresolved can be asked for.
func (t *taskState) concerning(s *step, set categories, limit int) (claims []*claim) {
	if t.active.index == nil {
		for c := range t.active.few.Values() {
			if len(claims) < limit && set.has(c) && c.concerns(s) {
				claims = append(claims, c)
			}
		}
		return claims
	}
	for _, e := range s.claims[:min(len(s.claims), earlyClaims)] {
		if e.state == claimed && set&anyClaimed != 0 {
			claims = append(claims, e.resident)
		}
	}
	for category := range set.all() {
		claims = append(claims, t.underStep(s, category, limit)...)
	}
	return oldestOf(claims, limit)
}

// blamedOn returns the oldest claims that a step has left unfounded.
func (t *taskState) blamedOn(s *step, limit int) (claims []*claim) {
	if t.active.index != nil {
		return t.underStep(s, blamedCategory, limit)
	}
	for c := range t.active.few.Values() {
		if len(claims) < limit && c.blamed != 0 && t.stepNameOf(c.blamed) == s.name {
			claims = append(claims, c)
		}
	}
	return claims
}

func (t *taskState) underStep(s *step, category category, limit int) (claims []*claim) {
	t.active.index.byStep.Ascend(stepEntry{step: s.name, category: category}, func(e stepEntry) bool {
		t.env.visits++
		wanted := e.step == s.name && e.category == category && len(claims) < limit
		if wanted {
			claims = append(claims, e.claim)
		}
		return wanted
	})
	return claims
}

// oldestOf sorts claims in place, and returns the first of them, each once.
func oldestOf(claims []*claim, limit int) []*claim {
	slices.SortFunc(claims, byAge)
	claims = slices.CompactFunc(claims, func(a, b *claim) bool { return a.at == b.at })
	return claims[:min(len(claims), limit)]
}

// take returns the first values of a sequence.
func take[T any](values iter.Seq[T], limit int) (list []T) {
	for value := range values {
		if len(list) == limit {
			break
		}
		list = append(list, value)
	}
	return list
}
