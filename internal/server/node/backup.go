package node

import "intentledger/internal/server/wire"

// backup takes a backup's request to a partition that exists.
func (n *Node) backup(c *Call) {
	n.reportLoad(c)
	c.group = &n.groups[c.Command.GetBackup().Partition]
	n.dispatch(c)
}

// reportLoad adds to a call's reply how busy this node is. Backups and restores pace themselves by it.
func (n *Node) reportLoad(c *Call) {
	done := c.Done
	c.Done = func(reply *wire.Reply) {
		load := &wire.NodeLoad{WritesPerS: uint64(n.admission.WritesPerS())}
		for _, r := range n.replicas {
			load.UnsavedBytes += uint64(r.Unsaved())
		}
		reply.Load = load
		done(reply)
	}
}
