package node

import "connectrpc.com/connect/v2"

func (n *Node) backup(c *Call) { c.fail(connect.CodeUnimplemented, "this node makes no backups") }
