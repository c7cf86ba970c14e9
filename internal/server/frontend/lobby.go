package frontend

import (
	"sync/atomic"
	"time"
)

// A thousand new workers would take a whole core for half a second, just as the retries of their predecessors arrive.
// So the first of them go in at leastLobbyPerS, and that rate grows by lobbyPerSPerS for each second that they have waited.
// About 470 have gone in when the first have waited for longestLobbyWait. See journal/slowest-waits.md.
const (
	leastLobbyPerS, lobbyPerSPerS = 70, 165
	longestLobbyWait              = 2 * time.Second
	// More would only all go in together, too late for their dials. About half leave, since another node has answered them.
	mostInLobby = 1000
)

// A lobby holds the clients that have no work yet, before they join the line of handshakes.
type lobby struct {
	waiting atomic.Int32
	door    chan struct{} // Held by the first.
	opensAt time.Time     // For whoever holds the door.
}

func newLobby() *lobby { return &lobby{door: make(chan struct{}, 1)} }

// wait is false if the client has left. Its place then goes to the next.
func (l *lobby) wait(hasLeft func() bool) bool {
	defer l.waiting.Add(-1)
	if l.waiting.Add(1) > mostInLobby {
		return true
	}
	came, late := time.Now(), time.NewTimer(longestLobbyWait)
	defer late.Stop()
	select {
	case l.door <- struct{}{}:
		defer func() { <-l.door }()
	case <-late.C:
		return true
	}
	time.Sleep(min(time.Until(l.opensAt), longestLobbyWait-time.Since(came)))
	if hasLeft() {
		return false
	}
	if l.opensAt.Before(came) {
		l.opensAt = came
	}
	perS := leastLobbyPerS + lobbyPerSPerS*time.Since(came).Seconds()
	l.opensAt = l.opensAt.Add(time.Duration(float64(time.Second) / perS))
	return true
}
