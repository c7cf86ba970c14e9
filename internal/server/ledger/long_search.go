package ledger

import (
	"math"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Two questions may need every effect of a task: what its deadline still lacks (coverage.go), and which effects of a long
// step have been undone (undone_search.go). So a leader reads those effects once, a piece in each entry, while the command
// that asked waits. It remembers what it found, and afterwards reads only the sales that have changed.

// longSearches are not stored. A task that is loaded again begins them again.
type longSearches struct {
	deadline *coverage
	undone   map[string]*undoneSearch // By the step's name.
}

func (t *taskState) searchesSoFar() *longSearches {
	if t.long == nil {
		t.long = &longSearches{undone: map[string]*undoneSearch{}}
	}
	return t.long
}

// weight is roughly their bytes of memory. It is safe on nil.
func (l *longSearches) weight() (bytes int) {
	if l == nil {
		return 0
	}
	return l.deadline.weight() + 200*len(l.undone)
}

// A ration is how much more a search may do, counted in facts that it reads.
type ration int

const (
	// A claim may have to be read from the store. claimsPerPiece of them take 5 to 20 ms.
	claimCost, claimsPerPiece        = 16, 512
	onePiece, noRation        ration = claimCost * claimsPerPiece, math.MaxInt
)

// searchAhead does a piece of the searches that a command needs, and reports whether they are complete.
func (x *call) searchAhead(cmd *wire.Command) (complete bool) {
	if x.closure != nil {
		return true
	}
	if x.followsDeadline() && !x.searchCoverage(onePiece) {
		return false
	}
	if begin := cmd.GetOp().GetBegin(); begin != nil {
		if s := x.steps.Get(begin.Step); s != nil && x.reliesOnMany(s) {
			verdict := judgeBegin(s, begin)
			return verdict != beginDone && verdict != beginGranted || x.searchUndone(s, onePiece)
		}
	}
	return true
}

// SearchAhead does a piece of the search that a read needs, and reports whether that is complete. Read would do it all at once.
func (t *Task) SearchAhead(read *v1.Op) (complete bool) {
	if read.GetGetTask() == nil || t.rests() || !t.missesDeadline() {
		return true
	}
	t.enter()
	defer t.leave()
	return t.rulebook().searchCoverage(onePiece)
}

// catchUp has a search look again at all parts of each sale that a fact from upTo on has changed, or linked to a step.
func (t rulebook) catchUp(upTo *offset, left *ration, look func(part offset)) (complete bool) {
	var lookAtParts func(offset)
	lookAtParts = func(part offset) {
		look(part)
		if t.graph != nil {
			for _, next := range t.graph.amenders[part] {
				lookAtParts(next)
			}
		}
	}
	for ; *upTo < t.history.End() && *left > 0; *left-- {
		var f fact
		next := t.read(*upTo, &f)
		if f.kind == factMoved || f.kind == factRelated || f.kind == factLinked {
			lookAtParts(t.graph.original(f.claim))
		}
		*upTo = next
	}
	return *upTo == t.history.End()
}
