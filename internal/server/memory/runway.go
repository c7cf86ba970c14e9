package memory

const (
	pieceBytes = 16 * mib
	// A heap that gains less than this between two looks can touch its own pages.
	briskGrowth = mib / 2
	// The runway is as long as the heap would need for this many looks, and one piece more.
	looksAhead = 4
	// Touching is slow, and the governor does nothing else meanwhile. After a long look the heap would
	// seem to have grown fast, and would be given a still longer runway.
	mostPiecesPerLook = 2
)

// A runway touches memory just before a growing heap reaches it. The kernel clears each page on its
// first use, which would otherwise stop a shard for up to a millisecond at a time, just when load rises.
// The runtime takes the lowest free addresses first, so the heap's size says where it will grow.
type runway struct {
	starts  []uintptr // of the pieces, which all lie within the heap's budget
	touch   func(start uintptr)
	held    int64 // the heap's size at the last look
	touched int   // pieces
}

// keepAhead takes the heap's size, and the one at which the next collection will stop its growth.
func (r *runway) keepAhead(held, goal int64) {
	growth, reached := held-r.held, int(held/pieceBytes)
	r.held = held
	if growth < 0 || r.touched < reached { // What the runtime gives back must be touched again.
		r.touched = reached
	}
	if growth < briskGrowth {
		return
	}
	foreseen := min(held+looksAhead*growth, max(held, goal))
	wanted := min(int(foreseen/pieceBytes)+2, r.touched+mostPiecesPerLook, len(r.starts))
	for ; r.touched < wanted; r.touched++ {
		r.touch(r.starts[r.touched])
	}
}
