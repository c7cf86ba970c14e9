package node

import (
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/leases"
	"intentledger/internal/server/wire"
)

// While clients wait in line at a node, it tells the directory's replicas this often.
const tellLineEvery = 250 * time.Millisecond

// lining spreads the word of lines of handshakes; see leases.Lines. It also knows where workers may wait behind requests.
type lining struct {
	lines      leases.Lines
	tellLineAt time.Duration
	backlogs   leases.Backlogs
}

func (n *control) tickLine() {
	if n.config.HandshakeWait == nil {
		return
	}
	before := n.lines.News(n.now).Own
	n.lines.Watch(n.now, n.config.HandshakeWait())
	if n.lines.News(n.now).Own == 0 || n.now < n.tellLineAt {
		return
	}
	if before == 0 {
		n.Log.Info("many clients are connecting at once, so leases are prolonged")
	}
	n.tellLineAt = n.now + tellLineEvery
	for _, id := range n.dir.Replicas(directory.Group) {
		if id != n.id {
			n.Envelope(id) // Every envelope has the word.
		}
	}
}

func (n *control) hearOfLines(e *wire.Envelope) {
	n.lines.Hear(n.now, time.Duration(e.LineMs)*time.Millisecond, time.Duration(e.ToldLineMs)*time.Millisecond)
}
