package peers

import (
	"cmp"
	"time"
)

const (
	// PingEvery is how long a watched peer may be quiet before it is asked for a sign of life.
	PingEvery = 100 * time.Millisecond
	// A peer that leaves a ping unanswered this long is silent.
	answerWithin = 200 * time.Millisecond
	// A neighbour that keeps talking must still answer a ping this often, to show that it also hears.
	askEvery = 2 * time.Second
	// If that ping or its answer is lost, it is repeated after this long.
	askAgainAfter = 500 * time.Millisecond
	deafAfter     = 2*askAgainAfter + answerWithin
	// absentAfter outlasts a restart.
	absentAfter = 10 * time.Second
	// A peer's word that it is busy holds for this long.
	busyFor = 200 * time.Millisecond
	// A transfer may pause this long, for a lost packet or while its last frame is decoded.
	transferringFor = time.Second
	// LongestTransfer bounds the wait behind transfers, in case they never end and the cause is another. The
	// transport's full queue crosses a link of 5 Mbit/s in this time.
	LongestTransfer = time.Minute

	// A peer that is no neighbour is watched only while calls are out. Otherwise pings would grow
	// with the cluster. The shards say so in their own ticks, so one word holds for a few.
	inUseFor = 50 * time.Millisecond
	// If it is silent, it stays watched for this long after a call.
	watchFor = 2 * time.Second

	longAgo = -time.Hour
)

// watch is the control loop's part of a Peer. All times are on that loop's clock.
type watch struct {
	// Neighbour says that the peer shares a Raft group with this node.
	Neighbour bool

	health    Health
	heardAt   time.Duration
	busyAt    time.Duration
	movedAt   time.Duration // A long transfer last got further.
	usedAt    time.Duration
	pingedAt  time.Duration
	owesSince time.Duration // The first unanswered ping, or 0.
	down      bool          // Its port refused a connection.

	// Any envelope settles owesSince, but only the answer to a ping shows that the peer can hear this node.
	askedAt    time.Duration // The last ping, for whatever reason it was sent.
	askedSince time.Duration // The first ping since the last answer, or 0.
}

func newWatch() watch {
	return watch{heardAt: longAgo, busyAt: longAgo, movedAt: longAgo, usedAt: longAgo, pingedAt: longAgo}
}

// Heard takes any envelope as a sign of life.
func (p *Peer) Heard(now time.Duration, health Health, busy bool) {
	p.learn(now)
	p.health, p.heardAt = health, now
	p.owesSince, p.down = 0, false
	if busy {
		p.busyAt = now
	}
	p.publish(now)
}

// Transferred notes that a long transfer to or from the peer has got further.
func (p *Peer) Transferred(now time.Duration) {
	p.movedAt = now
	p.publish(now)
}

// Arriving is Transferred for one from the peer. It also excuses the peer's answers to pings, since
// release 0.2.0 sends those behind its data.
func (p *Peer) Arriving(now time.Duration) {
	p.movedAt, p.askedSince = now, 0
	p.Heard(now, p.health, true)
}

// Refused notes that no process listens at the peer's port, which saves waiting for its silence.
// It reports whether that is news.
func (p *Peer) Refused(now time.Duration) bool {
	wasDown := p.down
	p.down, p.busyAt, p.movedAt = true, longAgo, longAgo
	p.publish(now)
	return !wasDown
}

// Probe has the peer watched for a while, though no call is out.
func (p *Peer) Probe(now time.Duration) { p.usedAt = now + watchFor }

// Tick reports whether the peer must be pinged now.
func (p *Peer) Tick(now time.Duration, own *Observer) (ping bool) {
	if p.used.Swap(false) {
		p.usedAt = max(p.usedAt, now)
	}
	ping = p.measure(now, own)
	pingInFlight := p.owesSince != 0 && now-p.pingedAt < PingEvery
	switch {
	case !p.watched(now):
		p.owesSince, p.askedSince, p.down, p.suspected = 0, 0, false, false
	case p.QuietFor(now) >= p.pingAfter(now, own) && !pingInFlight:
		ping, p.pingedAt = true, now
		if p.owesSince == 0 {
			p.owesSince = now
		}
	case p.Neighbour && now-p.askedAt >= askEvery, p.askedSince != 0 && now-p.askedAt >= askAgainAfter:
		ping = true
	case !p.Neighbour && now-p.askedAt >= askAgainAfter: // A call is late, and the peer may talk but not hear.
		ping = true
	}
	if ping = p.tickLoss(now) || ping; ping {
		p.askedAt, p.askedSince = now, cmp.Or(p.askedSince, now)
	}
	p.publish(now)
	return ping
}

func (p *Peer) watched(now time.Duration) bool {
	inUse := now-p.usedAt < inUseFor
	inDoubt := p.owesSince != 0 || p.askedSince != 0 || p.down
	return p.Neighbour || inUse || inDoubt && now-p.usedAt < watchFor
}

// EverHeard reports whether the peer has sent anything since this node started.
func (p *Peer) EverHeard() bool { return p.heardAt != longAgo }

// Down reports whether the peer's port has refused a connection since it was last heard.
func (p *Peer) Down() bool { return p.down }

// QuietFor is the time since the peer was last heard.
func (p *Peer) QuietFor(now time.Duration) time.Duration { return now - p.heardAt }

// UnansweredFor is how long the peer has answered no ping, whatever else it has sent. It keeps growing
// for a peer that can send but not receive.
func (p *Peer) UnansweredFor(now time.Duration) time.Duration {
	if p.askedSince == 0 {
		return 0
	}
	return now - p.askedSince
}

// OwesFor is how long the peer has sent nothing since a ping.
func (p *Peer) OwesFor(now time.Duration) time.Duration {
	if p.owesSince == 0 {
		return 0
	}
	return now - p.owesSince
}

func (p *Peer) publish(now time.Duration) {
	// An early ping must not bring silence sooner: that has messages dropped and calls abandoned.
	unanswered := p.OwesFor(now) > answerWithin && p.QuietFor(now) > PingEvery+answerWithin
	if unanswered && !p.Status().Silent && !p.suspected {
		p.unannounced.Store(true) // It was not suspected first, so this is the news that its clients wait for.
	}
	status := Status{
		Silent:       p.down || unanswered || p.eitherShuns(),
		Shunned:      p.eitherShuns(),
		Suspected:    p.suspected,
		Overdue:      p.OwesFor(now) > cautiousPatience && now-p.busyAt >= busyFor || p.Forborne && p.Lossy() || p.votedOut(now),
		VotedOut:     p.votedOut(now),
		Unsteady:     p.unsteady(now) || p.Lossy(),
		Deaf:         p.UnansweredFor(now) > deafAfter,
		Absent:       p.Neighbour && p.UnansweredFor(now) > absentAfter,
		Busy:         now-p.busyAt < busyFor,
		Transferring: now-p.movedAt < transferringFor,
		Health:       p.health,
	}
	if status != *p.Status() {
		p.status.Store(new(status))
	}
}
