package node

// tickBacklogs looks for a node that may be holding up workers' answers and renewals.
func (n *control) tickBacklogs() {
	n.backlogs.Note(n.now, n.health(), n.load)
	for _, p := range n.Peers.All() {
		n.backlogs.Note(n.now-p.QuietFor(n.now), p.Status().Health, n.load)
	}
}
