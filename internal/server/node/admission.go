package node

import (
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/wire"
)

const (
	// A node aims to keep writes queueing for no longer than this.
	targetDelay = 30 * time.Millisecond
	// Tasks that were shed come back no faster than keeps writes within this.
	calmDelay = 3 * time.Millisecond
	// minBacklog is a queue that is never too long, however slow the node has been of late.
	minBacklog = 1024
	// A queue that drains within this time was a burst, such as follows an election or a collection
	// of garbage. Waiting it out costs new work less than being sent away.
	overloadAfter = time.Second
	// A queue of more than the node cleared in the last two gauges gets only this long.
	floodAfter = 150 * time.Millisecond
	// The overload is over once the queue is short, and nothing has been shed for this long.
	calmAfter  = time.Second
	gaugeEvery = 100 * time.Millisecond

	minRetryAfter = 50 * time.Millisecond
	maxRetryAfter = 5 * time.Second
	// Each task in the line adds this to the wait of all, which bounds how often they ask.
	retrySpacing = 100 * time.Microsecond
)

// admission sheds new attempts while the writes at this node's leaders queue for too long.
// Work that has begun is never turned away, because that would make orphans.
//
// It sheds in three ranks. First go attempts that were shed before, so that a backlog does
// not keep fresh work waiting once the surge is over. Next go those that would open a task,
// or widen a task that is wide already, so that no task crowds others out. Last go the next
// steps of tasks under way, since a task that stops halfway has been work for nothing.
type admission struct {
	backlog int // writes that are queued or uncommitted
	limit   int

	gaugeAt   time.Duration
	landed    int           // writes since the last gauge
	lately    [2]int        // in the two gauges before
	perGauge  int           // the most of late, which is what the node can do
	idleDelay time.Duration // how long a write takes with no queue

	underLimitAt time.Duration
	overloadedAt time.Duration // 0 while calm
	shedAt       time.Duration
	shedTasks    int
	mostPerGauge int // in this overload
	line         line
	shed         *[1 << 20]uint16 // fingerprints of the tasks that were shed in this overload
}

func (h replicaHost) Landed(writes, size int, took time.Duration) {
	a := &h.n.admission
	a.landed += writes
	h.n.landedBytes += size
	if a.idleDelay == 0 || took < a.idleDelay {
		a.idleDelay = max(took, time.Microsecond)
	}
}

// weighBacklog runs at the end of each pass.
func (n *Node) weighBacklog() {
	n.line.weigh(n.now, n.backlog)
	n.backlog = 0
	for _, r := range n.replicas {
		n.backlog += r.Backlog()
	}
	if n.now >= n.gaugeAt {
		n.gaugeAt = n.now + gaugeEvery
		n.line.gauge(n.landed, n.mostPerGauge, 2*n.idleDelay+calmDelay)
		n.lately = [2]int{n.landed, n.lately[0]}
		n.perGauge, n.landed = max(n.perGauge*99/100, (n.perGauge+n.landed)/2), 0
		n.mostPerGauge = max(n.mostPerGauge, n.perGauge)
		n.idleDelay += n.idleDelay / 500 // so that it follows a disk or a network that has become slower
		n.limit = max(minBacklog, int(time.Duration(n.perGauge)*(2*n.idleDelay+targetDelay)/gaugeEvery))
	}
	switch {
	case n.overloadedAt != 0:
		if n.now-n.shedAt > calmAfter && n.backlog <= n.limit {
			n.overloadedAt, n.underLimitAt, n.shed = 0, n.now, nil
			n.Log.Info("no longer overloaded")
		}
	case n.backlog <= n.limit:
		n.underLimitAt = n.now
	case n.now-n.underLimitAt > overloadAfter || n.now-n.underLimitAt > floodAfter && n.backlog > n.lately[0]+n.lately[1]:
		n.overloadedAt, n.shedAt, n.shedTasks, n.shed = n.now, n.now, 0, new([1 << 20]uint16)
		n.mostPerGauge = n.perGauge
		n.Log.Warn("overloaded: shedding new attempts", "queued_writes", n.backlog)
	}
}

// admit lets a call through to a local leader, or refuses it.
func (n *Node) admit(c *Call) bool {
	op := c.Command.GetOp()
	if n.overloadedAt != 0 && (op.GetBegin() != nil || op.GetSetTask() != nil) {
		if wait := n.retryAfter(c); wait > 0 {
			n.shedAt = n.now
			n.counts.Shed++
			c.finish(&wire.Reply{Result: wire.Failed(&v1.Error{
				Code:    uint32(connect.CodeResourceExhausted),
				Message: "the node is overloaded, and begins no new attempts for now",
				Refusal: &v1.Refusal{RetryAfterMs: uint32(wait.Milliseconds())},
			})})
			return false
		}
	}
	n.backlog++
	c.group.served++
	return true
}

// retryAfter is 0 for a call that may pass.
func (n *Node) retryAfter(c *Call) time.Duration {
	switch p := c.group.replica.Machine().(*partition.Partition); {
	case p.Repeats(c.Command):
		return 0
	case p.Underway(c.Command):
		if n.backlog > 3*n.limit {
			return minRetryAfter
		}
		return 0
	}
	hash := xxhash.Sum64String(partition.Task(c.Command))
	place, fingerprint := &n.shed[hash%uint64(len(n.shed))], uint16(hash>>32)|1
	switch {
	case *place == fingerprint:
		// A long line gets only what fresh work leaves. A short one must not wait for that.
		if n.backlog <= n.limit && (n.shedTasks < n.limit || n.line.admit(n.now)) {
			*place = 0
			n.shedTasks = max(n.shedTasks-1, 0)
			return 0
		}
		return min(minRetryAfter+time.Duration(n.shedTasks)*retrySpacing, maxRetryAfter)
	case n.backlog > n.limit:
		if *place == 0 {
			n.shedTasks++
		}
		*place = fingerprint
		return minRetryAfter
	}
	return 0
}
