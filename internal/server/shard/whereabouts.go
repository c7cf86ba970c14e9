package shard

import (
	"slices"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/wire"
)

// After a recovery the directory can be wrong about where a group is, so its word erases nothing. A
// replica that it does not list falls silent, and asks the listed members for their Configs. So does
// a replica whose own Config does not fit the placement.
//
//   - If one has committed a later Config without this member, the replica is erased. Every move ends so.
//   - If all have answered and none has a Config that fits, the directory is told where the group really is.

const (
	checkPlacesEvery = 100 * time.Millisecond
	// A listed replica's Config and its node's directory are often a moment apart.
	misfitFor = time.Second
	// AwaitCopiesFor is how long a node on a restored disk waits for members that do not answer.
	AwaitCopiesFor = 15 * time.Second
)

// whereabouts is what a shard has found out about the places of its replicas.
type whereabouts struct {
	checkPlacesAt time.Duration
	// awaitsCopies is set from a start on a restored disk until the node has its peers' newest copy of the
	// directory. Its replicas do not ask to be vouched for, or an old membership could elect before a later one is known.
	awaitsCopies, restored bool
	// awaitsMembers is set from any other restart until the node has looked for a recovery that it has missed.
	awaitsMembers bool
	searches      map[uint32]*search // by group
	// mayHaveLost has the groups that have been held, or will be, since this process opened their replicas.
	mayHaveLost map[uint32]bool
	// foundDirectory is where the directory's own group is, if a search has shown its copy to be wrong.
	foundDirectory *wire.Relist
}

// A search asks the members of one placement for their Configs.
type search struct {
	*members.Search
	nonce     uint64
	askAt     time.Duration
	owedHolds []uint64 // that the questions carry
}

func samePlan(a, b *wire.Placement) bool { return a.Plan == b.Plan && a.Settled == b.Settled }

// placement is where the shard takes a group to be.
func (s *Shard) placement(group uint32) *wire.Placement {
	p := s.dir.Placements[group]
	if group == directory.Group && s.foundDirectory != nil && samePlan(p, s.foundDirectory.Seen) {
		return members.Relisted(s.foundDirectory)
	}
	return p
}

// AmidRecovery reports whether a sole voter has yet to log the hold that it owes. Its node may have been restarted while it
// waited for the group's other copies, and must then go on as a restored one.
func (s *Shard) AmidRecovery() bool {
	return slices.ContainsFunc(s.replicas, func(r *replica.Replica) bool { return len(r.OwedHolds()) > 0 && s.votesAlone(r.Config()) })
}

// AwaitCopies takes the disk for a restored one.
func (s *Shard) AwaitCopies() { s.restored, s.awaitsCopies = true, true }

// StopAwaitingCopies lets the replicas of a restored disk look for their peers.
func (s *Shard) StopAwaitingCopies() { s.awaitsCopies = false }

// AwaitMembers keeps the replicas from campaigning.
func (s *Shard) AwaitMembers() { s.awaitsMembers = true }

// StopAwaitingMembers undoes AwaitMembers.
func (s *Shard) StopAwaitingMembers() {
	s.followDirectory()
	s.awaitsMembers = false
}

func (s *Shard) tickWhereabouts() {
	if s.clock.Now < s.checkPlacesAt {
		return
	}
	s.checkPlacesAt = s.clock.Now + checkPlacesEvery
	for _, r := range s.Replicas() {
		s.noteLoss(r)
		if g := &s.groups[r.Group()]; !g.confirmed && r.Leader() != 0 {
			g.confirmed = r.Suits(s.placement(g.id))
		}
		s.retireOrRecall(r)
		if !s.awaitsCopies {
			s.checkPlace(r)
			s.vouchIfStranded(r)
			s.summonKeepers(r)
		}
	}
}

func (s *Shard) noteLoss(r *replica.Replica) {
	if len(r.OwedHolds()) > 0 {
		s.mayHaveLost[r.Group()] = true
	}
}

// retireOrRecall silences a replica that is not listed, and brings one back that is listed again. One that
// has heard of a later plan than its node has is left alone, since its group may count on it.
func (s *Shard) retireOrRecall(r *replica.Replica) {
	g, p := &s.groups[r.Group()], s.placement(r.Group())
	unlisted := !slices.Contains(p.Holders(), s.id) && r.Plan() <= p.Plan
	switch {
	case unlisted && !g.retired:
		g.retired = true
		s.stayAlert() // So that it reports that.
		r.Close()
		delete(s.searches, g.id)
	case !unlisted && g.retired:
		g.retired = false
		s.reopen(r)
	}
}

func (h replicaHost) MayHaveSuccessor(r *replica.Replica) bool {
	return h.s.awaitsMembers && !h.s.groups[r.Group()].confirmed || h.s.searchesFirst(r)
}

