package partition

import (
	"errors"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
)

// A loader reads tasks into the cache beside the loop: for a leader's requests, or for the entries
// that a follower is about to fold.
//
// It only ever saves the loop a read. Whatever goes wrong, the load ends without its
// task, and the cache then reads it on the loop and reports any damage in the usual way.
//
// A task that is not in memory has no unsaved change. So what was read is current, unless the task
// was in memory at some time since it was wanted, or the loader has been closed. In either case the
// store may have changed under the read, and the result is dropped.
type loader struct {
	cache   *cache
	replica loadHost
	evict   func() (excess int)
	ended   func(ledger.Key) // hears once of each load

	loads map[ledger.Key]*load
	// Most loads are of new tasks, and must not wait behind a burst of reads or of big tasks. So
	// each of these has a batch out at a time. A load starts as small, until it proves otherwise.
	small, big [purposes]loadQueue
	closed     bool
}

// loadHost is what a loader needs of a replica.
type loadHost interface {
	Fetch(read func(), done func())
	FetchBig(read func(), done func())
	Start(job replica.Job, step func() (done bool))
}

type purpose int

const (
	forWrite purpose = iota
	forRead
	// forLater is only worth its memory if the task is small.
	forLater
	purposes
)

const (
	smallTaskBytes = 64 << 10
	// A batch ends at either of these, so that it keeps none of the host's readers for long.
	batchTasks, batchBytes = 256, 256 << 10
	// Tasks that are loaded and not yet served cannot be evicted. No batch starts while they put the
	// cache this far over its limit. Small writes may go further, so that the others never stop them.
	maxExcess, maxExcessForSmallWrites = 4 << 20, 8 << 20
)

type loadQueue struct {
	waiting   []*load
	out       []*load // the first of those, while a reader has them
	onlySmall bool
	overflow  *loadQueue // for those that prove big, or nil if they are given up
	maxExcess int
}

type load struct {
	key       ledger.Key
	overtaken bool // The task has come into memory in another way.

	// The rest belongs to the reader while the load is out.
	entry  *entry // nil unless it was read whole
	tooBig bool
}

func newLoader(c *cache, host loadHost, evict func() (excess int), ended func(ledger.Key)) *loader {
	l := &loader{cache: c, replica: host, evict: evict, ended: ended, loads: map[ledger.Key]*load{}}
	for why := range purposes {
		l.small[why] = loadQueue{onlySmall: true, overflow: &l.big[why], maxExcess: maxExcess}
		l.big[why] = loadQueue{maxExcess: maxExcess}
	}
	l.small[forWrite].maxExcess = maxExcessForSmallWrites
	l.small[forLater].overflow = nil
	c.opened = l.overtake
	return l
}

func (l *loader) queues() [5]*loadQueue {
	return [...]*loadQueue{&l.small[forWrite], &l.small[forRead], &l.small[forLater], &l.big[forWrite], &l.big[forRead]}
}

// want takes a task that is not in memory. It returns false if that is being loaded already.
func (l *loader) want(task ledger.Key, why purpose) (began bool) {
	if l.loads[task] != nil {
		return false
	}
	wanted := &load{key: l.cache.sharingNamespace(task)}
	l.loads[wanted.key] = wanted
	queue := &l.small[why]
	queue.waiting = append(queue.waiting, wanted)
	if len(queue.waiting) == 1 {
		l.schedule()
	}
	return true
}

func (l *loader) overtake(task ledger.Key) {
	if wanted := l.loads[task]; wanted != nil {
		wanted.overtaken = true
	}
}

// schedule has batches started at the end of the pass, so that each holds all of the pass's tasks.
func (l *loader) schedule() {
	if !l.idle() {
		l.replica.Start(replica.JobFetch, l.startBatches)
	}
}

func (l *loader) startBatches() (done bool) {
	if l.closed {
		return true
	}
	excess := l.evict()
	for _, queue := range l.queues() {
		if len(queue.out) == 0 && len(queue.waiting) > 0 && excess < queue.maxExcess {
			l.startBatch(queue)
		}
	}
	return true
}

func (l *loader) startBatch(queue *loadQueue) {
	batch := queue.waiting[:min(len(queue.waiting), batchTasks)]
	queue.out = batch
	env, tried := l.cache.env, 0
	store := &meteredStore{Store: env.Store, limited: queue.onlySmall}
	fetch := l.replica.FetchBig
	if queue.onlySmall {
		fetch = l.replica.Fetch
	}
	fetch(func() {
		for bytes := 0; tried < len(batch) && bytes < batchBytes; tried++ {
			store.bytes = 0
			batch[tried].read(env, store)
			bytes += store.bytes
		}
	}, func() { l.endBatch(queue, tried) })
}

func (wanted *load) read(env *ledger.Env, store ledger.Store) {
	defer func() {
		// Records that changed under the read can make it panic in any way.
		cause, _ := recover().(error)
		wanted.tooBig = errors.Is(cause, errTooBig)
	}()
	e := newEntry(env, wanted.key)
	e.task.LoadFrom(store)
	wanted.entry = e
}

func (l *loader) endBatch(queue *loadQueue, tried int) {
	if l.closed {
		return
	}
	for _, wanted := range queue.out[:tried] {
		if wanted.tooBig && queue.overflow != nil {
			queue.overflow.waiting = append(queue.overflow.waiting, wanted)
			continue
		}
		if wanted.entry != nil && !wanted.overtaken {
			l.cache.add(wanted.entry)
			l.cache.pushIdle(wanted.entry)
		}
		l.end(wanted)
	}
	clear(queue.waiting[:tried])
	queue.waiting, queue.out = queue.waiting[tried:], nil
	l.schedule()
}

func (l *loader) end(wanted *load) {
	delete(l.loads, wanted.key)
	l.ended(wanted.key)
}

func (l *loader) idle() bool { return len(l.loads) == 0 }

// close ends every load.
func (l *loader) close() {
	l.closed, l.cache.opened = true, nil
	for _, queue := range l.queues() {
		for _, wanted := range queue.waiting {
			l.end(wanted)
		}
	}
}

var errTooBig = errors.New("the task is not small")

// meteredStore counts the bytes of a load. If it is limited, it panics once they are not few.
type meteredStore struct {
	ledger.Store
	limited bool
	bytes   int
}

func (s *meteredStore) Get(key []byte) []byte {
	s.checkLimit()
	value := s.Store.Get(key)
	s.bytes += len(value)
	return value
}

func (s *meteredStore) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	s.checkLimit()
	s.Store.Scan(lo, hi, s.counting(visit))
}

func (s *meteredStore) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	s.checkLimit()
	s.Store.ScanBack(lo, hi, s.counting(visit))
}

func (s *meteredStore) counting(visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		s.bytes += len(value)
		return visit(key, value)
	}
}

func (s *meteredStore) checkLimit() {
	if s.limited && s.bytes > smallTaskBytes {
		panic(errTooBig)
	}
}
