package host

import (
	crand "crypto/rand"
	"math/rand/v2"
	"sync"
	"time"

	"intentledger/internal/server/format1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// life is one node on one disk. A process has a second only if the first finds damage.
// It implements node.Env.
type life struct {
	*Host
	node      *node.Node
	disk      *storage.Disk
	began     time.Time
	passBegan time.Time
	lanes     [node.Lanes]lane
	batch     []event // taken from the inbox, and not yet handled
	err       error
	syncs     tally.Histogram
}

func newLife(h *Host) (*life, error) {
	disk, err := h.openDisk()
	if err != nil {
		return nil, err
	}
	l := &life{Host: h, disk: disk, began: time.Now()}
	var seed [32]byte
	crand.Read(seed[:])
	err = catchFailure(func() (err error) {
		if err := format1.Migrate(disk, h.config.Log); err != nil {
			return err
		}
		l.node, err = node.New(node.Config{
			Self: h.self(), Join: h.config.Join, RepairAfter: h.config.RepairAfter, Disk: disk, Env: l,
			ScrubEvery: h.config.ScrubEvery, EraseWithin: h.config.EraseWithin, Restored: h.restored,
			Rand: rand.New(rand.NewChaCha8(seed)), Log: h.config.Log,
			MemoryShort: h.config.MemoryShort, Tuning: node.Tuning{IdleBytes: h.config.IdleBytes},
		}, 0, l.began.UnixMilli())
		return err
	})
	if err != nil {
		_ = l.close() // It may well complain of the same.
		return nil, err
	}
	return l, nil
}

// run is the node's loop. It returns nil once the node has been stopped.
func (l *life) run() error {
	err := catchFailure(l.loop)
	l.node.Close()
	l.mu.Lock()
	l.inbox = append(l.batch, l.inbox...)
	l.mu.Unlock()
	return err
}

func (l *life) loop() error {
	breather, err := newBreather()
	if err != nil {
		return err
	}
	defer breather.close()
	ticker := time.NewTicker(node.TickEvery)
	defer ticker.Stop()
	var spare []event
	var stopBy time.Time
	for stop, more := l.stop, true; l.err == nil; more = l.node.Flush() {
		busy := more || len(l.kick) > 0
		if busy {
			breather.breathe()
		}
		if !more {
			select {
			case <-l.kick:
			case <-ticker.C:
			case <-stop:
				stop, stopBy = nil, time.Now().Add(handOverWithin)
			}
		}
		l.mu.Lock()
		taken := l.inbox
		l.inbox = spare
		l.mu.Unlock()
		now := time.Now()
		l.passBegan = now
		if !busy {
			breather.lastAt = now
		}
		l.node.Advance(now.Sub(l.began), now.UnixMilli())
		for l.batch = taken; len(l.batch) > 0; {
			e := l.batch[0]
			if l.batch = l.batch[1:]; e.call != nil {
				l.node.Submit(e.call)
			} else {
				e.do(l)
			}
		}
		clear(taken)
		spare, l.batch = taken[:0], nil
		if stop == nil && (l.node.Leave() || now.After(stopBy)) {
			break
		}
	}
	return l.err
}

func (l *life) close() error {
	for i := range l.lanes {
		l.lanes[i].drain()
	}
	return l.disk.Close()
}

// Send implements node.Env.
func (l *life) Send(addr string, e *wire.Envelope) { l.transport.Send(addr, e) }

// Spent implements node.Env.
func (l *life) Spent() time.Duration { return time.Since(l.passBegan) }

// Publish implements node.Env.
func (l *life) Publish(d *wire.Directory) { l.directory.Store(d) }

// Run implements node.Env.
func (l *life) Run(which node.Lane, work func() error, done func()) {
	l.lanes[which].add(func() error {
		began := time.Now()
		err := catchFailure(work)
		took := time.Since(began)
		l.post(func(current *life) {
			switch {
			case current != l || l.err != nil:
			case err != nil:
				l.err = err
			default:
				if which == node.LogLane {
					l.syncs.Observe(took)
					l.restored = false
				}
				done()
			}
		})
		return err
	})
}

// lane does jobs in order, and none after one has failed. The node has only a few out at
// a time: one for the log, and about one for each replica.
type lane struct {
	mu      sync.Mutex
	jobs    []func() error
	active  bool
	failed  bool
	running sync.WaitGroup
}

func (l *lane) add(job func() error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.jobs = append(l.jobs, job)
	if !l.active {
		l.active = true
		l.running.Go(func() {
			for job := l.next(); job != nil; job = l.next() {
				l.failed = l.failed || job() != nil
			}
		})
	}
}

func (l *lane) next() (job func() error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active = len(l.jobs) > 0; l.active {
		job, l.jobs[0], l.jobs = l.jobs[0], nil, l.jobs[1:]
	}
	return job
}

func (l *lane) drain() { l.running.Wait() }
