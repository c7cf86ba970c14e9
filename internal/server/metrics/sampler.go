package metrics

import (
	"context"
	"errors"
	"sync"
	"time"

	"intentledger/internal/server/tally"
)

const (
	samplePause  = 20 * time.Millisecond
	sampleWithin = 2 * time.Second
)

var errNoSample = errors.New("this node's loop does not answer")

// A sampler bounds what any number of callers cost the loop: it has one question out at a time,
// and pauses after each. Every caller gets a sample that was taken after it came.
type sampler struct {
	ask  func(done func(*tally.Vitals))
	turn sync.Mutex // Held for a question and the pause after it.
	mu   sync.Mutex
	next *sample // The one that has not been asked for yet.
}

type sample struct {
	taken  chan struct{}
	vitals *tally.Vitals // Shared, so read-only.
}

func (s *sampler) sample(ctx context.Context) (*tally.Vitals, error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &sample{taken: make(chan struct{})}
		go s.take(s.next)
	}
	next := s.next
	s.mu.Unlock()
	ctx, cancel := context.WithTimeoutCause(ctx, sampleWithin, errNoSample)
	defer cancel()
	select {
	case <-next.taken:
		return next.vitals, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s *sampler) take(next *sample) {
	s.turn.Lock()
	s.mu.Lock()
	s.next = nil
	s.mu.Unlock()
	s.ask(func(v *tally.Vitals) {
		next.vitals = v
		close(next.taken)
		time.AfterFunc(samplePause, s.turn.Unlock)
	})
}
