package chores

import (
	"time"

	"intentledger/internal/server/wire"
)

const (
	// A lane grants room while it holds less than laneBytes. So a Queue holds at most that,
	// plus one grant, plus freeBytes for each partition, in each lane. The rest waits at the
	// Trackers, which keep no payloads.
	laneBytes = 8 << 20

	// How often a Tracker reports: while the limit holds chores back, while its chores have
	// workers, and otherwise. Each stretches in proportion past intervalSessions Trackers,
	// which bounds the reports that reach one owner.
	stormInterval    = 100 * time.Millisecond
	busyInterval     = 250 * time.Millisecond
	calmInterval     = time.Second
	intervalSessions = 200

	// A Tracker is gone once it has missed three reports and this much more.
	sessionGrace = 5 * time.Second
	// A provider has workers if one polled within this time.
	pollMemory = 5 * time.Second
)

// A session is the Queue's side of its talk with one partition's leader.
type session struct {
	partition uint32
	term, seq uint64
	ack       *wire.AnnouncementAck // of seq

	offers   map[string]*chore
	reserved [lanes]int
	taken    []string
	load     *wire.CallLoad
	silence  alarm[*session]
}

// Announce applies an announcement, of whose offers it keeps copies. It may come twice or late.
func (q *Queue) Announce(now time.Duration, a *wire.Announcement) *wire.AnnouncementAck {
	s := q.sessions[a.Partition]
	switch {
	case s == nil:
	case a.Term == s.term && a.Seq == s.seq:
		return s.ack
	case a.Term < s.term || a.Term == s.term && a.Seq < s.seq:
		return &wire.AnnouncementAck{RoomBytes: make([]uint32, lanes), IntervalMs: uint32(calmInterval.Milliseconds())}
	case a.Term != s.term || a.AfterSeq != s.seq || s.ack.StartAfresh:
		q.forget(now, s) // Its partition has a leader, which offers again whatever is still due.
		s = nil
	}
	ack := &wire.AnnouncementAck{StartAfresh: s == nil && a.AfterSeq != 0}
	if s == nil {
		s = &session{partition: a.Partition, term: a.Term, offers: map[string]*chore{}}
		q.sessions[a.Partition] = s
	}
	s.seq, s.ack = a.Seq, ack
	q.limiter.heard(now, s.load, a.Load)
	s.load = a.Load

	if !ack.StartAfresh {
		for _, token := range a.Withdrawn {
			q.withdraw(s.offers[token])
		}
		for _, o := range a.Offers {
			q.accept(now, s, detach(o))
		}
	}
	for _, r := range a.Results {
		q.settle(now, parseID(r.ChoreId), r.Outcome)
	}
	ack.RoomBytes = q.grantRoom(s, a.WantBytes)
	q.dispatch(now)

	interval := q.interval(now, s)
	q.silences.set(&s.silence, now+3*interval+sessionGrace, s)
	ack.IntervalMs = uint32(interval.Milliseconds())
	ack.HorizonMs = uint32(q.limiter.horizon().Milliseconds())
	ack.Taken, s.taken = s.taken, nil
	return ack
}

// detach makes an offer take only the memory that it is charged for. It points into its task's history, or
// into the frame that brought it, and would keep all of that. CloneVT would not do, since it shares strings.
func detach(o *wire.Offer) *wire.Offer {
	own := &wire.Offer{}
	if err := own.UnmarshalVTUnsafe(wire.Encode(o)); err != nil {
		panic(err)
	}
	return own
}

func (q *Queue) accept(now time.Duration, s *session, o *wire.Offer) {
	if o.Claim != nil {
		if c := q.chores[o.Token]; c != nil && c.from != nil && c.from != s { // An import has given two tasks one token.
			s.ack.Deferred = append(s.ack.Deferred, o.Token)
			return
		}
		q.withdraw(q.chores[o.Token])
		c := q.choreOf(o.Token)
		c.from, c.offer, c.claim, c.paidBy, c.cost = s, o, o.Claim, lane(o.Lane), cost(o.Claim)
		c.ageMs, c.agedAt, c.mayBeOut, c.onlyCalledOff = o.AgeMs, now, o.MayBeOut, o.OnlyCalledOff
		if c.strandedAt != 0 && c.batch != nil {
			c.batch.stranded = false
		}
		c.strandedAt = 0
		q.charged[c.paidBy] += c.cost
		s.offers[o.Token] = c
	}
	c := s.offers[o.Token]
	if c == nil {
		return
	}
	if c.offer.Lane != o.Lane {
		q.leaveLane(c)
	}
	c.offer = o
	q.inherit(now, c, parseID(o.TakenAs))
	q.place(c)
}

func (q *Queue) withdraw(c *chore) {
	if c == nil || c.from == nil {
		return
	}
	q.leaveLane(c)
	q.charged[c.paidBy] -= c.cost
	delete(c.from.offers, c.token)
	c.from, c.offer, c.claim = nil, nil, nil
	q.place(c)
}

// strand drops a session whose partition has fallen silent. Its chores' batches are extended no more, unless they are offered again.
func (q *Queue) strand(now time.Duration, s *session) {
	for _, c := range s.offers {
		c.strandedAt = now
	}
	q.forget(now, s)
}

// forget drops a session. The batches that are out stay out.
func (q *Queue) forget(now time.Duration, s *session) {
	for _, c := range s.offers {
		q.withdraw(c)
	}
	q.grantRoom(s, nil)
	q.limiter.heard(now, s.load, nil)
	q.silences.clear(&s.silence)
	delete(q.sessions, s.partition)
}

// grantRoom replaces a session's reservations.
func (q *Queue) grantRoom(s *session, want []uint32) []uint32 {
	room := make([]uint32, lanes)
	copy(room, want)
	for i := range room {
		q.charged[i] -= s.reserved[i]
		if q.charged[i] >= laneBytes {
			s.reserved[i], room[i] = 0, 0
			continue
		}
		s.reserved[i] = int(room[i])
		q.charged[i] += s.reserved[i]
		room[i] += freeBytes
	}
	return room
}

func (q *Queue) interval(now time.Duration, s *session) time.Duration {
	interval := calmInterval
	switch {
	case q.limiter.storm:
		interval = stormInterval
	case len(s.offers) > 0 && (q.polls.Len() > 0 || now-q.polledAt < pollMemory):
		interval = busyInterval
	}
	return max(interval, interval*time.Duration(len(q.sessions))/intervalSessions)
}
