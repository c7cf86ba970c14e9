package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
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
	db        *pebble.DB
	dirty     atomic.Bool // There were commits since the last Flush.
	snapshots sync.Map    // Its keys are the open ones.
	reclaimer reclaimer
	finder    finder

	failed    context.Context // Its cause is the first failure.
	fail      context.CancelCauseFunc
	halted    context.Context // Ends in halt, which may be holding Pebble's locks.
	setHalted context.CancelFunc
}

func openPebble(f folder) (*pebbleKV, error) {
	p := &pebbleKV{}
	p.failed, p.fail = context.WithCancelCause(context.Background())
	p.halted, p.setHalted = context.WithCancel(context.Background())

	o := pebbleOptions()
	fs := &guardedFS{FS: f.fs, halt: p.halt}
	o.FS, o.Logger = fs, pebbleLogger{p.halt}
	o.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { p.fail(damaged("%s: %w", info.Path, info.Details)) },
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) {
			fs.setRewriting(f.join(info.Input.DiskFileNum.String() + blobSuffix))
		},
		BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) {
			fs.setRewriting("")
			p.backgroundError(info.Err) // Pebble reports it nowhere else.
		},
		BackgroundError: p.backgroundError,
	}
	// A mistake in the options must not pass for damage below.
	o.EnsureDefaults()
	if err := o.Validate(); err != nil {
		return nil, err
	}
	err := p.await(p.halted, func() error {
		err := checkFiles(f, o)
		if err == nil {
			p.db, err = pebble.Open(f.path, o)
		}
		// Much that Pebble finds wrong with its files it does not label as corruption.
		if errno := syscall.Errno(0); err != nil && !errors.Is(err, ErrDamaged) && !errors.As(err, &errno) {
			return damaged("%w", err)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open the state: %w", err)
	}
	p.pebbleReader, p.finder.reader = pebbleReader{p.db}, p.db
	p.reclaimer.ctx, p.reclaimer.cancel = context.WithCancel(p.failed)
	return p, nil
}

func (p *pebbleKV) backgroundError(err error) {
	if err != nil && !errors.Is(err, pebble.ErrCancelledCompaction) {
		p.fail(classify(err))
	}
}

// halt stops the calling goroutine for good, where Pebble would otherwise end the process.
func (p *pebbleKV) halt(err error) {
	p.fail(classify(err))
	p.setHalted()
	select {}
}

func classify(err error) error {
	if err != nil && !errors.Is(err, ErrDamaged) && (pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist)) {
		return damaged("%w", err)
	}
	return err
}

// await runs a call that may never return once Pebble has failed.
func (p *pebbleKV) await(until context.Context, call func() error) error {
	if until.Err() == nil {
		done := make(chan error, 1)
		go func() {
			defer func() {
				// A failure lets the caller go on to Close, perhaps before this has begun.
				cause := recover()
				if err, _ := cause.(error); cause != nil && (until.Err() == nil || !errors.Is(err, pebble.ErrClosed)) {
					panic(cause)
				}
			}()
			done <- call()
		}()
		select {
		case err := <-done:
			return classify(err)
		case <-until.Done():
		}
	}
	return context.Cause(p.failed)
}

func (p *pebbleKV) guard(call func() error) error { return p.await(p.failed, call) }

func (p *pebbleKV) Get(key []byte) ([]byte, error) { return p.finder.get(key) }

func (p *pebbleKV) Flush() error {
	if !p.dirty.Swap(false) {
		return context.Cause(p.failed)
	}
	return p.guard(p.db.Flush)
}

// Close waits a while for a store that has failed, so that a damaged one can be replaced.
func (p *pebbleKV) Close() error {
	until, cancel := context.WithCancel(p.halted)
	defer cancel()
	defer context.AfterFunc(p.failed, func() { time.AfterFunc(closePatience, cancel) })()
	return p.await(until, func() error {
		p.reclaimer.stop()
		for s := range p.snapshots.Range {
			_ = s.(pebbleSnapshot).Close()
		}
		return errors.Join(p.finder.outdate(), p.db.Close())
	})
}

func (p *pebbleKV) Snapshot() (Snapshot, error) {
	var s *pebble.Snapshot
	if err := p.guard(func() error { s = p.db.NewSnapshot(); return nil }); err != nil {
		return nil, err
	}
	snapshot := pebbleSnapshot{pebbleReader{s}, p}
	p.snapshots.Store(snapshot, nil)
	return snapshot, nil
}

type pebbleSnapshot struct {
	pebbleReader
	kv *pebbleKV
}

func (s pebbleSnapshot) Close() error {
	if _, open := s.kv.snapshots.LoadAndDelete(s); !open {
		return nil
	}
	return s.kv.await(s.kv.halted, s.reader.Close)
}

type pebbleReader struct{ reader pebble.Reader }

func (r pebbleReader) Get(key []byte) ([]byte, error) {
	f := finder{reader: r.reader}
	value, err := f.get(key)
	return value, cmp.Or(err, f.outdate())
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

// pebbleLogger is silent: every error that matters also reaches the event listener.
type pebbleLogger struct{ halt func(error) }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf must not return, as Pebble would carry on as if a failed write had succeeded.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			l.halt(err)
		}
	}
	l.halt(fmt.Errorf(format, args...))
}

func (p *pebbleKV) Lost() ([]KeyRange, error) { return nil, nil }
func (p *pebbleKV) ForgetLost() error         { return nil }
