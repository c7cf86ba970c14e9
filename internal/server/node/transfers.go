package node

// Arriving reports that a long transfer from a peer address has got further. It is for the control loop.
//
// That is a sign of life. The sender is told too: it cannot see its own progress, since the network holds
// megabytes. Release 0.2.0 heeds only the word that this node is busy.
func (n *Node) Arriving(addr string) {
	c := n.control
	for _, p := range c.Peers.All() {
		if c.dir.Member(p.ID).GetPeerAddr() == addr {
			p.Arriving(c.now)
			out := c.Envelope(p.ID)
			out.Receiving, out.Busy = true, true
		}
	}
}
