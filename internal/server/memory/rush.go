package memory

import (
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
			collect(h)
		}
	})
}

// mayFillInRush is true once garbage has taken a third of its room.
func (h heap) mayFillInRush() bool { return 3*h.objects > 2*h.live+h.goal }
