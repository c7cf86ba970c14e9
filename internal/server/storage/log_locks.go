package storage

import "sync"

// locks let a node's loops share one Log. Take apart before mu.
type locks struct {
	// mu guards the Log and all its GroupLogs. Each exported method holds it.
	mu sync.Mutex
	// apart keeps Seal and Compact out of Together.
	apart sync.RWMutex
}

// Together runs f with no Seal and no Compact in between its calls, so all that it stages is in
// one atomic frame. It holds up the writes of all groups, so f must be quick, and must not call
// Together.
func (g *GroupLog) Together(f func()) {
	g.apart.RLock()
	defer g.apart.RUnlock()
	f()
}
