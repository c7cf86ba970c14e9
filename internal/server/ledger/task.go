package ledger

import (
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Task is the state of one task.
//
// A step or claim is resident, which means held in steps or claims, if it is live or active
// or has changed since the last summary, unless it is in the finished index. Any other is in the archive.
// A lookup tries the residents first, and may return a copy from that index or the archive, which
// only fold makes resident. So their record of something resident is never read, and may be stale.
type Task struct {
	// Keeper is for whoever holds the task, to find its own record from an Observer.
	Keeper any

	env     *Env
	key     Key
	history history
	archive *archive // Nil until the task has a summary.
	totals
	tomb     *tombstone // Nil until the task has shrunk.
	upkeepMs int64      // Under which the store lists it for upkeep, or 0.

	steps    table[string, step]
	claims   table[token, claim]
	slots    slotIndex // Of the claims that hold a slot.
	active   activeClaims
	live     ordered[step] // By their attempts.
	finished []finishedEntry
	weight   int      // Bytes of the residents, roughly.
	effects  []offset // The facts of the newest effects, up to lastEffect.
	facts    int      // Since the last summary.

	room room
}

// room is where a task's parts start out, so that an ordinary one is a single object.
type room struct {
	step     step  // Free while its epoch is 0.
	claim    claim // Free while it has no offset.
	steps    [1]cell[string, step]
	claims   [1]cell[token, claim]
	active   [1]cell[offset, claim]
	live     [1]cell[offset, step]
	blocks   [3]block
	slots    [6]slotEntry
	effects  [6]offset
	finished [12]finishedEntry
}

// totals are the results of the whole history, which a summary therefore stores.
type totals struct {
	bornMs          int64 // Unix time of the first fact. All other times count from it.
	lastFence       uint64
	skippedFences   uint64 // How many of those up to lastFence a hold has jumped over.
	lastEffect      uint64
	settingsVersion uint64
	firstSettings   offset // 0 too if they lie before a summary of format 1.
	stepGate        bool
	budgets         []budget // By name.
	graph           *graph   // Nil unless some claim needs or follows another.
	closure         *closure // Nil while the task is open.
	// A bit for each span class that was ever claimed without a subject, and with one.
	bareClasses, subjectClasses uint16
	version                     uint8 // Of the first fact, which is read for it: no summary has it.
}

// New returns a task that is known to have no records. It does not read the store until it
// has been saved.
func New(env *Env, key Key) *Task {
	t := &Task{}
	t.Init(env, key)
	return t
}

// Init is New for a zero task within something else, which must not be copied afterwards.
func (t *Task) Init(env *Env, key Key) {
	t.env, t.key = env, key
	r := &t.room
	t.steps.flat, t.claims.flat, t.history.blocks = r.steps[:0], r.claims[:0], r.blocks[:0]
	t.active.few.flat, t.live.flat = r.active[:0], r.live[:0]
	t.slots.flat, t.effects, t.finished = r.slots[:0], r.effects[:0], r.finished[:0]
}

// Key names the task.
func (t *Task) Key() Key { return t.key }

// Empty reports that nothing was ever recorded.
func (t *Task) Empty() bool { return t.history.end == 0 && t.tomb == nil }

// Live reports whether the task has a live attempt, or a claim that is CLAIMED, unresolved,
// DUPLICATE, watched, pending, unfounded or disputed.
func (t *Task) Live() bool { return t.Attempts() > 0 || t.active.count > 0 }

// Attempts counts the live ones.
func (t *Task) Attempts() int { return t.live.len() }

// Footprint is roughly the task's bytes of memory.
func (t *Task) Footprint() int {
	n := taskWeight + t.weight + t.history.resident + 8*len(t.effects) + 32*len(t.finished) + t.graph.weight() + 256*len(t.history.remembered)
	if t.closure != nil {
		n += len(t.closure.note)
	}
	if t.archive != nil {
		n += 8 * len(t.archive.filter.words)
	}
	return n
}

// A call is one command being applied. Its methods return nil unless answer is set.
type call struct {
	*Task
	unixMs       int64
	actor        string // The name of the key that sent it, if that is to be recorded.
	answer       bool
	waitable     bool // It was refused for a reason that may pass.
	stepFinished bool
	moved        []*claim // Those that followMoves has yet to look at.
	told         int      // Dependents that it has told of a lost base.
}

// Apply judges a prepared writing operation, an Expiry, a Settlement, an import, a close or an upkeep.
// The last two succeed with an empty Result. Apply keeps no reference into cmd. The caller
// has checked that a Claim's provider exists. An Expiry is answered like a Release, an import
// like a Resolve, and a Settlement like a Settle of one finding.
func (t *Task) Apply(cmd *wire.Command, unixMs int64, answer bool) Outcome {
	defer t.history.release()
	before, upkeepIsComing := t.history.end, t.Stalled() && cmd.GetReview().GetUpkeep() == ""
	x := &t.env.call
	*x = call{Task: t, unixMs: unixMs, actor: cmd.Actor, answer: answer}
	defer func() { *x = call{} }() // Or it would keep the task and the command in memory.
	result := x.perform(cmd)
	if x.stepFinished {
		t.packFinished()
	}
	changed := t.history.end != before
	return Outcome{
		Result: result, Blocked: x.waitable && cmd.GetOp().WaitMs() > 0, Changed: changed,
		NeedsUpkeep: changed && !upkeepIsComing && t.Stalled(),
	}
}

func (x *call) perform(cmd *wire.Command) *v1.Result {
	if x.fencing() {
		x.fenceAhead(cmd)
	}
	request := cmd.Request()
	if apply := OperationOf(request).apply; apply != nil {
		return apply(x, request)
	}
	// The rest are a leader's own commands.
	switch {
	case cmd.GetExpiry() != nil:
		return x.endIfLive(cmd.GetExpiry().Attempt, causeExpired)
	case cmd.GetSettlement() != nil:
		return x.settle(cmd.GetSettlement())
	case cmd.GetReview() != nil && request == nil:
		return x.upkeep()
	}
	panic(fmt.Sprintf("ledger: %T %T is not a write to a task", cmd.Kind, request))
}

// Blocked reports whether applying cmd now would leave it Blocked and change nothing. It is
// false for a waiting cancel whose claim has been found, since that cancel must be logged.
func (t *Task) Blocked(cmd *wire.Command) bool {
	defer t.history.release()
	if cmd.GetOp().WaitMs() == 0 || t.fencing() {
		return false
	}
	request := cmd.Request()
	blocked := OperationOf(request).blocked
	return blocked != nil && blocked(t, request)
}

// Repeats reports whether r has been granted, and its attempt is live. It reads no store.
func (t *Task) Repeats(r *v1.BeginRequest) bool {
	return judgeBegin(t.steps.get(r.Step), r) == beginRepeated
}

// A ReplayCursor is how far Replay has come in a task. The zero value is the start.
type ReplayCursor struct{ attempt, claim offset }

// Replay tells a new leader's observer of all that makes the task Live, oldest first: of up to limit
// attempts and claims in each call. The task must not change until it is done.
func (t *Task) Replay(o Observer, from *ReplayCursor, limit int) (done bool) {
	for ; limit > 0; limit-- {
		s := t.live.next(from.attempt, oldestFirst)
		if s == nil {
			break
		}
		from.attempt = oldestFirst.beyond(s.began)
		o.AttemptBegan(t, s.name, s.epoch, s.leaseMs)
	}
	for ; limit > 0; limit-- {
		c := t.nextActive(anyActive, from.claim, oldestFirst)
		if c == nil {
			return true
		}
		from.claim = oldestFirst.beyond(c.at)
		o.ClaimMoved(t, t.brief(c))
	}
	return false
}
