package shard

import (
	"connectrpc.com/connect/v2"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// backup takes a backup's request to a partition that exists.
func (s *Shard) backup(c *Call) {
	s.reportLoad(c)
	s.dispatchTo(c.Command.GetBackup().Partition, c)
}

func (s *Shard) restore(c *Call, request *wire.Restore) {
	if request.Partition == directory.Group || request.Partition >= s.dir.Groups() {
		c.Fail(connect.CodeInvalidArgument, "the cluster has no partition %d", request.Partition)
		return
	}
	s.reportLoad(c)
	s.dispatchTo(request.Partition, c)
}

// reportLoad adds to a call's reply how busy this node is. Backups and restores pace themselves by it.
func (s *Shard) reportLoad(c *Call) {
	done := c.Done
	c.Done = func(reply *wire.Reply) {
		reply.Load = &wire.NodeLoad{}
		for _, each := range s.Shards {
			report := each.Report()
			reply.Load.WritesPerS += uint64(report.writesPerS)
			reply.Load.UnsavedBytes += uint64(report.unsavedBytes)
		}
		done(reply)
	}
}
