package nodes

import (
	"sync"
	"time"
)

// The generator borrows a frozen node's cores, since the workers that reconnect would have had
// machines of their own. It waits until the failover is over, and leaves before the node wakes.
const borrowAfter, returnAhead = time.Second, 500 * time.Millisecond

// loans are the cores that the generator has borrowed.
type loans struct {
	mu   sync.Mutex
	lent map[*process][]int
}

// borrow lends a process's cores to the generator for most of a pause.
func (l *loans) borrow(p *process, cpus []int, pause time.Duration) {
	if len(cpus) == 0 || pause < 2*(borrowAfter+returnAhead) {
		return
	}
	time.AfterFunc(borrowAfter, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !p.ended.Load() {
			l.lent[p] = cpus
			_ = useCPUs(cpus, true) // If it fails, the generator's lateness shows it.
		}
	})
	time.AfterFunc(pause-returnAhead, func() { l.giveBack(p) })
}

func (l *loans) giveBack(p *process) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if cpus, lent := l.lent[p]; lent {
		delete(l.lent, p)
		_ = useCPUs(cpus, false)
	}
}
