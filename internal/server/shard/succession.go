package shard

import (
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// This file spreads the news that a lost leader has been replaced. Its successor tells every node.
// Each then sends again the calls that the lost one had, and tells the workers whose home it is.
// A leader that hands over needs none of this, since it relays what still comes to it.

const (
	// connectionStands is how long after its last use the transport keeps a connection, at least.
	connectionStands = 30 * time.Second
	// A lost node's successors all name it within this time, and clients need to hear of it only once.
	announceEvery = 2 * time.Second
	// The counts that tell a home from other nodes are halved this often.
	halveEvery = time.Second
)

type successions struct {
	news   []*wire.Succession // this shard's own, while some node has yet to be told
	untold []*link

	// Recent calls that began on this node, by whether their leader was here.
	keptHere, passedOn int
	halveAt            time.Duration
}

// noteLeader takes the word of this node's own replica. Clients hear of a suspicion only once a majority
// has acted on it, since a node that is itself cut off suspects all the healthy ones.
func (s *Shard) noteLeader(g *group, leader uint64) {
	previous := g.followed
	if leader == 0 || leader == previous {
		return
	}
	g.followed = leader
	s.recheckForwards()
	s.Post(s.checkForwards) // The calls that the last leader has must not wait for a tick.
	if previous == 0 || previous == s.id {
		return
	}
	lost := s.link(previous)
	if lost.Announce() {
		s.Node.Replaced(s.dir.Member(previous).GetAddr())
	}
	if status := lost.Status(); leader == s.id && (status.Silent || status.Suspected || status.VotedOut || status.Busy) {
		s.proclaim(&wire.Succession{Group: g.id, Replaced: previous})
	}
}

// proclaim tells at once the nodes to which a connection stands. The others are told one in each tick,
// since hundreds of handshakes would delay the takeover.
func (s *Shard) proclaim(news *wire.Succession) {
	s.news, s.untold = append(s.news, news), nil
	for _, member := range s.dir.Present() {
		switch l := s.link(member.Id); {
		case member.Id == s.id || member.Id == news.Replaced || member.Lost:
		case s.connectedTo(l):
			s.tellSuccessions(l)
		default:
			s.untold = append(s.untold, l)
		}
	}
}

func (s *Shard) connectedTo(l *link) bool {
	at := time.Duration(l.callsAt.Load())
	return at != 0 && s.clock.Uptime-at < connectionStands
}

func (s *Shard) tellSuccessions(to *link) {
	out := s.envelope(to)
	for _, news := range s.news {
		if g := &s.groups[news.Group]; g.hasReplica() && g.replica.Leader() == s.id && !slices.Contains(out.Successions, news) {
			out.Successions = append(out.Successions, news)
		}
	}
}

func (s *Shard) tickSuccessions() {
	if len(s.untold) > 0 {
		s.tellSuccessions(s.untold[0])
		s.untold = s.untold[1:]
	} else {
		s.news = nil
	}
	if s.clock.Now >= s.halveAt {
		s.keptHere, s.passedOn, s.halveAt = s.keptHere/2, s.passedOn/2, s.clock.Now+halveEvery
	}
}

func (s *Shard) receiveSuccessions(leader *link, all []*wire.Succession) {
	for _, news := range all {
		if s.IndexOf(news.Group) != s.index || news.Group >= s.dir.Groups() || s.dir.Member(news.Replaced) == nil {
			continue
		}
		if g := &s.groups[news.Group]; !g.hasReplica() { // A replica hears of it through Raft.
			g.hint.Store(leader.ID)
			s.unstrand(g)
			s.resendFrom(g, news.Replaced)
			s.announceAsHome(news.Replaced)
		}
	}
}

func (s *Shard) resendFrom(g *group, member uint64) {
	for _, list := range []*forwardList{&s.calls, &s.polls} {
		for _, id := range list.ids {
			if c := s.forwarded[id]; c != nil && c.group == g && c.target.ID == member {
				s.resend(c)
			}
		}
	}
}

// announceAsHome tells this node's clients of a loss, unless most of their calls come straight to the
// leader. Such clients are connected to the lost node's peers too, and every node would repeat those.
func (s *Shard) announceAsHome(member uint64) {
	lost := s.link(member)
	if member != s.id && s.passedOn >= s.keptHere && s.clock.Now >= lost.announceAt {
		lost.announceAt = s.clock.Now + announceEvery
		s.Node.Replaced(s.dir.Member(member).GetAddr())
	}
}
