package peers

import (
	"time"
)

// This file decides when a neighbour is suspected, which is well before it is silent. A suspicion
// may cost an election, so it is raised only where recent history says that a live peer would have
// answered by now. Where that takes long, the fixed timers of package election come first.

const (
	// A ping is waited for as long as the delays of the link and of this node's own loop require, but at least
	// leastPatience. It is at least cautiousPatience in an overload, to which an election would add, and
	// until the link has been watched for shortestHistory.
	leastPatience, cautiousPatience = 25 * time.Millisecond, 120 * time.Millisecond
	shortestHistory                 = 10 * time.Second
	// leastLoad, in requests a second, is what a peer or this node must be serving for the peer's loss to be urgent.
	leastLoad = 20

	// A peer is pinged once it has been quiet for this many of its usual gaps between envelopes. So
	// early pings add at most one envelope in as many, and none to a link that is nearly idle.
	usualGaps    = 8
	earliestPing = 20 * time.Millisecond
	// measureEvery is how often a link's envelopes are counted and its round trip is timed.
	measureEvery = time.Second

	// After a wait this long, the fixed timers would have begun an election. It is an outage of the peer or of this
	// node, and no delay that patience should learn to outlast.
	longestDelay = 400 * time.Millisecond
	// A replaced leader that is back within this long has only stuttered, and may well do so again.
	longestStutter = 2 * time.Second
	// It is then unsteady until it has gone this long without a stutter. The time doubles with each
	// false alarm that comes within forgiveAfter of the last.
	leastProbation, mostProbation = 10 * time.Second, 160 * time.Second
	forgiveAfter                  = 10 * time.Minute
)

// Observer is what the node knows of itself, as a judge of others. It belongs to the control loop.
type Observer struct {
	// Strained says that the node has been overloaded of late. An election would add to that.
	Strained bool
	// Load is the requests a second at its leaders, which wait if it is cut off from their followers.
	Load int
	// Eager has it suspect peers that have a short history or no load. Only a simulation sets it.
	Eager bool

	delays delays
}

// RanLate notes by how much a pass of the control loop missed its tick. A node that is itself kept
// waiting cannot tell a peer's silence from its own deafness, and the peer is likely to be as short of CPU.
func (o *Observer) RanLate(now, by time.Duration) { o.delays.note(now, by) }

// history is how a link has behaved.
type history struct {
	began  time.Duration // when the peer was first heard, or came back from a restart
	delays delays        // round trips, and waits for a sign of life

	measureAt time.Duration
	envelopes int           // since the last measurement
	usualGap  time.Duration // between them, before it
	timedAt   time.Duration // the ping whose round trip is being timed, or 0

	patience  time.Duration
	suspected bool

	falseAlarmAt  time.Duration
	probation     time.Duration
	unsteadyUntil time.Duration
}

func newHistory(now time.Duration) history {
	return history{began: now, usualGap: PingEvery, falseAlarmAt: longAgo}
}

// learn takes the wait that an envelope has just ended.
func (p *Peer) learn(now time.Duration) {
	waited := p.OwesFor(now)
	switch {
	case !p.EverHeard() || p.down:
		p.history = newHistory(now)
	case waited > longestStutter:
		p.unsteadyUntil, p.timedAt = 0, 0
	case p.suspected && p.replaced.Load():
		p.falseAlarm(now)
	case p.unsteady(now) && waited > p.patience:
		// Stutters stay out of the delays, or the first one after the probation would be waited out.
		p.unsteadyUntil, p.timedAt = now+p.probation, 0
	case waited > longestDelay:
		p.timedAt = 0
	default:
		p.delays.note(now, waited) // A suspicion that no majority shared has only shown how late the link can be.
	}
	if p.suspected {
		p.suspected, p.timedAt = false, 0
	}
	p.envelopes++
}

func (p *Peer) falseAlarm(now time.Duration) {
	if now-p.falseAlarmAt > forgiveAfter {
		p.probation = 0
	}
	p.probation = min(max(2*p.probation, leastProbation), mostProbation)
	p.falseAlarmAt, p.unsteadyUntil = now, now+p.probation
}

func (p *Peer) unsteady(now time.Duration) bool { return now < p.unsteadyUntil }

// Answered notes that the envelope just heard was the answer to a ping. A long link that is in steady
// use has no long gaps, so only its round trip shows how long a ping must be waited for.
func (p *Peer) Answered(now time.Duration) {
	p.noteTrip(now)
	p.askedSince = 0
	p.publish(now)
	if p.timedAt != 0 {
		p.delays.note(now, now-p.timedAt)
		p.timedAt = 0
	}
}

// measure reports whether a round trip must be timed now.
func (p *Peer) measure(now time.Duration, own *Observer) (ping bool) {
	if now < p.measureAt {
		return false
	}
	p.usualGap = measureEvery / time.Duration(max(p.envelopes, 1))
	p.measureAt, p.envelopes = now+measureEvery, 0
	if !p.urgent(own) {
		return false
	}
	p.timedAt = now // If the last one is unanswered, it was lost, or else the waits show as much.
	return true
}

// urgent reports whether many would be kept waiting by the loss of the peer.
func (p *Peer) urgent(own *Observer) bool {
	loaded := p.health.Load >= leastLoad && p.health.Load != RestingLoad
	return p.Neighbour && (loaded || own.Load >= leastLoad || own.Eager)
}

// pingAfter is how long the peer may be quiet before it is asked for a sign of life.
func (p *Peer) pingAfter(now time.Duration, own *Observer) time.Duration {
	if !p.urgent(own) && !p.unsteady(now) {
		return PingEvery
	}
	return min(max(usualGaps*p.usualGap, earliestPing), PingEvery)
}

// Suspect is called after each Tick. It is true once when a neighbour, by its own history, should have
// answered by now.
func (p *Peer) Suspect(now time.Duration, own *Observer) bool {
	p.patience = p.patienceAt(now, own)
	if p.suspected || p.OwesFor(now) < p.patience {
		return false
	}
	// An unsteady peer is not excused. It is handed no leaderships, but wins them when another node fails.
	excused := !p.EverHeard() || p.down || p.Status().Busy
	p.suspected = p.urgent(own) && !excused
	if p.suspected {
		p.replaced.Store(false)
		p.unannounced.Store(true)
		p.publish(now)
	}
	return p.suspected
}

func (p *Peer) patienceAt(now time.Duration, own *Observer) time.Duration {
	// The node's own habits do not count. Its loop is late at each collection of garbage, while envelopes keep coming.
	expected := max(p.delays.fresh, p.delays.habit, own.delays.fresh)
	unknown := now-p.began < shortestHistory && !own.Eager
	overloaded := own.Strained || p.health.Strained || p.health.MemoryShort
	if unknown || overloaded {
		return max(delayMargin*expected, cautiousPatience)
	}
	return max(delayMargin*expected, leastPatience)
}

// Announce says that another leads in the peer's place. It is true for one caller after the peer is suspected or falls silent, while that lasts.
// Any goroutine may call it.
func (p *Peer) Announce() bool {
	status := p.Status()
	p.replaced.Store(true)
	return (status.Suspected || status.Silent || status.VotedOut) && p.unannounced.Swap(false)
}
