package ledger

import (
	"unsafe"

	"intentledger/internal/server/prefetch"
)

// A task that has waited seconds for its agent is in none of the processor's caches, and a
// command would wait for each of its parts in turn. Misses that do not depend on each other
// overlap, though. So a caller with many commands first warms all their tasks, a layer at a time.
//
// The functions here change nothing. Their results only keep the compiler from dropping the loads.

const cacheLine = 64

// Touch reads a byte of each cache line of a value, which may be nil.
func Touch[T any](value *T) byte {
	if value == nil {
		return 0
	}
	return touchBytes(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

func touchBytes(b []byte) (sum byte) {
	for i := 0; i < len(b); i += cacheLine {
		sum += b[i]
	}
	return sum
}

// Warm touches what the task's next command will most likely use: its folded state, and
// the history around its end. The task itself should have been touched.
func (t *Task) Warm() byte {
	return Touch(t.folded) + touchBytes(t.shortcut) + touchBytes(t.history.Around(6*cacheLine, 6*cacheLine))
}

// PrefetchOutline starts to load what Prefetch and BetweenSteps read.
func (t *Task) PrefetchOutline() {
	if !t.rests() {
		prefetch.From(t.folded, unsafe.Offsetof(folded{}.room))
	}
}

// Prefetch is Warm that does not wait, for a command of so many bytes. One that ends a call or a step also reads its step's facts.
func (t *Task) Prefetch(ends bool, size int) {
	const stepBytes, mostNewBytes = 12 * cacheLine, 16 * cacheLine
	back := cacheLine
	if ends || t.rests() {
		back = stepBytes
	}
	prefetch.Bytes(t.history.Around(back, min(size, mostNewBytes)))
	if t.rests() {
		prefetch.Bytes(t.shortcut)
		return
	}
	prefetch.From(&t.room, unsafe.Offsetof(t.room.finished))
	prefetch.Slice(t.finished[:min(len(t.finished), len(t.room.finished))])
	prefetch.Slice(t.slots.flat[:min(len(t.slots.flat), len(t.room.slots))])
	prefetch.Bytes(t.history.Start()) // The names of budgets mostly lie there.
}

// BetweenSteps reports, at no cost, that a task has no step in memory: no Begin is then a repeat or a retry.
func (t *Task) BetweenSteps() bool { return !t.rests() && t.steps.Len() == 0 }
