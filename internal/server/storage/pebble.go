package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// closePatience is how long Close waits for a Pebble that has failed.
const closePatience = 5 * time.Second

// pebbleKV is the part of a real KV that Pebble holds.
//
// Left alone, Pebble exits the process when it finds corruption, and retries a failed flush for
// ever while writers wait. Here its first failure is instead the result of every call that might
// wait, now and later.
type pebbleKV struct {
	pebbleReader
	db        *pebble.DB
	dirty     atomic.Bool  // There were commits since the last Flush.
	snapshots sync.Map     // Its keys are the open ones.
	writing   sync.RWMutex // Writes share it, and Close takes it.
	reclaimer reclaimer
	finder    finder

	pacer    pacer
	reshaped chan struct{} // Holds a signal if a flush or a compaction has ended.

	dir        folder
	options    *pebble.Options
	files      *parityFS
	guarded    *guardedFS
	isGrowing  func(name string) bool // Of a history file.
	scrubber   scrubber
	found      []error // By the repair.
	losses     losses
	hasSuspect atomic.Bool

	cacheFilled func(bytes int64) // May be nil.

	failed    context.Context // Its cause is the first failure.
	fail      context.CancelCauseFunc
	halted    context.Context // Ends in halt, which may be holding Pebble's locks, or when Close gives up.
	setHalted context.CancelFunc
}

// newPebble returns a store that is not open yet. found is what earlier tries have repaired.
func newPebble(dir folder, found []error, cacheLimit int64) *pebbleKV {
	p := &pebbleKV{dir: dir, found: found, files: &parityFS{FS: dir.fs, dir: dir}, reshaped: make(chan struct{}, 1)}
	p.failed, p.fail = context.WithCancelCause(context.Background())
	p.halted, p.setHalted = context.WithCancel(context.Background())

	o := pebbleOptions()
	o.CacheSize, o.MemTableSize = cacheLimit, uint64(baseCache(cacheLimit)/4) // Memtables start small, and count against the cache.
	p.reclaimer.steer(o)
	fs := &guardedFS{FS: p.files, pacer: &p.pacer, failed: p.failed, halted: p.halted.Done(), halt: p.halt, suspect: p.suspect}
	o.FS, o.Logger, p.guarded = fs, pebbleLogger{p.halt}, fs
	o.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			_ = p.suspect(filepath.Base(info.Path), damaged("%s: %w", info.Path, info.Details))
		},
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) {
			fs.setRewriting(dir.join(info.Input.DiskFileNum.String() + blobSuffix))
		},
		BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) {
			fs.setRewriting("")
			p.backgroundError(info.Err) // Pebble reports it nowhere else.
		},
		BackgroundError: p.backgroundError,
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { p.pacer.writesStalled.Store(true) },
		WriteStallEnd:   func() { p.pacer.writesStalled.Store(false) },
		FlushBegin:      func(pebble.FlushInfo) { p.pacer.flushBegins(); fs.flushIsNew.Store(true) },
		FlushEnd:        func(pebble.FlushInfo) { p.noteReshaped() },
		CompactionEnd:   func(pebble.CompactionInfo) { p.noteReshaped() },
	}
	o.DisableConsistencyCheck = true // The repair makes its own, and changes the sizes of files.
	o.MaxManifestFileSize = 64 << 10 // Its copy is written again at each change.
	// Vital keys get tables of their own, which are small enough for a parity to be a full copy.
	o.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(bytes.Compare,
		pebble.KeyRange{Start: Vital.Lo, End: Vital.Hi}, pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency})
	o.EnsureDefaults()
	p.options = o
	return p
}

// open repairs the files, and then opens the store.
func (p *pebbleKV) open(r *repair, tableSize int64) error {
	err := p.await(p.halted, r.run)
	if p.halted.Err() == nil { // Otherwise the repair may still be running.
		p.found, p.losses, p.files.finished = append(p.found, r.found...), r.losses, r.files()
	}
	if err != nil {
		return err
	}
	sizeLevels(p.options, tableSize, r.blobBytes())
	if len(p.losses.Anchors) > 0 {
		o := p.options.Clone()
		o.DisableAutomaticCompactions, o.DisableTableStats = true, true
		if err := p.openDB(o); err != nil {
			return err
		}
		err := p.guard(func() error { return p.compactSalvaged() })
		if err := errors.Join(p.noticed(err), p.Close()); err != nil {
			return err
		}
	}
	return p.openDB(p.options)
}

func (p *pebbleKV) openDB(o *pebble.Options) error {
	var cache *blockCache
	scheduler := newScheduler()
	err := p.await(p.halted, func() (err error) {
		cache = newBlockCache(o.CacheSize)
		defer cache.Unref() // The store takes a reference of its own.
		o = o.Clone()
		o.Cache, o.Experimental.CompactionScheduler = cache.Cache, scheduler
		p.guarded.opening.Store(true)
		defer p.guarded.opening.Store(false)
		p.db, err = pebble.Open(p.dir.path, o)
		return err
	})
	if err != nil {
		return p.noticed(err)
	}
	p.pebbleReader, p.finder.reader = pebbleReader{p.db, p}, p.db
	p.reclaimer.start(p.failed, scheduler)
	p.reclaimer.running.Go(func() { p.followShape(p.reclaimer.ctx, cache) })
	return nil
}

// noteReshaped may be called under Pebble's locks.
func (p *pebbleKV) noteReshaped() {
	select {
	case p.reshaped <- struct{}{}:
	default:
	}
}

