package storage

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func (p *pebbleKV) NewBatch() KVBatch {
	return &pebbleBatch{batch: p.db.NewBatch(pebble.WithMaxRetainedSizeBytes(4 << 20)), kv: p}
}

// pebbleBatch drops the errors of its changes: only an indexed batch returns any.
type pebbleBatch struct {
	batch   *pebble.Batch
	kv      *pebbleKV
	cleared []pebble.KeyRange
}

func (b *pebbleBatch) Put(key, value []byte) { _ = b.batch.Set(key, value, nil) }
func (b *pebbleBatch) Delete(key []byte)     { _ = b.batch.Delete(key, nil) }

func (b *pebbleBatch) DeleteRange(lo, hi []byte) {
	_ = b.batch.DeleteRange(lo, hi, nil)
	// A whole group or family of keys is worth a compaction of its own. A task can wait for erasure.
	if len(lo) <= prefixSize+1 {
		b.cleared = append(b.cleared, pebble.KeyRange{Start: bytes.Clone(lo), End: bytes.Clone(hi)})
	}
}

func (b *pebbleBatch) Commit() error {
	b.kv.reclaimer.commits.RLock()
	defer b.kv.reclaimer.commits.RUnlock()
	b.kv.dirty.Store(true)
	if err := b.kv.write(func() error {
		return errors.Join(b.batch.Commit(pebble.NoSync), b.batch.Close(), b.kv.finder.outdate())
	}); err != nil {
		return err
	}
	for _, r := range b.cleared {
		b.kv.reclaimer.add(b.kv, r)
	}
	return nil
}

// reclaimer compacts deleted ranges, one at a time. Otherwise a dropped group would keep its disk
// space until gigabytes of later writes had pushed the deletion down to it.
type reclaimer struct {
	ctx     context.Context
	cancel  context.CancelFunc
	turn    sync.Mutex
	running sync.WaitGroup // A goroutine for each replica that was just dropped, one for erasure, followShape and grantOften.

	scheduler *pebble.ConcurrencyLimitScheduler
	// scheduling ends once no compaction can begin. Pebble v2.1 panics if one is cancelled between being picked and being run.
	scheduling    context.Context
	endScheduling context.CancelFunc

	commits         sync.RWMutex // Locked to keep batches out while a key is read and written again.
	allowsNoGarbage atomic.Bool  // Pebble is to rewrite any blob file that has some.
	makesNoBlobs    *atomic.Bool // History files have taken their place. It may be nil.
	manual          atomic.Bool  // One of its compactions is under way.
}

// steer lets erasure override how much garbage the options allow in blob files.
func (r *reclaimer) steer(o *pebble.Options) {
	usual := o.Experimental.ValueSeparationPolicy
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		policy := usual()
		if r.allowsNoGarbage.Load() {
			policy.TargetGarbageRatio = 0
		}
		if r.makesNoBlobs != nil && r.makesNoBlobs.Load() {
			policy.MinimumSize = math.MaxInt32 // Switched off, it would move the old blob files' values into the tables.
		}
		return policy
	}
	// A compaction of all tables takes minutes, and those of new flushes must not wait for it.
	o.CompactionConcurrencyRange = func() (lower, upper int) {
		if r.manual.Load() {
			return 2, 2
		}
		return 1, 1
	}
}

func (r *reclaimer) add(kv *pebbleKV, keys pebble.KeyRange) {
	r.running.Go(func() { _ = r.compact(kv, keys) }) // A failure also reaches backgroundError.
}

func (r *reclaimer) compact(kv *pebbleKV, keys pebble.KeyRange) error {
	r.turn.Lock()
	defer r.turn.Unlock()
	if err := r.ctx.Err(); err != nil {
		return err
	}
	r.manual.Store(true)
	defer r.manual.Store(false)
	err := kv.db.Compact(r.scheduling, keys.Start, keys.End, false)
	return errors.Join(err, kv.finder.outdate()) // A kept iterator holds the old files.
}

// newScheduler returns Pebble's usual one, less its timer. No other constructor is exported.
func newScheduler() *pebble.ConcurrencyLimitScheduler {
	return pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
}

func (r *reclaimer) start(failed context.Context, scheduler *pebble.ConcurrencyLimitScheduler) {
	r.ctx, r.cancel = context.WithCancel(failed)
	r.scheduler = scheduler
	r.scheduling, r.endScheduling = context.WithCancel(context.Background())
	r.running.Go(r.grantOften)
}

// grantOften is that timer. It starts a waiting compaction once Pebble allows a second.
func (r *reclaimer) grantOften() {
	for tick := time.Tick(100 * time.Millisecond); ; {
		select {
		case <-tick:
			if free, slot := r.scheduler.TrySchedule(); free {
				slot.Done()
			}
		case <-r.ctx.Done():
			return
		}
	}
}

// stop does not wait for a compaction's turn, which may never come: a flush that fails, or a compaction that is due
// and that Close refuses, is tried again ahead of it without end.
func (r *reclaimer) stop() {
	r.cancel()
	r.scheduler.Unregister()
	r.endScheduling()
	r.running.Wait()
}
