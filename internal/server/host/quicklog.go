package host

import (
	"sync"
	"sync/atomic"
	"time"

	"intentledger/internal/server/aio"
)

// Some disks make the start of a write wait. The lane then takes all writes for a while: after
// mostLateStarts in a row that outlasted their writes, or after one that took startHangsAfter.
const mostLateStarts, startHangsAfter, restFor = 8, 100 * time.Millisecond, time.Minute

// writeQueue is an aio.Queue.
type writeQueue interface {
	Start(aio.Write) error
	Ended() (bool, error)
	Close()
}

// quickLog has the kernel make the log's ordinary writes. The log's lane is a third busy thread on two cores,
// and would wait for one three times in each write. See journal/cost-of-a-message.md.
//
// The log has one write out at a time, here or on the lane. Any goroutine may use a quickLog.
type quickLog struct {
	queue writeQueue

	out atomic.Bool
	mu  sync.Mutex
	end func(error) // Of the write that is out.

	lateStarts atomic.Int32
	restsUntil atomic.Pointer[time.Time]
}

// takesWrites is false of nil.
func (l *quickLog) takesWrites() bool {
	if l == nil {
		return false
	}
	until := l.restsUntil.Load()
	return until == nil || time.Now().After(*until)
}

// start may wait. Unless it fails, end is called once, by start or by a later poll.
func (l *quickLog) start(w aio.Write, end func(error)) error {
	began := time.Now()
	err := l.queue.Start(w)
	if err != nil || time.Since(began) > startHangsAfter {
		l.rest()
	}
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.end = end
	l.out.Store(true)
	l.mu.Unlock()
	if !l.poll() {
		l.lateStarts.Store(0)
	} else if l.lateStarts.Add(1) >= mostLateStarts {
		l.rest()
	}
	return nil
}

func (l *quickLog) rest() { l.restsUntil.Store(new(time.Now().Add(restFor))) }

// poll reports whether it has found the end of a write. It never waits for the disk.
func (l *quickLog) poll() bool {
	if l == nil || !l.out.Load() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.out.Load() {
		return false
	}
	ended, err := l.queue.Ended()
	if ended {
		l.out.Store(false)
		l.end(err)
		l.end = nil
	}
	return ended
}

// close waits for the write that is out. No start may be under way.
func (l *quickLog) close() {
	if l == nil {
		return
	}
	for l.out.Load() && !l.poll() {
		time.Sleep(time.Millisecond)
	}
	l.queue.Close()
}
