package node

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/knob"
	"intentledger/internal/wire"
)

// partner is the follower that gets a group's entries at once, or nil if all do.
func (n *Node) partner(group uint32) *peer {
	target := n.dir.Placements[group].Target
	if knob.Lazy == 0 || len(target) != 3 || !slices.Contains(target, n.id) {
		return nil
	}
	var best *peer
	for _, id := range target {
		if id == n.id {
			continue
		}
		p := n.peer(id)
		if p.shared == 0 {
			for _, r := range n.replicas {
				if r.Group() != 0 && slices.Contains(n.dir.Placements[r.Group()].Target, id) {
					p.shared++
				}
			}
		}
		if best == nil || p.shared > best.shared || p.shared == best.shared && id-n.id < best.id-n.id {
			best = p
		}
	}
	return best
}

func (n *Node) sendGroup(p *peer, m *wire.GroupMessage) {
	r, wait, onWrite := m.GetRaft(), time.Duration(0), false
	switch t := pb.MessageType(r.GetType()); {
	case t == pb.MsgApp || t == pb.MsgHeartbeat && len(r.Context) > 0:
		if partner := n.partner(m.Group); partner == p {
			if p.awaitedAt == 0 {
				p.awaitedAt = n.now
			}
			onWrite = t == pb.MsgHeartbeat
		} else if partner != nil {
			wait, p.backs = knob.Lazy, partner
		} else {
			onWrite = t == pb.MsgHeartbeat
		}
	case t == pb.MsgHeartbeatResp:
		onWrite = true
	}
	out := n.lazyEnvelope(p, wait)
	if onWrite && knob.Hold {
		p.onWrite = true
	} else if wait == 0 {
		p.dueAt = 0
	}
	out.Messages = append(out.Messages, m)
}

func (n *Node) due(p *peer) bool {
	return n.now >= p.dueAt || p.onWrite && n.writing == nil ||
		p.backs != nil && p.backs.awaitedAt != 0 && n.now-p.backs.awaitedAt > knob.Hedge
}
