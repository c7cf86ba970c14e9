package memory

import (
	"math"
	"time"
)

const (
	// A piece is one huge page. Its core does nothing else while it is touched.
	pieceBytes = 2 * mib
	// No piece is begun after this much of a look.
	touchFor = 5 * time.Millisecond
	// Room that only makes collections rarer gets this much of a look, on average. That is about 300 MiB a second
	// where the kernel need only clear the pages, and next to nothing where a host must find them.
	touchSpareFor = time.Millisecond
	// A heap that is this much smaller than it was has given memory back.
	shrunkBy = 16 * mib
)

// A runway touches memory before the heap grows into it. The kernel clears each page on its first use, and a
// virtual machine's host may have to find it first: 2 MiB took 14 ms. A shard that met those waits would stall,
// just when load rises. The runtime takes the lowest free addresses first, so the heap's size says where it will grow.
type runway struct {
	starts    []uintptr // of the pieces, which all lie within the heap's budget
	touch     func(start uintptr)
	held      int64         // the heap's size at the last look
	touched   int           // pieces
	overdrawn time.Duration // of touchSpareFor
}

// extend takes the heap's size, and the one that it should be free to reach.
func (r *runway) extend(held, wanted int64) {
	if reached := int(held / pieceBytes); held < r.held-shrunkBy || r.touched < reached {
		r.touched, r.held = reached, held // What the runtime gives back must be touched again.
	}
	r.held = max(r.held, held)
	for began := time.Now(); r.end() < wanted && time.Since(began) < touchFor; r.touched++ {
		r.touch(r.starts[r.touched])
	}
}

// extendSlowly may follow extend, for a larger size that can wait.
func (r *runway) extendSlowly(wanted int64) {
	for r.overdrawn = max(r.overdrawn-touchSpareFor, 0); r.end() < wanted && r.overdrawn < touchSpareFor; r.touched++ {
		began := time.Now()
		r.touch(r.starts[r.touched])
		r.overdrawn += time.Since(began)
	}
}

// end is the size to which the heap can grow without touching anything. Past the last piece there is nothing to wait for.
func (r *runway) end() int64 {
	if r.touched >= len(r.starts) {
		return math.MaxInt64
	}
	return int64(r.touched) * pieceBytes
}
