package ledger

import "unsafe"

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
	return Touch(t.folded) + touchBytes(t.shortcut) + touchBytes(t.history.AroundEnd(6*cacheLine))
}
