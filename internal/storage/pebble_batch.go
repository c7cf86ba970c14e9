package storage

import (
	"bytes"
	"context"
	"errors"
	"sync"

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
	b.cleared = append(b.cleared, pebble.KeyRange{Start: bytes.Clone(lo), End: bytes.Clone(hi)})
}

func (b *pebbleBatch) Commit() error {
	b.kv.dirty.Store(true)
	if err := b.kv.guard(func() error {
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
	running sync.WaitGroup // One goroutine for each replica that was just dropped or replaced.
}

func (r *reclaimer) add(kv *pebbleKV, keys pebble.KeyRange) {
	r.running.Go(func() {
		r.turn.Lock()
		defer r.turn.Unlock()
		if r.ctx.Err() == nil {
			// Pebble v2.1 panics if a compaction is cancelled between being picked and being run.
			_ = kv.db.Compact(context.WithoutCancel(r.ctx), keys.Start, keys.End, false) // A failure also reaches backgroundError.
			// A kept iterator holds the old files. It has had no error, or it would not be kept.
			_ = kv.finder.outdate()
		}
	})
}

func (r *reclaimer) stop() {
	r.cancel()
	r.running.Wait()
}
