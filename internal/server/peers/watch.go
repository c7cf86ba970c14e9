package peers

import "time"

const (
	// PingEvery is how long a watched peer may be quiet before it is asked for a sign of life.
	PingEvery = 100 * time.Millisecond
	// A peer that leaves a ping unanswered this long is silent.
	answerWithin = 200 * time.Millisecond
	// absentAfter outlasts a restart.
	absentAfter = 10 * time.Second
	// A peer's word that it is busy holds for this long.
	busyFor = 200 * time.Millisecond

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
	usedAt    time.Duration
	pingedAt  time.Duration
	owesSince time.Duration // The first unanswered ping, or 0.
	down      bool          // Its port refused a connection.
}

func newWatch() watch {
	return watch{heardAt: longAgo, busyAt: longAgo, usedAt: longAgo, pingedAt: longAgo}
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

// Refused notes that no process listens at the peer's port, which saves waiting for its silence.
// It reports whether that is news.
func (p *Peer) Refused(now time.Duration) bool {
	wasDown := p.down
	p.down, p.busyAt = true, longAgo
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
		p.owesSince, p.down, p.suspected = 0, false, false
	case p.QuietFor(now) >= p.pingAfter(now, own) && !pingInFlight:
		ping, p.pingedAt = true, now
		if p.owesSince == 0 {
			p.owesSince = now
		}
	}
	p.publish(now)
	return ping
}

func (p *Peer) watched(now time.Duration) bool {
	inUse := now-p.usedAt < inUseFor
	inDoubt := p.owesSince != 0 || p.down
	return p.Neighbour || inUse || inDoubt && now-p.usedAt < watchFor
}

// EverHeard reports whether the peer has sent anything since this node started.
func (p *Peer) EverHeard() bool { return p.heardAt != longAgo }

// QuietFor is the time since the peer was last heard.
func (p *Peer) QuietFor(now time.Duration) time.Duration { return now - p.heardAt }

// OwesFor is how long a ping has been unanswered.
func (p *Peer) OwesFor(now time.Duration) time.Duration {
	if p.owesSince == 0 {
		return 0
	}
	return now - p.owesSince
}

func (p *Peer) publish(now time.Duration) {
	// An early ping must not bring silence sooner: that has messages dropped and calls abandoned.
	unanswered := p.OwesFor(now) > answerWithin && p.QuietFor(now) > PingEvery+answerWithin
	status := Status{
		Silent:    p.down || unanswered,
		Suspected: p.suspected,
		Unsteady:  p.unsteady(now),
		Absent:    p.Neighbour && p.OwesFor(now) > absentAfter,
		Busy:      now-p.busyAt < busyFor,
		Health:    p.health,
	}
	if status != *p.Status() {
		p.status.Store(new(status))
	}
}
