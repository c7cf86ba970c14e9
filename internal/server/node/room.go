package node

import (
	"fmt"
	"time"

	"intentledger/internal/server/room"
	"intentledger/internal/server/shard"
)

// makesRoomFor covers the erasing of a replica, from the storing of the directory to the removal of its files.
const makesRoomFor = 3 * time.Second

// spacing follows the room on the node's disk; see package room.
type spacing struct {
	space room.Space
	room  room.Level
	// Until then a full disk is erasing replicas, with the ballast that was kept for that.
	makesRoomUntil time.Duration
}

func (n *control) tickRoom() {
	if n.config.Space == nil {
		return
	}
	before := n.room
	n.space = n.config.Space()
	erasing := n.anyReport(func(r shard.Report) bool { return r.Erasing })
	if n.config.SetErasing != nil {
		n.config.SetErasing(erasing)
	}
	if erasing && n.space.Refused {
		n.makesRoomUntil = n.now + makesRoomFor
	}
	if n.room = before.After(n.space); n.room == before {
		return
	}
	n.Disk().Log.KeepShort(n.room >= room.Tight)
	figures := []any{"free_mib", n.space.Free >> 20, "reserve_mib", n.space.Reserve >> 20}
	switch {
	case n.room == room.Scarce:
		n.Log.Error("the disk has less than half of its reserve: partitions that need it begin no steps", figures...)
	case n.room == room.Short:
		n.Log.Warn("the disk is down to its reserve: partitions that need it begin no tasks", figures...)
	case before >= room.Short:
		n.Log.Info("the disk has room again", figures...)
	}
}

func (n *control) warnOfRoom() []string {
	if n.room < room.Short {
		return nil
	}
	return []string{fmt.Sprintf("the disk of %q is nearly full, with %d MiB free and a reserve of %d MiB: partitions that need it begin no tasks until it has more room",
		n.Name, n.space.Free>>20, n.space.Reserve>>20)}
}
