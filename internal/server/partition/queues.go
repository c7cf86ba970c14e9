package partition

import (
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
)

// A queue with no worker has only slow timers, and there may be thousands. Those take turns, so that each is ticked once in this many ticks.
const ticksPerRound = 100

// ownedQueue is the chores of a provider that this partition hands out.
type ownedQueue struct {
	*chores.Queue
	provider chores.Provider
	busy     bool // It is in the list of that name.
}

// owning is a leader's queues.
type owning struct {
	queues    map[chores.Provider]*ownedQueue
	workers   map[chores.Provider]*workersSeen // has the queues' keys
	providers []chores.Provider                // the queues' keys, in a fixed order
	busy      []*ownedQueue                    // are ticked in every tick
	turn      int                              // in providers
}

// queue returns the chores of a provider that exists, though this node may not have heard of it yet.
func (l *leadership) queue(namespace, name string) *chores.Queue {
	queue := l.queues[chores.Provider{Namespace: namespace, Name: name}]
	if queue == nil {
		queue = l.addQueue(chores.Provider{Namespace: strings.Clone(namespace), Name: strings.Clone(name)})
	}
	l.stir(queue)
	return queue.Queue
}

func (l *leadership) addQueue(p chores.Provider) *ownedQueue {
	queue := chores.NewQueue(l.id, l.host.Now(), func() *v1.SetProviderRequest { return l.Settings(p) }, l.host.UnixMs)
	queue.Yield(l.yieldsUntil)
	if l.standsInFor(p) {
		queue.AwaitWorkers(l.host.Now())
	} else if l.awaitsWorkers() {
		queue.AwaitWorkers(l.beganAt)
	}
	l.queues[p], l.workers[p] = &ownedQueue{Queue: queue, provider: p}, &workersSeen{cancellerAt: l.host.Now()}
	l.providers = append(l.providers, p)
	return l.queues[p]
}

func (o *owning) stir(queue *ownedQueue) {
	if !queue.busy {
		queue.busy, o.busy = true, append(o.busy, queue)
	}
}

func (l *leadership) tickQueues(now time.Duration) {
	for range (len(l.providers) + ticksPerRound - 1) / ticksPerRound {
		l.turn = (l.turn + 1) % len(l.providers)
		l.stir(l.queues[l.providers[l.turn]])
	}
	// Findings go to all partitions, so this one's writes are a sample of theirs.
	hasRoom, count := l.replica.CommitsPromptly(), len(l.queues)
	for _, queue := range l.busy {
		queue.SetLedgerHasRoom(hasRoom)
		queue.Tick(now)
	}
	l.busy = slices.DeleteFunc(l.busy, func(queue *ownedQueue) bool {
		queue.busy = queue.HasWorkers()
		if queue.Idle(now) && l.standsInFor(queue.provider) { // The next outage needs a new queue, which awaits its workers.
			delete(l.queues, queue.provider)
			delete(l.workers, queue.provider)
		}
		return !queue.busy
	})
	if len(l.queues) < count {
		l.providers = slices.DeleteFunc(l.providers, func(p chores.Provider) bool { return l.queues[p] == nil })
	}
}
