package node

import (
	"time"

	"intentledger/internal/wire"
)

// backup takes a backup's request to a partition that exists, and tells the backup how busy this
// node is.
func (n *Node) backup(c *Call) {
	done := c.Done
	c.Done = func(reply *wire.Reply) {
		if page := reply.GetBackup().GetTasks(); page != nil {
			page.WritesPerS = n.writesPerS()
		}
		if page := reply.GetBackup().GetLog(); page != nil {
			page.WritesPerS = n.writesPerS()
		}
		done(reply)
	}
	c.group = &n.groups[c.Command.GetBackup().Partition]
	n.dispatch(c)
}

// writesPerS is the recent rate of writes at this node's leaders.
func (n *Node) writesPerS() uint64 {
	return uint64(max(n.lately[0], n.lately[1])) * uint64(time.Second/gaugeEvery)
}
