package tasks

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime/debug"
	"strings"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
)

// A Loader reads tasks into the cache beside the loop: for a leader's requests, for the entries
// that a follower is about to fold, or because the store lists them as live.
//
// It only ever saves the loop a read. Whatever goes wrong, the load ends without its
// task, and the cache then reads it on the loop and reports any damage in the usual way. A panic
// that neither damage nor a change of the task explains is logged, since that read may not repeat it.
//
// A task that is not in memory has no unsaved change. So what was read is current, unless the task
// was in memory at some time since it was wanted, or the loader has been closed. In either case the
// store may have changed under the read, and the result is dropped.
type Loader struct {
	cache *Cache
	host  Host
	evict func() (limit int) // returns what the idle tasks may take
	ended func(ledger.Key)   // hears once of each load
	log   *slog.Logger

	loads map[ledger.Key]*load
	// Most loads are of new tasks, and must not wait behind a burst of reads or of big tasks. So
	// each of these has a batch out at a time. A load starts as small, until it proves otherwise.
	small, big [purposes]loadQueue
	closed     bool
}

// Host is what a loader needs of a replica.
type Host interface {
	Fetch(read func(), done func())
	FetchBig(read func(), done func())
	// AtEndOfPass replaces a call that is still to come.
	AtEndOfPass(do func())
}

// A Purpose says why a task is wanted.
type Purpose int

const (
	ForWrite Purpose = iota
	ForRead
	// ForLater is only worth its memory if the task is small.
	ForLater
	purposes
)

const (
	SmallTaskBytes = 64 << 10
	// A batch ends at either of these, so that it keeps none of the host's readers for long.
	batchTasks, BatchBytes = 256, 256 << 10
	// Tasks that are loaded and not yet served cannot be evicted. No batch starts while they put the
	// cache this far over its limit. Small writes may go further, so that the others never stop them.
	// Huge tasks hold back only the loads that are not small.
	MaxExcess, maxExcessForSmallWrites = 4 << 20, 8 << 20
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
	entry    *Entry // nil unless it was read whole
	tooBig   bool
	panicked string // The cause and the stack, unless it is of an expected kind.
}

// NoEviction is the evict of a Loader whose tasks must all stay in memory for now.
func NoEviction() (limit int) { return math.MaxInt / 2 }

func NewLoader(c *Cache, host Host, log *slog.Logger, evict func() (limit int), ended func(ledger.Key)) *Loader {
	l := &Loader{cache: c, host: host, log: log, evict: evict, ended: ended, loads: map[ledger.Key]*load{}}
	for why := range purposes {
		l.small[why] = loadQueue{onlySmall: true, overflow: &l.big[why], maxExcess: MaxExcess}
		l.big[why] = loadQueue{maxExcess: MaxExcess}
	}
	l.small[ForWrite].maxExcess = maxExcessForSmallWrites
	l.small[ForLater].overflow = nil
	c.opened = l.overtake
	return l
}

func (l *Loader) queues() [5]*loadQueue {
	return [...]*loadQueue{&l.small[ForWrite], &l.small[ForRead], &l.small[ForLater], &l.big[ForWrite], &l.big[ForRead]}
}

// Want takes a task that is not in memory. It returns false if that is being loaded already.
func (l *Loader) Want(task ledger.Key, why Purpose) (began bool) {
	if l.loads[task] != nil {
		return false
	}
	task.Name = strings.Clone(task.Name) // The caller's may lie in a request or an entry.
	wanted := &load{key: l.cache.sharingNamespace(task)}
	l.loads[wanted.key] = wanted
	queue := &l.small[why]
	queue.waiting = append(queue.waiting, wanted)
	if len(queue.waiting) == 1 {
		l.Schedule()
	}
	return true
}

// Loading reports whether a task has been wanted, and its load has yet to end.
func (l *Loader) Loading(task ledger.Key) bool { return l.loads[task] != nil }

func (l *Loader) overtake(task ledger.Key) {
	if wanted := l.loads[task]; wanted != nil {
		wanted.overtaken = true
	}
}

// Schedule has batches started at the end of the pass, so that each holds all of the pass's tasks.
func (l *Loader) Schedule() {
	if !l.Idle() {
		l.host.AtEndOfPass(l.startBatches)
	}
}

func (l *Loader) startBatches() {
	if l.closed {
		return
	}
	limit := l.evict()
	for _, queue := range l.queues() {
		excess := l.cache.ordinary.bytes - limit
		if !queue.onlySmall {
			excess += l.cache.huge.bytes - l.cache.keptHugeBytes()
		}
		if len(queue.out) == 0 && len(queue.waiting) > 0 && excess < queue.maxExcess {
			l.startBatch(queue)
		}
	}
}

func (l *Loader) startBatch(queue *loadQueue) {
	batch := queue.waiting[:min(len(queue.waiting), batchTasks)]
	queue.out = batch
	env, tried := l.cache.Env, 0
	store := &meteredStore{Store: env.Store, limited: queue.onlySmall}
	fetch := l.host.FetchBig
	if queue.onlySmall {
		fetch = l.host.Fetch
	}
	fetch(func() {
		for bytes := 0; tried < len(batch) && bytes < BatchBytes; tried++ {
			store.bytes = 0
			batch[tried].read(env, store)
			bytes += store.bytes
		}
	}, func() { l.endBatch(queue, tried) })
}

func (wanted *load) read(env *ledger.Env, store ledger.Store) {
	defer func() {
		cause := recover()
		err, _ := cause.(error)
		wanted.tooBig = errors.Is(err, errTooBig)
		if cause != nil && !wanted.tooBig && !errors.Is(err, storage.ErrDamaged) {
			wanted.panicked = fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		}
	}()
	e := newEntry(env, wanted.key)
	e.Task.LoadFrom(store)
	wanted.entry = e
}

func (l *Loader) endBatch(queue *loadQueue, tried int) {
	if l.closed {
		return
	}
	for _, wanted := range queue.out[:tried] {
		if wanted.tooBig && queue.overflow != nil {
			queue.overflow.waiting = append(queue.overflow.waiting, wanted)
			continue
		}
		if wanted.panicked != "" && !wanted.overtaken { // Records that changed under the read can make it panic in any way.
			l.log.Error("the loading of a task panicked", "panic", wanted.panicked)
		}
		if wanted.entry != nil && !wanted.overtaken {
			l.cache.pushIdle(l.cache.adopt(wanted.entry))
		}
		l.end(wanted)
	}
	clear(queue.waiting[:tried])
	queue.waiting, queue.out = queue.waiting[tried:], nil
	l.Schedule()
}

func (l *Loader) end(wanted *load) {
	delete(l.loads, wanted.key)
	l.ended(wanted.key)
}

func (l *Loader) Idle() bool { return len(l.loads) == 0 }

// Close ends every load.
func (l *Loader) Close() {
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
		s.checkLimit()
		s.bytes += len(key) + len(value)
		return visit(key, value)
	}
}

func (s *meteredStore) checkLimit() {
	if s.limited && s.bytes > SmallTaskBytes {
		panic(errTooBig)
	}
}
