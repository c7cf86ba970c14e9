package frontend

import (
	"context"
	"time"

	"intentledger/internal/common/duplex"
	"intentledger/internal/server/socket"
)

// keepAlive sends an empty message on each stream that is owed results, or is in the middle of an upload,
// and has been silent for too long. A timer for each stream would have to be moved with every message.
func (s *Server) keepAlive(ctx context.Context) {
	var due []*exchange
	var breather socket.Breather
	defer breather.Close()
	for ctx.Err() == nil {
		var next time.Duration
		due, next = s.supervisor.dueBy(uptime(), due[:0])
		notifyAll(due, "", &breather)
		clear(due)
		time.Sleep(max(next-uptime(), keepAliveSweep))
	}
}

// notifyAll never waits for a client. It sends on the caller's goroutine, so that the news for
// thousands of streams takes no loop's time, and it lets other goroutines run now and then.
func notifyAll(streams []*exchange, silent string, breather *socket.Breather) {
	breather.Rested()
	for _, x := range streams {
		if x.outbox.notify(silent) {
			x.SendQueued()
		}
		breather.Breathe()
	}
}

// earliestKeepAlive is when the stream must next be sent something, whatever arrives meanwhile. Its client counts
// silence from the start of a request, so it must also hear the node while a large one is on its way.
func (x *exchange) earliestKeepAlive(now time.Duration) time.Duration {
	earliest := now + keepAliveEvery - min(x.arriving.began.elapsed(), now-time.Duration(x.sentAt.Load()))
	if at := time.Duration(x.keepAliveAt.Load()); at != 0 {
		return min(earliest, at)
	}
	return earliest
}

// keepAliveDuring is for the outbox's sender, and for work that keeps it from sending.
func (x *exchange) keepAliveDuring(work func()) {
	done, ended := make(chan struct{}), make(chan struct{})
	pulse := time.AfterFunc(keepAliveSweep, func() {
		defer close(ended)
		for {
			x.transmit(duplex.Seal(make([]byte, duplex.HeaderBytes)))
			select {
			case <-done:
				return
			case <-time.After(keepAliveEvery):
			}
		}
	})
	work()
	if close(done); !pulse.Stop() {
		<-ended
	}
}

// Linux acknowledges a request in a packet of its own if no answer has left by about this time. It then does so at once for
// the next request too, unless it is told otherwise. So a node that gets slow would send more packets, and get slower.
const acknowledgedAfter = 35 * time.Millisecond

// planKeepAlive needs x.mu, and is for a message that is about to leave. It returns how much later
// than usual the next may come. That is nothing while an operation that has just arrived should be
// answered promptly, so that its client would leave a dead node as soon as ever.
func (x *exchange) planKeepAlive() (quiet time.Duration) {
	now := uptime()
	isFirst := time.Duration(x.sentAt.Swap(int64(now))) <= x.askedAt
	if isFirst && now-x.askedAt >= acknowledgedAfter && x.conn != nil {
		x.conn.DelayAcks()
	}
	if len(x.outstanding) == 0 {
		x.setWaiting(false)
		x.keepAliveAt.Store(0)
		return 0
	}
	if x.prompt > 0 && now-x.askedAt >= keepAliveEvery {
		x.spell++
		x.prompt = 0
	}
	if x.prompt == 0 {
		x.setWaiting(true)
		if crowd := x.crowdOf(int(x.waitingStreams.Load())) - fewWaitingStreams; x.allowsQuiet && crowd > 0 {
			quiet = min(time.Duration(crowd)*quietPerStream, longestQuiet)
		}
	}
	x.keepAliveAt.Store(int64(now + keepAliveEvery + quiet))
	return quiet
}

// crowdOf weighs a count of this node's streams. A fleet spreads over all nodes, so in a large cluster
// a few at each stand for thousands, whose keep-alives and polls would outnumber their requests.
func (s *Server) crowdOf(streams int) int {
	const smallCluster = 3
	weight := 1 + max(len(s.host.Directory().GetMembers())-smallCluster, 0)
	return 1 + (streams-1)*weight
}

// setWaiting needs x.mu.
func (x *exchange) setWaiting(waiting bool) {
	switch {
	case waiting && !x.waiting:
		x.waitingStreams.Add(1)
	case !waiting && x.waiting:
		x.waitingStreams.Add(-1)
	}
	x.waiting = waiting
}

// endQuiet needs x.mu, and is for when operations have arrived.
func (x *exchange) endQuiet() {
	x.askedAt = uptime()
	latest := int64(x.askedAt + keepAliveEvery)
	if planned := x.keepAliveAt.Load(); planned == 0 || planned > latest {
		x.keepAliveAt.Store(latest)
	}
}
