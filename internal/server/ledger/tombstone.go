package ledger

import (
	"cmp"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// A tombstone is all that is left of a task after its retention period, with its closure and
// a few totals. Its record takes the place of the first chunk, so one Get finds either.
// The task's other records are deleted in the same write, and then erased from the files.
type tombstone struct {
	shrunkAtMs int64
	// From level 8: the Unix time of its earliest entry, if that was recorded afterwards and is from before the task began. Or 0.
	datedFromMs uint64
	// The store may still have dead records. This differs between replicas. Only format 1, which
	// deleted them some at a time, stored it as true.
	leftovers bool
}

const datedFromTag = 0xea

// codeTombstone handles the part of the record that is the same on every replica. The tag
// comes before it, and leftovers, as a bool, after it.
func (t archivist) codeTombstone(c *codec) {
	c.Int(&t.bornMs)
	c.Int(&t.tomb.shrunkAtMs)
	c.Uint(&t.lastFence)
	c.Uint(&t.lastEffect)
	t.closure.code(c)
	t.codeSkippedFences(c)
	history.Optional(c, datedFromTag, &t.tomb.datedFromMs)
	t.codePositions(c)
}

func (t archivist) restoreTombstone(record []byte) {
	t.tomb, t.closure = &tombstone{}, &closure{}
	c := history.Decoder(record[1:])
	t.codeTombstone(&c)
	c.Bool(&t.tomb.leftovers)
}

// shrinksAtMs is 0 unless the retention period is running, or has run.
func (t *taskState) shrinksAtMs() int64 {
	cl := t.closure
	if cl == nil || cl.retentionMs == 0 || cl.cursor > 0 || t.active.count > 0 || t.Stalled() {
		return 0
	}
	return max(t.bornMs+cl.changedMs+int64(cl.retentionMs), 1)
}

// mostEffectsDated bounds what an erasure reads. A task with more may have had entries of any earlier time.
const mostEffectsDated = 1000

// datedFromMs is for the tombstone that the task is about to become, or has been given.
func (x *call) datedFromMs() uint64 {
	switch {
	case x.tomb != nil:
		return x.tomb.datedFromMs
	case x.env.Level < wire.EvidenceLevel:
		return 0
	case x.lastEffect > mostEffectsDated:
		return 1
	}
	earliest := x.bornMs
	for _, at := range x.effectsAfter(0, mostEffectsDated) {
		var commit fact
		x.read(at, &commit)
		if commit.status.origin != 0 { // Only an import can be older than its task.
			d := x.claimAt(commit.claim).details()
			earliest = min(earliest, cmp.Or(d.madeAtMs, earliest), cmp.Or(d.undoneAtMs, earliest))
		}
	}
	if earliest == x.bornMs {
		return 0
	}
	return uint64(earliest)
}

func (x *call) shrink() {
	datedFromMs := x.datedFromMs()
	x.closure.note = ""
	x.history, x.task.shortcut, x.id = history.Buffer{}, nil, 0
	*x.folded = folded{
		wakefulness: x.wakefulness,
		tomb:        &tombstone{shrunkAtMs: x.unixMs, datedFromMs: datedFromMs, leftovers: true},
		totals: totals{
			bornMs: x.bornMs, lastFence: x.lastFence, skippedFences: x.skippedFences,
			lastEffect: x.lastEffect, closure: x.closure, positions: x.positions,
		},
	}
}

// mostTombstoneBytes bounds a tombstone's record, besides its accounts' positions. It is kept for ever.
const mostTombstoneBytes = 64

// fitTombstone cuts the name of the key that closed the task, if it is too long. About 30 bytes usually fit.
func (x *call) fitTombstone() {
	const cutMark, tagAndLeftovers = "…", 2
	var whole, positions codec
	x.task.archivist().codeTombstone(&whole)
	x.task.archivist().codePositions(&positions)
	name := x.closure.actor
	if excess := tagAndLeftovers + len(whole.Buf) - len(positions.Buf) - mostTombstoneBytes; excess > 0 && name != "" {
		x.closure.actor = strings.ToValidUTF8(name[:max(len(name)-excess-len(cutMark), 0)], "") + cutMark
	}
}

// refuseRead keeps a tombstone from passing for an empty task.
func (t *Task) refuseRead() *v1.Result {
	x := call{rulebook: t.rulebook(), answer: true}
	return x.refuse(v1.Reason_REASON_CLOSED, nil,
		"%s was closed, and its retention period is over; only a tombstone is left, with no effects or history", t.key.Name)
}

// Purging reports that a tombstone has yet to take the place of the task's records.
func (t *Task) Purging() bool { return t.Shrunk() && t.tomb.leftovers }

// saveTombstone deletes all at once. A follower saves only after it applies an entry, so it could
// be left with the rest for ever.
func (t archivist) saveTombstone(w Writer) {
	w.Erase(t.key.FamilyKey(0), t.key.FamilyKey(0xff))
	t.tomb.leftovers = false
	c := codec{Buf: []byte{taskstore.TombstoneTag}}
	t.codeTombstone(&c)
	c.Bool(&t.tomb.leftovers)
	w.Put(taskstore.ChunkKey(t.key, 0), c.Buf)
}

// nextUpkeepMs is 0 if the task needs none.
func (t archivist) nextUpkeepMs() int64 {
	switch {
	case t.Stalled():
		return 1
	case t.tomb != nil && !t.tomb.leftovers:
		return 0
	}
	return cmp.Or(t.shrinksAtMs(), t.dueAtMs())
}

func (t archivist) saveUpkeep(w Writer) {
	next := t.nextUpkeepMs()
	if next == t.upkeepMs {
		return
	}
	if t.upkeepMs != 0 {
		w.Delete(taskstore.UpkeepKey(t.upkeepMs, t.key))
	}
	t.upkeepMs = next
	if next != 0 {
		w.Put(taskstore.UpkeepKey(next, t.key), nil)
	}
}

// PutOff returns the time under which the task is listed for its retention or its deadline, and for how much longer
// its partition must serve before that counts as come.
func (t *Task) PutOff(served *wire.SeenTime, units ...*v1.KindUnit) (listedMs, leftMs int64) {
	var sinceMs int64
	switch {
	case t.rests() || t.tomb != nil:
		return 0, 0
	case t.shrinksAtMs() != 0 && t.Describe(units...).Closure.ShrinksAtMs == 0: // What frees an endless slot also lists the task under another time.
		return t.shrinksAtMs(), msPerUnit[v1.SpanUnit_SPAN_UNIT_DAYS]
	case t.closure != nil:
		listedMs, sinceMs = t.shrinksAtMs(), t.bornMs+t.closure.changedMs
	default:
		listedMs, sinceMs = t.dueAtMs(), t.due.GetSetAtMs()
	}
	return listedMs, max(listedMs-sinceMs-clock.PassedMs(served, sinceMs), 0)
}

// Lifetime is for a tombstone. It returns the Unix times of the task's first entry or fact, of its last fact, and of its erasure.
func (t *Task) Lifetime() (firstMs, lastMs, erasedMs int64) {
	return cmp.Or(int64(t.tomb.datedFromMs), t.bornMs), t.bornMs + t.closure.changedMs, t.tomb.shrunkAtMs
}
