package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// closePatience is how long Close waits for a Pebble that has failed.
const closePatience = 5 * time.Second

// pebbleKV is the real KV.
//
// Left alone, Pebble exits the process when it finds corruption, and retries a failed flush for
// ever while writers wait. Here its first failure is instead the result of every call that might
// wait, now and later.
type pebbleKV struct {
	pebbleReader
	db     *pebble.DB
	failed context.Context
	fail   context.CancelCauseFunc
	dirty  atomic.Bool // There were commits since the last Flush.
}

func openPebble(f folder) (*pebbleKV, error) {
	p := &pebbleKV{}
	p.failed, p.fail = context.WithCancelCause(context.Background())
	o := pebbleOptions()
	o.FS, o.Logger = f.fs, pebbleLogger{p.fail}
	o.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { p.fail(damaged("%s: %w", info.Path, info.Details)) },
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				p.fail(classify(err))
			}
		},
	}
	// A mistake of ours must not pass for damage below.
	o.EnsureDefaults()
	if err := o.Validate(); err != nil {
		return nil, err
	}
	opened := make(chan *pebble.DB, 1)
	err := p.guard(func() error {
		db, err := pebble.Open(f.path, o)
		opened <- db
		// Much that Pebble finds wrong with its files it does not label as corruption.
		if errno := syscall.Errno(0); err != nil && (!errors.As(err, &errno) || errno == syscall.ENOENT) {
			return damaged("%w", err)
		}
		return err
	})
	if err != nil {
		select {
		case p.db = <-opened:
		case <-time.After(closePatience):
		}
		if p.db != nil {
			_ = p.Close()
		}
		return nil, fmt.Errorf("open the state: %w", err)
	}
	p.db = <-opened
	p.pebbleReader = pebbleReader{p.db}
	return p, nil
}

func classify(err error) error {
	if err != nil && !errors.Is(err, ErrDamaged) && (pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist)) {
		return damaged("%w", err)
	}
	return err
}

// guard runs a call that may never return once Pebble has failed.
func (p *pebbleKV) guard(call func() error) error {
	if p.failed.Err() == nil {
		done := make(chan error, 1)
		go func() { done <- call() }()
		select {
		case err := <-done:
			return classify(err)
		case <-p.failed.Done():
		}
	}
	return context.Cause(p.failed)
}

func (p *pebbleKV) Flush() error {
	if !p.dirty.Swap(false) {
		return context.Cause(p.failed)
	}
	return p.guard(p.db.Flush)
}

func (p *pebbleKV) Close() error {
	done := make(chan error, 1)
	go func() { done <- p.db.Close() }()
	select {
	case err := <-done:
		return err
	case <-p.failed.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(closePatience):
		return fmt.Errorf("the state cannot be closed after: %w", context.Cause(p.failed))
	}
}

func (p *pebbleKV) Snapshot() (Snapshot, error) {
	var s *pebble.Snapshot
	if err := p.guard(func() error { s = p.db.NewSnapshot(); return nil }); err != nil {
		return nil, err
	}
	return pebbleSnapshot{pebbleReader{s}, p}, nil
}

type pebbleSnapshot struct {
	pebbleReader
	kv *pebbleKV
}

func (s pebbleSnapshot) Close() error { return s.kv.guard(s.reader.Close) }

type pebbleReader struct{ reader pebble.Reader }

// Get goes through an iterator, because Pebble's own Get ignores the Bloom filters of the last
// level, where most keys are.
func (r pebbleReader) Get(key []byte) ([]byte, error) {
	it, err := r.reader.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, classify(err)
	}
	var value []byte
	if it.SeekPrefixGE(key) {
		if value, err = it.ValueAndErr(); err == nil {
			value = append([]byte{}, value...)
		}
	}
	return value, closeIterator(it, err)
}

func (r pebbleReader) Scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) (err error) {
	it, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return classify(err)
	}
	defer func() { err = closeIterator(it, err) }() // visit may panic.
	first, next := it.First, it.Next
	if backward {
		first, next = it.Last, it.Prev
	}
	for ok := first(); ok; ok = next() {
		value, err := it.ValueAndErr()
		if err != nil || !visit(it.Key(), value) {
			return err
		}
	}
	return nil
}

func closeIterator(it *pebble.Iterator, err error) error {
	if closeErr := it.Close(); err == nil {
		err = closeErr
	}
	return classify(err)
}

func (p *pebbleKV) NewBatch() KVBatch { return pebbleBatch{p.db.NewBatch(), p} }

// pebbleBatch drops the errors of its changes: only an indexed batch returns any.
type pebbleBatch struct {
	batch *pebble.Batch
	kv    *pebbleKV
}

func (b pebbleBatch) Put(key, value []byte)     { _ = b.batch.Set(key, value, nil) }
func (b pebbleBatch) Delete(key []byte)         { _ = b.batch.Delete(key, nil) }
func (b pebbleBatch) DeleteRange(lo, hi []byte) { _ = b.batch.DeleteRange(lo, hi, nil) }

func (b pebbleBatch) Commit() error {
	b.kv.dirty.Store(true)
	return b.kv.guard(func() error { return errors.Join(b.batch.Commit(pebble.NoSync), b.batch.Close()) })
}

// pebbleLogger is silent: every error that matters also reaches the event listener.
type pebbleLogger struct{ fail func(error) }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf must not return, as Pebble would carry on as if a failed write had succeeded.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := fmt.Errorf("the state failed: "+format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = fmt.Errorf("the state failed: %w", cause)
		}
	}
	l.fail(classify(err))
	select {}
}
