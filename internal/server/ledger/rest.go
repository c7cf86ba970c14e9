package ledger

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/chain"
	"intentledger/internal/server/ledger/taskstore"
)

// A live task mostly waits, for a model or a provider, and the collector would follow all its pointers at
// every collection. So a small task that has had no call for a while rests: it keeps only its history,
// which has no pointers, and its folded state serves another task. Its next call folds the history again, from
// its shortcut if it has one.
//
// Nothing outside this package points into a folded state, so that may be reused at once. Answers and
// observers do point into the history, which is never reused.

// wakefulness is the part of a folded state that decides when its task rests.
type wakefulness struct {
	chain.Link[folded]
	listedFor        *Task // Nil unless it is among the Env's awake tasks.
	listedMs, usedMs int64
	inCall           bool
	// staleArchive says that the store has an archive which this state was not built from. See takeBack.
	staleArchive bool
}

// awakeTasks are those of an Env that could rest, in the order in which they were listed. A call does not
// move its task in the list, since that would cost cache misses at both neighbours.
type awakeTasks struct {
	// A task that has rested before will most likely wait again, and so rests sooner than a brisk one.
	brisk, waiting chain.List[folded, *folded]
	count          int
	nowMs          int64 // The time of the latest command or fact.

	// These are all zero.
	spare       []*folded
	spareClaims []*claim
}

// restsSoonerBy still lets a step's last Commit, its Finish and the next Begin share one folding.
const restsSoonerBy = 5

func (a *awakeTasks) listOf(t *Task) *chain.List[folded, *folded] {
	if t.resting.hasRested {
		return &a.waiting
	}
	return &a.brisk
}

// maxAwake bounds the list while no time passes, as when tasks are only loaded or read.
const maxAwake = 8192

// restingTask is what a task that rests can say without its state.
type restingTask struct {
	lastFence                    uint64
	firstCallMs                  int64 // When its oldest CLAIMED claim was granted, if it has one.
	attempts                     int32
	openStep                     taskstore.Mark // Of a step that is not finished, if it has one.
	attemptID                    taskstore.Mark // Of one of its live attempts, if it has any.
	live, hasRested, hasOpenStep bool
}

func attemptMark(id string) taskstore.Mark { return taskstore.MarkOf(xxhash.Sum64String(id)) }

func (t *taskState) rests() bool { return t.folded == nil }

// enter begins each exported method that needs the task's state, and leave must end it.
func (t *Task) enter() {
	if t.rests() {
		t.wake()
	}
	t.inCall = true
}

func (t *Task) wake() {
	t.folded = t.env.awake.takeSpare()
	t.useRoom()
	t.folder().refoldFrom(t.takeShortcut())
}

func (t *Task) leave() {
	awake := &t.env.awake
	t.archivist().copyNames()
	t.env.chunks.Release()
	t.env.recalled.judging, t.env.recalled.notArchived, t.env.written, t.env.joined = false, slot{}, writtenFact{}, joinedView{}
	t.inCall, t.usedMs = false, awake.nowMs
	switch mayRest := t.mayRest(); {
	case mayRest && t.listedFor == nil:
		awake.add(t)
	case !mayRest:
		awake.remove(t)
	}
	// A call lists at most one task, so looking at two lets a list shrink.
	afterMs := t.env.tuning().RestAfterMs
	for range 2 {
		awake.restOldest(awake.brisk.First(), afterMs)
		awake.restOldest(awake.waiting.First(), afterMs/restsSoonerBy)
	}
}

// mayRest reports that the state is quick to fold again, and that a Save has only facts to write.
func (t *Task) mayRest() bool {
	small := t.facts < t.env.tuning().RestingFacts && t.archive == nil && t.history.Whole() && !t.archivist().summaryDue()
	return small && t.closure == nil && t.upkeepMs == 0 && t.dueAtMs() == 0 && !t.Stalled()
}

// Rest gives up the folded state at once, if the task is small. It is for one that will not be used soon,
// or is about to be dropped. It changes no answer.
func (t *Task) Rest() {
	if t.rests() || t.inCall || !t.mayRest() {
		return
	}
	t.env.awake.remove(t)
	t.resting = restingTask{lastFence: t.lastFence, firstCallMs: math.MaxInt64, attempts: int32(t.Attempts()), live: t.Live(), hasRested: true}
	for c := range t.activeClaims(anyClaimed, oldestFirst) {
		t.resting.firstCallMs = min(t.resting.firstCallMs, t.bornMs+c.claimedMs)
	}
	for s := range t.steps.Values() {
		if s.live() {
			t.resting.attemptID = taskstore.MarkOf(s.attemptIDs[len(s.attemptIDs)-1])
		}
		if !s.done() && (!s.live() || !t.resting.hasOpenStep) { // One with no attempt is the likelier to be retried.
			t.resting.openStep, t.resting.hasOpenStep = taskstore.StepMark(s.name), true
		}
	}
	for c := range t.claims.Values() {
		t.dropClaim(c)
	}
	t.env.awake.keepSpare(t.folded)
	t.folded = nil
}

// maxSpare covers the tasks that come to rest together, as those of one entry do. Beyond leastSpare, there is at
// most one for every two that are awake, or the collector would go on reading those of a burst that is over.
const leastSpare, maxSpare = 64, 1024

func (a *awakeTasks) keepSpare(f *folded) {
	*f = folded{}
	if len(a.spare) < min(max(a.count/2, leastSpare), maxSpare) {
		a.spare = append(a.spare, f)
	}
}

func (a *awakeTasks) takeSpare() *folded {
	last := len(a.spare) - 1
	if last < 0 {
		return new(folded)
	}
	f := a.spare[last]
	a.spare[last], a.spare = nil, a.spare[:last]
	return f
}

// dropClaim takes a claim to which nothing will refer again. Its memory may then serve any task.
func (t *taskState) dropClaim(c *claim) {
	*c = claim{}
	if a := &t.env.awake; c != &t.room.claim && len(a.spareClaims) < leastSpare {
		a.spareClaims = append(a.spareClaims, c)
	}
}

func (t *taskState) newClaim() *claim {
	a := &t.env.awake
	last := len(a.spareClaims) - 1
	if last < 0 {
		return new(claim)
	}
	c := a.spareClaims[last]
	a.spareClaims[last], a.spareClaims = nil, a.spareClaims[:last]
	return c
}

func (a *awakeTasks) add(t *Task) {
	t.listedFor, t.listedMs = t, a.nowMs
	a.listOf(t).Push(t.folded)
	a.count++
}

// remove does nothing if the task is not listed.
func (a *awakeTasks) remove(t *Task) {
	if t.listedFor != nil {
		t.listedFor = nil
		a.listOf(t).Remove(t.folded)
		a.count--
	}
}

// restOldest looks at the first task of a list, if any, once that has been listed for afterMs. One that was used meanwhile goes to the back.
func (a *awakeTasks) restOldest(first *folded, afterMs int64) {
	passed := func(ms int64) bool { return max(a.nowMs-ms, ms-a.nowMs) >= afterMs } // Clocks may go back.
	crowded := a.count > maxAwake
	if first == nil || !crowded && !passed(first.listedMs) {
		return
	}
	t := first.listedFor
	a.remove(t)
	if crowded || passed(t.usedMs) {
		t.Rest()
	} else {
		a.add(t)
	}
}
