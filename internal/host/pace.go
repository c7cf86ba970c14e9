package host

import (
	"sync"
	"time"

	"intentledger/internal/knob"
	"intentledger/internal/node"
)

type pacer struct {
	mu   sync.Mutex
	held []*node.Call
	next time.Time
}

// Submit starts calls on the beat.
func (h *Host) Submit(calls ...*node.Call) {
	p := &h.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.held) == 0 {
		now := time.Now()
		if !now.Before(p.next) {
			p.next = now.Add(knob.Beat)
			h.submit(calls...)
			return
		}
		time.AfterFunc(p.next.Sub(now), h.release)
	}
	p.held = append(p.held, calls...)
}

func (h *Host) release() {
	p := &h.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.held) > 0 {
		p.next = time.Now().Add(knob.Beat)
		h.submit(p.held...)
		p.held = nil
	}
}
