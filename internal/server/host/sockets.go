package host

import (
	"cmp"
	"runtime"
	"time"

	"intentledger/internal/server/socket"
	"intentledger/internal/server/xp"
)

const (
	// A shard that was busy for more than leaveAbove of a window leaves its sockets to their own
	// goroutines, and so to another core. It takes them back after a window below returnBelow.
	busyWindow              = 20 * time.Millisecond
	leaveAbove, returnBelow = 0.8, 0.35
	// The goroutine that then reads clients lets their messages gather for this long.
	clientsGatherFor = 500 * time.Microsecond
	// A shard writes to this many clients after a pass. More are left to that goroutine.
	mostWrites = 16
)

// sockets are the connections that a loop reads and writes itself, while it has time to spare.
type sockets struct {
	sleeper *socket.Sleeper
	clients *socket.Set // Nil for the control loop.
	peers   *socket.Set // Nil unless the loop is the node's only shard.

	unread bool
 readAt time.Time
	attends   bool
	windowAt  time.Time
	busySince time.Time
	busy      time.Duration // In this window.
	waitFor   []*socket.Set
}

// sleep returns after d, or when there is work. Clients' messages count only if they are wanted.
func (s *sockets) sleep(d time.Duration, wantsClients bool, hasWork func() bool) {
	s.waitFor = s.waitFor[:0]
	if s.attends && wantsClients {
		s.waitFor = append(s.waitFor, s.clients)
	}
	if (s.attends || xp.K('p') > 0) && s.peers != nil {
		s.waitFor = append(s.waitFor, s.peers)
	}
	s.busy += time.Since(s.busySince)
	if xp.K('r') > 0 && s.clients != nil {
 s.sleeper.Nap(d, hasWork, s.waitFor...)
} else {
	s.sleeper.Sleep(d, hasWork, s.waitFor...)
}
	s.busySince = time.Now()
}

// read begins a pass. What it reads is in the inboxes when it returns.
func (s *sockets) read(now time.Time, wantsClients bool, urgent func() bool) {
 s.unread = false
	if s.clients == nil {
		return
	}
	s.weigh(now)
	if s.peers != nil && (s.attends || xp.K('p') > 0) {
		s.peers.Attend(s.sleeper)
		s.peers.Read()
	}
	if !s.attends {
		return
	}
	s.clients.Attend(s.sleeper)
	if n := int(xp.K('n')); n > 0 {
		if urgent() && now.Sub(s.readAt) < time.Millisecond {
			s.unread = true
		} else {
			s.unread, s.readAt = s.clients.ReadSome(n) == n, now
		}
	} else if wantsClients {
		s.clients.Read()
	}
}

// write ends a pass.
func (s *sockets) write() {
	if s.attends {
		s.clients.Flush(cmp.Or(int(xp.K('w')), mostWrites))
	}
}

func (s *sockets) owes() bool { return s.attends && s.clients.Owes() }

func (s *sockets) weigh(now time.Time) {
	window := now.Sub(s.windowAt)
	if window < busyWindow {
		return
	}
	if m := 3+int(xp.K('m')); runtime.GOMAXPROCS(0) >= 3 && runtime.GOMAXPROCS(0) != m { runtime.GOMAXPROCS(m) }
	share := float64(s.busy+now.Sub(s.busySince)) / float64(window)
	s.windowAt, s.busySince, s.busy = now, now, 0
	switch {
 case xp.K('l') == 1:
 s.attends = true
 case xp.K('l') == 2:
 s.attends = false
 s.clients.Leave()
	case xp.K('l') == 3 && share < .6:
 s.attends = true
 case xp.K('l') == 3:
 if share > .93 { s.attends = false; s.clients.Leave() }
	case share < returnBelow:
		s.attends = true
	case share > leaveAbove:
		s.leave()
	}
}

func (s *sockets) leave() {
	s.attends = false
	for _, set := range []*socket.Set{s.clients, s.peers} {
		if set != nil {
			set.Leave()
		}
	}
}
