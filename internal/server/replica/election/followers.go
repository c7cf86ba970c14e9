package election

import "time"

// A leader that hears from no majority for this long steps down, so that its clients
// move on at about the time that the majority has a new one.
const resignAfter = 500 * time.Millisecond

// Followers is what a leader has heard from its followers in one term.
type Followers struct {
	host    Host
	self    uint64
	heardAt map[uint64]time.Duration
	damaged map[uint64]bool
	idle    map[uint64]bool
}

// NewFollowers counts the voters as heard just now, so that a new leader has time to reach them.
func NewFollowers(host Host, self uint64, voters []uint64) *Followers {
	f := &Followers{host: host, self: self, heardAt: map[uint64]time.Duration{}, damaged: map[uint64]bool{}, idle: map[uint64]bool{}}
	for _, id := range voters {
		f.heardAt[id] = host.Now()
	}
	return f
}

// Heard notes a follower's answer to an append or a heartbeat.
func (f *Followers) Heard(id uint64, damaged bool) {
	f.heardAt[id] = f.host.Now()
	f.damaged[id] = damaged
}

// NoteIdle takes a follower's word on whether it has nothing left to store.
func (f *Followers) NoteIdle(id uint64, idle bool) { f.idle[id] = idle }

// Idle reports whether a follower answers, is not busy, and last said that it had nothing left to store.
func (f *Followers) Idle(id uint64) bool {
	return f.idle[id] && f.silence(id) <= resignAfter && !f.host.Busy(id)
}

// Damaged reports whether a follower last said that it could not serve.
func (f *Followers) Damaged(id uint64) bool { return f.damaged[id] }

// Responsive reports whether a follower has answered one of the last two heartbeats.
func (f *Followers) Responsive(id uint64) bool { return f.silence(id) < 2*HeartbeatEvery }

// Quorum says how well a leader hears a set of voters. A better state is greater.
type Quorum int

const (
	// Lost: the leader must step down.
	Lost Quorum = iota
	// Busy: it has a majority only with followers that are late, and whose nodes say that they are busy.
	Busy
	// Heard: a majority has answered lately.
	Heard
)

// Quorum judges one set of voters. An empty set has no say, and counts as heard.
func (f *Followers) Quorum(voters []uint64) Quorum {
	heard, busy := 0, 0
	for _, id := range voters {
		switch silence := f.silence(id); {
		case id == f.self || silence <= resignAfter:
			heard++
		case silence <= busyLimit(f.host) && f.host.Busy(id):
			busy++
		}
	}
	switch majority := len(voters)/2 + 1; {
	case len(voters) == 0 || heard >= majority:
		return Heard
	case heard+busy >= majority:
		return Busy
	}
	return Lost
}

func (f *Followers) silence(id uint64) time.Duration { return f.host.Now() - f.heardAt[id] }
