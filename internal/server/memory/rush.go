package memory

import (
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A node that is lost often takes workers along. Their retries and replacements all come a lease later, and a
// collection in that second triples its waits. The lull begins once the failover's backlog has cleared.
const lullBeginsAfter = 1500 * time.Millisecond

var rushExpected atomic.Bool

// ExpectRush says that another node has just been lost. A collection that might fall in the rush is done before it.
func ExpectRush() {
	if rushExpected.Swap(true) {
		return
	}
	time.AfterFunc(lullBeginsAfter, func() {
		defer rushExpected.Store(false)
		if h := readHeap(); h.mayFillInRush() {
			if h.hasSlackWithin(uint64(debug.SetMemoryLimit(-1))) {
				fillRoom(h)
			}
			collect(h)
		}
	})
}

// filled counts the bytes of fillRoom, which are no sign of how fast garbage comes.
var filled struct {
	sync.Mutex
	bytes uint64
	// others is all else that was allocated. It is kept from going back, since the runtime counts the last fillers late.
	others uint64
}

// fillRoom makes the heap look as full as it is at any other collection. The runtime gives back what was not in use
// at its last one. That memory would have to be touched again in the rush, and would have lost its huge pages.
func fillRoom(h heap) {
	const fillerBytes = 8 << 10 // One of the runtime's pages. Larger ones would leave the gaps between live objects empty.
	filled.Lock()
	defer filled.Unlock()
	for size := h.objects; 100*size < (100-collectAt)*h.live+collectAt*h.goal; size += fillerBytes {
		var filler strings.Builder
		filler.Grow(fillerBytes) // Unlike make, this does not clear them.
		runtime.KeepAlive(&filler)
		filled.bytes += fillerBytes
	}
}

// hasSlackWithin reports that fillRoom cannot make memory seem short. The runtime may begin to mark
// when 70% of the room is used, and the fillers after that then count as live.
func (h heap) hasSlackWithin(limit uint64) bool { return (4*h.live+h.goal)/5 < limit/2 }

// mayFillInRush is true once garbage has taken a third of its room.
func (h heap) mayFillInRush() bool { return 3*h.objects > 2*h.live+h.goal }