// followShape fits the cache and the pace of compactions to the store's tables, until it closes.
func (p *pebbleKV) followShape(ctx context.Context, cache *blockCache) {
	for ctx.Err() == nil {
		m := p.db.Metrics()
		p.finder.skipsLastFilters.Store(!cache.fit(m.Total().TablesSize))
		if p.cacheFilled != nil {
			p.cacheFilled(m.BlockCache.Size + int64(m.MemTable.Size+m.MemTable.ZombieSize))
		}
		p.pacer.compactionsLate.Store(int(m.Levels[0].Sublevels) > p.options.L0CompactionThreshold)
		select {
		case <-p.reshaped:
		case <-ctx.Done():
		}
	}
}

// suspect fails the store with damage, and tells the next opening where to look.
func (p *pebbleKV) suspect(name string, damage error) error {
	p.hasSuspect.Store(true)
	if err := p.dir.mark(name + suspectSuffix); err != nil {
		damage = fmt.Errorf("record that %s: %w", damage.Error(), err)
	}
	p.fail(damage)
	return damage
}

// noticed must see the error of each read, so that no damage goes without a suspect.
func (p *pebbleKV) noticed(err error) error {
	if err == nil || !errors.Is(err, ErrDamaged) || p.hasSuspect.Load() {
		return err
	}
	name := anyFile
	match := badBlockText.FindStringSubmatch(err.Error())
	if match != nil {
		if isBlob, _ := p.dir.has(match[1] + blobSuffix); isBlob {
			name = match[1] + blobSuffix
		}
	}
	return p.suspect(name, err)
}

// Pebble raises no event when a read meets a bad block of a blob file. Only this text says which.
var badBlockText = regexp.MustCompile(`pebble: file (\d+): block`)

func (p *pebbleKV) backgroundError(err error) {
	if err != nil && !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, errClosing) {
		p.fail(p.noticed(classify(err)))
	}
}

// halt stops the calling goroutine for good, where Pebble would otherwise end the process.
func (p *pebbleKV) halt(err error) {
	p.fail(p.noticed(classify(err)))
	p.setHalted()
	select {}
}

// classify calls only a failed checksum, a missing file or a short one damage.
func classify(err error) error {
	if err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	short := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) || short {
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

// write is guard for a call that fills the memtable. It goes on after a failure has let its caller go, so Close must not free that yet.
func (p *pebbleKV) write(call func() error) error {
	return p.guard(func() error {
		p.writing.RLock()
		defer p.writing.RUnlock()
		return call()
	})
}

func (p *pebbleKV) Get(key []byte) ([]byte, error) {
	value, err := p.finder.get(key)
	return value, p.noticed(err)
}

func (p *pebbleKV) Flush() error {
	if !p.dirty.Swap(false) {
		return context.Cause(p.failed)
	}
	defer p.pacer.hurry()()
	return p.flushNow()
}

// flushNow is for work beside the lane. Flush would return at once while another caller's is under way.
func (p *pebbleKV) flushNow() error { return p.guard(p.db.Flush) }

// Close waits a while for a store that has failed, so that a damaged one can be replaced.
func (p *pebbleKV) Close() error {
	defer p.pacer.hurry()()
	// A store that has failed is never opened again, so it may as well halt after it has closed.
	defer context.AfterFunc(p.failed, func() { time.AfterFunc(closePatience, p.setHalted) })()
	return p.await(p.halted, func() error {
		p.guarded.closing.Store(true)
		defer p.guarded.closing.Store(false) // A repair opens the store twice.
		p.reclaimer.stop()
		p.scrubber.closeFile()
		p.writing.Lock()
		defer p.writing.Unlock()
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
	snapshot := pebbleSnapshot{pebbleReader{s, p}}
	p.snapshots.Store(snapshot, nil)
	return snapshot, nil
}

type pebbleSnapshot struct{ pebbleReader }

func (s pebbleSnapshot) Close() error {
	if _, open := s.kv.snapshots.LoadAndDelete(s); !open {
		return nil
	}
	return s.kv.await(s.kv.halted, s.reader.Close)
}

type pebbleReader struct {
	reader pebble.Reader
	kv     *pebbleKV
}

func (r pebbleReader) Get(key []byte) ([]byte, error) {
	f := finder{reader: r.reader}
	value, err := f.get(key)
	return value, r.kv.noticed(cmp.Or(err, f.outdate()))
}

func (r pebbleReader) Scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) (err error) {
	it, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return classify(err)
	}
	defer func() { err = r.kv.noticed(closeIterator(it, err)) }() // visit may panic.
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

func (r pebbleReader) ScanKeys(lo, hi []byte, visit func(key []byte) bool) (err error) {
	it, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return classify(err)
	}
	defer func() { err = r.kv.noticed(closeIterator(it, err)) }() // visit may panic.
	for ok := it.First(); ok && visit(it.Key()); {
		ok = it.Next()
	}
	return nil
}

// scanSmall visits each key with the size of its value, and with the value too if that could be a pointer. It reads no blob file.
func (r pebbleReader) scanSmall(keys KeyRange, visit func(key, small []byte, size int)) error {
	it, err := r.reader.NewIter(nil)
	if err != nil {
		return classify(err)
	}
	return r.kv.noticed(closeIterator(it, scanSmallWith(it, keys, visit)))
}

func scanSmallWith(it *pebble.Iterator, keys KeyRange, visit func(key, small []byte, size int)) (err error) {
	const longestPointer = 1 + 3*binary.MaxVarintLen64
	it.SetBounds(keys.Lo, keys.Hi)
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var small []byte
		value := it.LazyValue()
		if value.Len() <= longestPointer {
			small, err = it.ValueAndErr()
		}
		visit(it.Key(), small, value.Len())
	}
	return cmp.Or(err, it.Error())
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
