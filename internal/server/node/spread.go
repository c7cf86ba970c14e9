package node

import (
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// spreadWithin bounds the wait for neighbours that are slow, but not silent.
const spreadWithin = 300 * time.Millisecond

// spreading holds back the answer to a change of a provider until this node's neighbours have the new
// settings. Otherwise a claim that follows at once could be granted under the old ones.
type spreading struct {
	held     []heldReply
	versions map[uint64]uint64 // of the directory, that each member last showed
	pushed   uint64            // the newest version that has been sent to the neighbours
}

type heldReply struct {
	reply    *wire.Reply
	done     func(*wire.Reply)
	deadline time.Duration
}

// answerOnceSpread must be called before the call is dispatched.
func (n *control) answerOnceSpread(c *Call) {
	done := c.Done
	c.Done = func(reply *wire.Reply) {
		if reply.Directory == nil {
			done(reply)
			return
		}
		n.held = append(n.held, heldReply{reply, done, n.now + spreadWithin})
		n.Post(n.spread)
	}
}

// spread sends the newest version to the neighbours that lack it, and gives the answers that are due.
func (n *control) spread() {
	if len(n.held) == 0 {
		return
	}
	n.followCopy()
	everywhere := n.dir.Version
	for _, p := range n.Peers.All() {
		known := n.versions[p.ID]
		if !p.Neighbour || p.Status().Silent || known >= n.dir.Version {
			continue
		}
		everywhere = min(everywhere, known)
		if n.pushed < n.dir.Version {
			out := n.Envelope(p.ID)
			out.Ping = true
			n.copy.tell(out, known)
		}
	}
	n.pushed = n.dir.Version
	n.held = slices.DeleteFunc(n.held, func(h heldReply) bool {
		due := h.reply.Directory.Version <= everywhere || n.now >= h.deadline
		if due {
			h.done(h.reply)
		}
		return due
	})
}

// Close implements Loop.
func (n *control) Close() {
	n.Shard.Close()
	for _, h := range n.held {
		h.done(h.reply)
	}
	n.held = nil
}
