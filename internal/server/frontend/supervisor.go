package frontend

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
)

// A supervisor ends the streams that have stalled, or whose key has been revoked. There is one for
// all, so that an idle stream needs no timer and no second goroutine.
type supervisor struct {
	mu        sync.Mutex
	exchanges map[*exchange]struct{}
}

func (s *supervisor) add(x *exchange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.exchanges[x] = struct{}{}
}

func (s *supervisor) remove(x *exchange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.exchanges, x)
}

func (s *supervisor) all() []*exchange {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.exchanges))
}

func (s *supervisor) run(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(superviseEvery) {
		s.mu.Lock()
		for x := range s.exchanges {
			if err := x.fault(); err != nil {
				x.end(err)
			}
		}
		s.mu.Unlock()
	}
}

// fault returns the reason, if there is one, why the stream must end.
func (x *exchange) fault() error {
	if max(x.request.body.began.elapsed(), x.sending.elapsed()) > x.limits.transfer {
		return connect.Errorf(connect.CodeUnavailable, "a message took longer than the limit of %v to arrive or to be read", x.limits.transfer)
	}
	return x.keys.check(x.request.who)
}
