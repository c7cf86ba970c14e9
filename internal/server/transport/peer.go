package transport

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"intentledger/internal/server/wire"
)

const (
	// After a failure the first redial is immediate. The pause before each further one doubles up
	// to maxPause, until a connection has lasted for steadyAfter.
	maxPause    = 50 * time.Millisecond
	steadyAfter = time.Second
	// maxProbes bounds the redials with nothing to send, which ask whether the peer is dead. It takes
	// more than one because a dying process may close its connections before its listener.
	maxProbes = 4

	// queuedOverhead is the memory that an envelope is charged beyond its encoding.
	queuedOverhead = 256
	// maxIdleBuffer bounds the encoding buffer between writes.
	maxIdleBuffer = 2 << 20
)

type queued struct {
	envelope *wire.Envelope
	size     int
}

// peer is the queue and the goroutine for one address. Both go away when it is idle.
type peer struct {
	transport *Transport
	addr      string
	wake      chan struct{}

	// Guarded by transport.mu.
	queue    []queued
	bytes    int
	dropped  bool
	oversize int // The size of an envelope that was dropped for it.

	// The goroutine's own.
	spare  []queued
	buffer []byte
}

func (p *peer) enqueue(e *wire.Envelope, size int) {
	switch cost := size + queuedOverhead; {
	case size > MaxEnvelopeSize:
		p.dropped, p.oversize = true, size
	case p.bytes > 0 && p.bytes+cost > p.transport.limits.queueBytes:
		p.dropped = true
	default:
		p.queue = append(p.queue, queued{e, size})
		p.bytes += cost
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// take empties the queue. The caller must clear the result before the next call.
func (p *peer) take() (batch []queued, dropped bool) {
	t := p.transport
	t.mu.Lock()
	batch, dropped, oversize := p.queue, p.dropped, p.oversize
	p.queue, p.bytes, p.dropped, p.oversize = p.spare[:0], 0, false, 0
	t.mu.Unlock()
	p.spare = batch
	if oversize > 0 {
		t.warn("dropped an envelope", p.addr, fmt.Errorf("%d bytes are past the limit of %d", oversize, MaxEnvelopeSize))
	}
	return batch, dropped
}

// retire removes the peer, unless something has just been queued.
func (p *peer) retire() bool {
	t := p.transport
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(p.queue) > 0 || p.dropped {
		return false
	}
	delete(t.peers, p.addr)
	return true
}

func (p *peer) run() {
	t := p.transport
	var pause time.Duration
	for failures := 0; ; failures++ {
		link, err := t.dial(p.addr)
		if err != nil {
			// What waited for this dial is stale, and its senders are told to try again.
			batch, _ := p.take()
			clear(batch)
		} else {
			began := time.Now()
			finished := p.pump(link)
			link.close()
			if finished {
				return
			}
			if time.Since(began) > steadyAfter {
				failures, pause = 0, 0
			}
		}
		p.broken(errors.Is(err, syscall.ECONNREFUSED))
		probe := err == nil && failures < maxProbes
		if !probe && !p.await() {
			return
		}
		select {
		case <-time.After(pause):
		case <-t.closing:
			return
		}
		pause = min(2*pause+time.Millisecond, maxPause)
	}
}

// await waits for something to send. It returns false if the peer is finished instead.
func (p *peer) await() bool {
	t := p.transport
	for {
		t.mu.Lock()
		waiting := len(p.queue) > 0 || p.dropped
		t.mu.Unlock()
		if waiting {
			return true
		}
		select {
		case <-p.wake:
		case <-t.closing:
			return false
		case <-time.After(t.limits.idle):
			return !p.retire()
		}
	}
}

// pump sends until the connection fails. It returns true if the peer is finished instead.
func (p *peer) pump(l *link) bool {
	t := p.transport
	// Checking at intervals spares every write a timer's reset.
	const checks = 4
	ticker := time.NewTicker(t.limits.idle / checks)
	defer ticker.Stop()
	for quiet, ok := 0, p.flush(l); ok; {
		select {
		case <-p.wake:
			quiet, ok = 0, p.flush(l)
		case <-ticker.C:
			if quiet++; quiet > checks && p.retire() {
				return true
			}
		case <-l.ended:
			return false
		case <-t.closing:
			p.flush(l)
			return true
		}
	}
	return false
}

// flush sends all that is queued in one write, and reports whether that worked.
func (p *peer) flush(l *link) bool {
	batch, dropped := p.take()
	b := p.buffer[:0]
	for _, q := range batch {
		b = appendFrame(b, q.envelope, q.size)
	}
	clear(batch)
	if cap(b) <= maxIdleBuffer {
		p.buffer = b
	}
	if dropped {
		p.broken(false)
	}
	return len(b) == 0 || l.write(b) == nil
}

func (p *peer) broken(refused bool) {
	select {
	case <-p.transport.closing:
	default:
		p.transport.config.Broken(p.addr, refused)
	}
}