// searchesFirst reports whether a replica may campaign only once a search has confirmed it. There are two kinds:
//
//   - A sole voter on a restored disk, which would lead with no peer's word. The group may have moved on, and even
//     back, so another holder's copy may be a sole voter too.
//   - A voter on any other disk that has missed a recovery. The group may have gone on from older copies.
func (s *Shard) searchesFirst(r *replica.Replica) bool {
	switch {
	case s.groups[r.Group()].confirmed:
		return false
	case s.restored:
		return s.votesAlone(r.Config())
	}
	return r.Plan() < s.dir.Generation && members.Votes(r.Config(), s.id)
}

func (s *Shard) votesAlone(c *wire.Config) bool {
	return slices.Equal(members.Voters(c), []uint64{s.id})
}

// confirms reports whether a search whose newest Config suits the placement lets a replica campaign.
func (s *Shard) confirms(r *replica.Replica, q *search, newest *wire.Config) bool {
	awaited := func(id uint64) bool {
		return s.restored && s.clock.Now < AwaitCopiesFor || !s.Silent(id) && !(replicaHost{s}).Deaf(id)
	}
	if slices.ContainsFunc(slices.DeleteFunc(q.Unheard(q.Placement.Holders()), s.isRemoved), awaited) || !r.Suits(q.Placement) {
		return false
	}
	if s.restored {
		return s.votesAlone(newest)
	}
	return !s.awaitsMembers && q.HasLatestTerm()
}

func (s *Shard) checkPlace(r *replica.Replica) {
	g, p := &s.groups[r.Group()], s.placement(r.Group())
	empty := r.Plan() == 0
	listed := s.holds(s.stored, g.id) // If it were erased, it would only be opened again.
	// What a search has found may be an old membership, whose voters know of a later one.
	found := p != s.dir.Placements[g.id]
	switch {
	case g.retired && listed && !found:
	case empty && g.retired && !listed:
		s.giveUpReplica(g.id)
	case empty && !s.seeksDirectory(r) || !g.retired && r.Suits(p) && !s.searchesFirst(r):
		delete(s.searches, g.id)
	case s.searches[g.id] == nil || !samePlan(s.searches[g.id].Placement, p):
		s.beginSearch(g, p, nil)
	default:
		s.pursue(r, s.searches[g.id])
	}
}

// seeksDirectory is for an empty replica. The directory says where a partition really is, but until it has a
// leader, each of its own replicas must find that out alone.
func (s *Shard) seeksDirectory(r *replica.Replica) bool {
	return s.restored && r.Group() == directory.Group && !r.Vouched()
}

func (s *Shard) beginSearch(g *group, p *wire.Placement, owedHolds []uint64) {
	q := &search{Search: members.NewSearch(s.id, p), nonce: s.rand.Uint64(), owedHolds: owedHolds}
	if !g.retired && !g.replica.Suits(p) {
		q.askAt = s.clock.Now + misfitFor
	}
	s.searches[g.id] = q
	s.pursue(g.replica, q)
}

func (s *Shard) pursue(r *replica.Replica, q *search) {
	if s.clock.Now < q.askAt {
		return
	}
	g := &s.groups[r.Group()]
	q.Note(s.id, r.Report(q.nonce))
	newest, sure := q.Newest()
	waitsToLead := s.searchesFirst(r)
	switch fits := members.Suits(newest, q.Pending(newest), q.Placement); {
	case g.retired && !s.holds(s.stored, g.id) && q.Dismissed():
		s.giveUpReplica(g.id)
	case waitsToLead && q.Supplanted():
		replicaHost{s}.Diverged(r)
	case waitsToLead && fits && !g.retired:
		g.confirmed = s.confirms(r, q, newest)
		s.askMembers(g.id, q, newest)
	case fits && sure && !g.retired && !r.Serving(): // Its leader will bring it up to date.
	case !fits && newest.GetPlan() > 0 && s.heardEnough(r, q, newest):
		s.relist(r, q, newest)
	default:
		s.askMembers(g.id, q, newest)
	}
}

// heardEnough does without a removed holder. It does without a silent one only if the directory has seen the group get no further
// than newest, or if the group works and most of its listed members agree.
func (s *Shard) heardEnough(r *replica.Replica, q *search, newest *wire.Config) bool {
	p := q.Placement
	excusable := newest.Plan > p.Settled || r.Serving() && len(q.Unheard(p.Target)) <= len(p.Target)/2
	return !slices.ContainsFunc(q.Unheard(p.Holders()), func(id uint64) bool { return !s.isRemoved(id) && (!excusable || !s.Silent(id)) })
}

func (s *Shard) askMembers(group uint32, q *search, newest *wire.Config) {
	for _, id := range members.Without(members.Union(q.Placement.Holders(), members.Voters(newest)), []uint64{s.id}) {
		s.link(id).Use()
		// It goes to a silent member too. All are silent to a node that has been removed.
		out := s.Envelope(id)
		out.Messages = append(out.Messages, &wire.GroupMessage{
			Group: group, OwedHolds: q.owedHolds, Kind: &wire.GroupMessage_Ask{Ask: &wire.Ask{Nonce: q.nonce}},
		})
	}
}

