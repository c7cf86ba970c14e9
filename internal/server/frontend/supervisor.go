package frontend

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
)

// A supervisor ends the streams that have stalled, wait for a stuck shard, or whose key has been revoked, and those of a
// sick node. There is one for all, so that a stream needs no timer and no goroutine.
type supervisor struct {
	mu        sync.Mutex
	exchanges []*exchange
	// lookAt has the earliest that each may need a keep-alive. So a sweep need not fetch thousands of streams from memory.
	lookAt []time.Duration
	// silentAt has the uptime at which each member was last announced as silent, by its address.
	silentAt map[string]time.Duration
	// servesCrowd says that over fewWaitingStreams were sent something in the second before the last look.
	servesCrowd atomic.Bool
}

func (s *supervisor) add(x *exchange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	x.position = len(s.exchanges)
	s.exchanges, s.lookAt = append(s.exchanges, x), append(s.lookAt, 0)
	for addr, at := range s.silentAt {
		if uptime()-at > silenceIsNewsFor {
			delete(s.silentAt, addr)
		} else if x.outbox.notify(addr) {
			x.sendSoon()
		}
	}
}

func (s *supervisor) remove(x *exchange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.exchanges) - 1
	moved := s.exchanges[last]
	s.exchanges[x.position], moved.position = moved, x.position
	s.lookAt[x.position] = s.lookAt[last]
	s.exchanges, s.lookAt = slices.Delete(s.exchanges, last, last+1), s.lookAt[:last]
}

func (s *supervisor) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.exchanges)
}

// noteSilence has add tell new streams of a silent member.
func (s *supervisor) noteSilence(addr string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.silentAt == nil {
		s.silentAt = map[string]time.Duration{}
	}
	s.silentAt[addr] = uptime()
}

func (s *supervisor) shuffled() []*exchange {
	s.mu.Lock()
	all := slices.Clone(s.exchanges)
	s.mu.Unlock()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// dueBy appends the streams whose keep-alive is due, and says when the next may be. It looks at all
// of a few streams each time, so that those which are owed nothing do not each wake it at a time of their own.
func (s *supervisor) dueBy(now time.Duration, due []*exchange) (_ []*exchange, next time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next = now + keepAliveEvery
	for i, x := range s.exchanges {
		if s.lookAt[i] <= now || len(s.exchanges) <= fewWaitingStreams {
			s.lookAt[i] = x.earliestKeepAlive(now)
		}
		if s.lookAt[i] <= now {
			due = append(due, x)
		} else {
			next = min(next, s.lookAt[i])
		}
	}
	return due, next
}

func (s *supervisor) run(ctx context.Context, host Host) {
	context.AfterFunc(ctx, func() { s.endAll(context.Cause(ctx)) })
	go s.dismiss(ctx, host)
	for ; ctx.Err() == nil; time.Sleep(superviseEvery) {
		s.mu.Lock()
		served, since := 0, uptime()-time.Second
		for _, x := range s.exchanges {
			if err := x.fault(); err != nil {
				x.end(err)
			}
			if time.Duration(x.sentAt.Load()) > since {
				served++
			}
		}
		s.servesCrowd.Store(served > fewWaitingStreams)
		s.mu.Unlock()
	}
}

// dismiss ends all streams whenever the node sends its clients away.
func (s *supervisor) dismiss(ctx context.Context, host Host) {
	const lookEvery = 50 * time.Millisecond
	for dismissals := 0; ctx.Err() == nil; time.Sleep(lookEvery) {
		before := dismissals
		if dismissals = host.Dismissals(); dismissals > before {
			s.endAll(errSick)
		}
	}
}

func (s *supervisor) endAll(why error) {
	for _, x := range s.shuffled() {
		x.end(why)
	}
}

var errSick = connect.NewError(connect.CodeUnavailable, "this node is short of CPU or has a bad network, so use another; a write may or may not have landed")

// fault returns the reason, if there is one, why the stream must end.
func (x *exchange) fault() error {
	if max(x.arriving.began.elapsed(), x.sending.elapsed()) > x.limits.transfer {
		return connect.Errorf(connect.CodeUnavailable, "a message took longer than the limit of %v to arrive or to be read", x.limits.transfer)
	}
	if x.heldUp() {
		return errHeldUp
	}
	return x.keys.check(x.who)
}

var errHeldUp = connect.NewError(connect.CodeUnavailable, "a shard of this node is stuck, perhaps on its disk; a write may or may not have landed")

// heldUp reports whether the stream is owed a result that only a stuck shard can give. Its client hears
// keep-alives and other results meanwhile, so only the stream's end sends it to another node.
func (x *exchange) heldUp() bool {
	if !x.host.Stuck() || !x.submitting.TryLock() {
		return false
	}
	defer x.submitting.Unlock()
	if !x.mu.TryLock() { // The stuck shard may hold either.
		return false
	}
	defer x.mu.Unlock()
	for _, p := range x.outstanding {
		if x.host.HeldUp(&p.call) {
			return true
		}
	}
	return false
}
