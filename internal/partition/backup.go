package partition

import (
	"intentledger/internal/replica"
	"intentledger/internal/wire"
)

func (p *Partition) serveBackup(q *replica.Request) { p.replica.Read(q) }

func (p *Partition) readBackup(q *replica.Request) { q.Answer(&wire.Reply{}) }
