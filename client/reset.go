package client

import "time"

// When a load balancer restarts, a whole fleet loses its connections at once, and every node has a line of
// handshakes for seconds. A client that took the line for a frozen node would dial the next, and give up links
// that are merely slow. The lines would then never end. So a client of a crowded cluster whose last link is
// reset is patient for a while. Its leases are safe meanwhile, since leaders prolong them while a line stands.
const (
	patientFor = 15 * time.Second
	// A dial then holds up the next for this long,
	patientDialTurn = 3 * time.Second
	// and the limits on a dial and on silence are this many times the usual.
	patienceTimes = 4
)

// noteEnd follows the end of a node's link. It needs c.mu.
func (c *cluster) noteEnd(n *node) {
	if n.wasReset && c.crowded.Load() && len(c.linksInUse()) == 0 {
		c.patientUntil.Store(uptime() + int64(patientFor))
		c.rushEndsAt = time.Now().Add(jittered(patientFor))
	}
}

func (c *cluster) patient() bool { return uptime() < c.patientUntil.Load() }

// allow stretches a time limit while the client is patient.
func (c *cluster) allow(limit time.Duration) time.Duration {
	if c.patient() {
		return patienceTimes * limit
	}
	return limit
}