// relist tells the directory where a group is. If that is where it was before a move, it has lost what
// it wrote since, so the holders must first hear that it owes a hold.
func (s *Shard) relist(r *replica.Replica, q *search, config *wire.Config) {
	g := &s.groups[r.Group()]
	pending := q.Pending(config)
	if !members.Current(config, pending, q.Placement) && !s.mayHaveLost[g.id] {
		s.Log.Warn("the members that a group has moved to have lost it, and an older replica takes their place", "group", g.id)
		r.GiveUpLaterHistory(s.rand.Uint64())
		s.mayHaveLost[g.id] = true
		s.beginSearch(g, q.Placement, r.OwedHolds())
		return
	}
	request := members.RelistOf(g.id, config, pending, s.dir.Placements[g.id])
	if g.id == directory.Group {
		s.foundDirectory = request
	}
	if s.removed() {
		s.sendFound(q.Placement.Holders(), request)
	} else {
		s.askToRelist(request)
	}
	q.askAt = s.clock.Now + misfitFor
}

func (s *Shard) askToRelist(request *wire.Relist) {
	s.TellDirectory(&wire.Command{Kind: &wire.Command_Relist{Relist: request}})
}

func (s *Shard) sendFound(to []uint64, found *wire.Relist) {
	for _, id := range members.Without(to, []uint64{s.id}) {
		s.link(id).Use()
		out := s.Envelope(id)
		out.Messages = append(out.Messages, &wire.GroupMessage{Group: found.Group, Kind: &wire.GroupMessage_Found{Found: found}})
	}
}

// summonKeepers tells the voters of a directory that has been found, and has no leader, where it is. One that no copy
// lists has no replica, and so could neither search nor vote.
func (s *Shard) summonKeepers(r *replica.Replica) {
	if r.Group() != directory.Group || r.Leader() != 0 || r.Blank() || s.groups[r.Group()].retired {
		return
	}
	if p := s.placement(r.Group()); p != s.dir.Placements[r.Group()] {
		s.sendFound(p.Holders(), s.foundDirectory)
	}
}

// answerSummons is for a node with no data of the directory. An empty replica gives no vote until it is vouched for. Like any
// other, it is given up once a later placement does not list it.
func (s *Shard) answerSummons(found *wire.Relist) {
	g := &s.groups[directory.Group]
	listed := s.dir.Placements[g.id]
	knowsMore := g.replica != nil && (g.replica.Plan() != 0 || s.placement(g.id) != listed)
	if found.Group != directory.Group || knowsMore || s.awaitsCopies || !samePlan(listed, found.Seen) {
		return
	}
	s.foundDirectory = found.CloneVT()
	if g.replica == nil {
		s.open(g.id, replica.Unknown)
	}
}

// needsAsKeeper reports whether a removed member must be heeded, because a directory of one replica has been found in
// the middle of a move from or to it. Only the directory can take it back. With more replicas it is excused instead.
func (s *Shard) needsAsKeeper(member uint64) bool {
	return s.foundDirectory != nil && s.hasOneReplica() && slices.Contains(s.placement(directory.Group).Holders(), member)
}

func (s *Shard) hasOneReplica() bool { return len(s.dir.Placements[directory.Group].Target) == 1 }

// noteReport takes a member's answer, if that is to a search.
func (s *Shard) noteReport(from uint64, m *wire.GroupMessage) {
	if q, report := s.searches[m.Group], m.GetReport(); q != nil && report != nil && report.Nonce == q.nonce {
		q.Note(from, report.CloneVT())
	}
}

// answersSearch reports whether a message is a question that a retired replica answers. The directory's own may
// be listed at the asker, whose search then needs its word. A replica that asks to be vouched for numbers its
// start, and gets no answer, since a closed replica cannot store that number.
func (s *Shard) answersSearch(m *wire.GroupMessage) bool {
	return m.Group == directory.Group && s.groups[m.Group].retired && m.GetAsk() != nil && m.Start == 0
}

func (s *Shard) sendReport(to uint64, ask *wire.GroupMessage) {
	report := s.groups[ask.Group].replica.Report(ask.GetAsk().Nonce)
	out := s.Envelope(to)
	out.Messages = append(out.Messages, &wire.GroupMessage{Group: ask.Group, Kind: &wire.GroupMessage_Report{Report: report}})
}

// AnswerRemoved lets a node that has been removed find out that it may erase its last replicas, or say that it has a
// group's only one. Nothing else of its envelopes is heeded.
func (s *Shard) AnswerRemoved(addr string, e *wire.Envelope) {
	if s.dir == nil || e.Cluster != s.dir.Cluster || e.To != s.id || s.dir.Member(e.From).GetPeerAddr() != addr {
		return
	}
	for _, m := range e.Messages {
		switch {
		case m.Group >= s.dir.Groups() || s.IndexOf(m.Group) != s.index:
		case m.Group == directory.Group && m.GetFound() != nil && s.restored && s.hasOneReplica():
			s.answerSummons(m.GetFound())
		case len(m.GetFound().GetVoters()) == 1:
			s.askToRelist(m.GetFound().CloneVT())
		case m.GetAsk() != nil && s.groups[m.Group].replica != nil:
			s.sendReport(e.From, m)
		}
	}
}
