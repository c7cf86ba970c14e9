package backup

import (
	"context"
	"sync"

	"intentledger/internal/server/facts"
)

// What a restore and a standby share of loading histories into a cluster.

const (
	// loadBytes of histories make one entry of a partition's log. One task's changes stay together up to
	// mostLoadBytes, so that a standby which is promoted meanwhile has no half of a command.
	loadBytes, mostLoadBytes = 256 << 10, 3 << 20
	maxUnsavedAtNode         = 64 << 20
)

// A batcher gathers changes for one partition into entries.
type batcher struct {
	level   uint32
	send    func(entry []byte) error
	changes []facts.Change
	size    int
}

// add may send an entry. The caller must take and send the last.
func (b *batcher) add(c change) error {
	if b.size > 0 && b.size+len(c.Facts) > mostLoadBytes || b.size >= loadBytes && keyOf(c.Change) != keyOf(b.changes[len(b.changes)-1]) {
		if err := b.send(b.take()); err != nil {
			return err
		}
	}
	b.changes, b.size = append(b.changes, c.Change), b.size+changeBytes+len(c.Facts)
	return nil
}

func (b *batcher) take() []byte {
	entry := facts.Entry{Level: b.level, Changes: b.changes}
	b.changes, b.size = b.changes[:0], 0
	return entry.Encode()
}

// A storeGate holds up all loads while a node's store is far behind its log. Nothing else
// would: a log takes writes faster than a store, and the difference waits in the node's memory.
type storeGate struct {
	mu sync.RWMutex // Locked for writing while a store catches up.
}

type unsaved interface{ GetUnsavedBytes() uint64 }

// load calls send once to load an entry, and then with onlyAsk for as long as the node is behind.
func (g *storeGate) load(ctx context.Context, send func(onlyAsk bool) (unsaved, error)) error {
	g.mu.RLock()
	response, err := send(false)
	g.mu.RUnlock()
	if err != nil || response.GetUnsavedBytes() <= maxUnsavedAtNode {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for {
		response, err := send(true)
		if err != nil || response.GetUnsavedBytes() <= maxUnsavedAtNode {
			return err
		}
		if err := sleep(ctx, retryPause); err != nil {
			return err
		}
	}
}
