package backup

import (
	"context"
	"sync"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
)

// What a restore and a standby share of loading histories into a cluster.

const (
	// loadBytes of histories make one entry of a partition's log.
	loadBytes = 256 << 10
	// An entry grows up to mostLoadBytes so as to end with a whole request. That is just under what a node takes in one
	// message, and over what a task can gain at one moment: the largest request, and the 2 MiB that may be uncommitted before it.
	mostLoadBytes    = limits.MaxRequestBytes + 3<<20
	maxUnsavedAtNode = 64 << 20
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
	if b.size == 0 || b.size+len(c.Facts) <= loadBytes {
		b.hold(c.Change)
		return nil
	}
	size, err := b.restOfRequest(c.Change)
	if err != nil {
		return err
	}
	if size > 0 && b.size+size <= mostLoadBytes {
		rest := c.Change
		rest.Facts, c.Facts, c.Offset = c.Facts[:size], c.Facts[size:], c.Offset+uint64(size)
		if b.hold(rest); len(c.Facts) == 0 {
			return nil
		}
	}
	err = b.send(b.take())
	b.hold(c.Change)
	return err
}

// restOfRequest returns how many of next's leading bytes may be of the same request as the last change. A store cuts histories
// between any two facts, and a standby that is promoted between two entries must have no half of a request.
func (b *batcher) restOfRequest(next facts.Change) (int, error) {
	last := b.changes[len(b.changes)-1]
	if !continues(last, next) {
		return 0, nil
	}
	return ledger.RestOfMoment(last.Offset, last.Facts, next.Facts)
}

func (b *batcher) hold(c facts.Change) {
	b.changes, b.size = append(b.changes, c), b.size+changeBytes+len(c.Namespace)+len(c.Task)+len(c.Facts)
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
