package chores

import (
	"container/list"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	// An announcement stops taking offers at announceBytes, so it is at most that plus one
	// claim. Results past maxResults are dropped, and their chores time out at the owner.
	announceBytes = 1 << 20
	maxResults    = 8192
	// Each offer may cost a read of the store, for its claim's request. A lane makes this many in one
	// announcement, which is one in a tick.
	maxOffersPerLane = 128
	// A lane asks for room for its first chore, and for more up to wantBytes.
	wantBytes = 256 << 10

	// After a failed announcement the next waits this long, doubling.
	firstResend = 20 * time.Millisecond
	maxResend   = time.Second

	// A Tracker that has only calls to report sends one announcement in this time, on
	// average, however many providers there are.
	reportGap = 100 * time.Millisecond
	linkIdle  = time.Minute
	// For chores that have no worker it sends one in this time, but often enough for their owners to keep them.
	unservedGap = 2 * time.Millisecond
)

// A link is a Tracker's side of its talk with one provider's owner.
//
// Once its last announcement is acknowledged, the owner holds just the duties in offered and
// amended, and the withdrawn tokens. Whenever that is in doubt the link starts afresh.
type link struct {
	provider Provider
	bound    time.Duration // the late-call bound that its duties are planned by, or never
	duties   int
	dormant  dormant
	calls    calls
	usedAt   time.Duration

	failed int     // How many more calls have lately failed than not.
	outage *outage // Nil unless the provider has one.
	piled  bool    // It is in its Tracker's list of that name.

	among            *wakefulness
	awake, forgotten bool
	rest             alarm[*link]

	hurried      bool // It is in its Tracker's list of that name.
	mustAnnounce bool // Even with no offer, so that the owner drops those of an earlier leader.

	checks   list.List // of *duty: all whose job is jobCheck
	toReplan int       // at the head of checks, that may be planned by an earlier bound

	ready            [lanes]list.List // of *duty, as are the next two
	offered, amended list.List
	withdrawn        []string
	// These are unwanted, and are withdrawn by the next announcement and by the one that is out.
	toTakeBack, takingBack []*duty
	// The owner knows a chore by its token, so duties that share one take turns. This has those in offered and amended.
	onOffer map[string]*duty
	results []*wire.ChoreResult
	room    [lanes]int

	seq      uint64 // of the last announcement
	sending  bool
	failures int
	interval time.Duration
	resendAt time.Duration // nothing is sent before this
	reportAt time.Duration
}

func newLink(now time.Duration, p Provider, among *wakefulness) *link {
	l := &link{provider: p, among: among, bound: never, calls: newCalls(now), onOffer: map[string]*duty{}, interval: calmInterval, reportAt: now + calmInterval}
	l.dormant.bundles = map[time.Duration]*bundle{}
	l.startAfresh()
	return l
}

// put makes a duty due in a lane, or notes that its lane or serial has changed.
func (l *link) put(d *duty, to lane) {
	switch {
	case d.stage >= offered:
		l.move(d, amended, to)
	case d.stage == asleep || d.lane != to:
		l.move(d, ready, to)
	}
}

// take withdraws a duty's chore.
func (l *link) take(d *duty) {
	if d.stage >= offered {
		l.withdrawn = append(l.withdrawn, d.token)
	}
	l.move(d, asleep, d.lane)
}

func (l *link) move(d *duty, s stage, to lane) {
	l.stir()
	if d.stage != asleep {
		l.listOf(d).Remove(d.inLink)
	}
	if s >= offered {
		l.onOffer[d.token] = d
	} else if d.stage >= offered {
		delete(l.onOffer, d.token)
	}
	d.stage, d.lane, d.inLink = s, to, nil
	if s != asleep {
		d.inLink = l.listOf(d).PushBack(d)
	}
}

func (l *link) listOf(d *duty) *list.List {
	switch d.stage {
	case offered:
		return &l.offered
	case amended:
		return &l.amended
	}
	return &l.ready[d.lane]
}

func (l *link) report(f *v1.Finding) {
	l.stir()
	if len(l.results) < maxResults {
		l.results = append(l.results, &wire.ChoreResult{ChoreId: strings.Clone(f.ChoreId), Outcome: f.Outcome})
	}
}

// startAfresh puts all that was offered back at the head of its lane.
func (l *link) startAfresh() {
	for _, d := range slices.Concat(l.toTakeBack, l.takingBack) {
		d.mayBeTaken = true
	}
	for _, from := range []*list.List{&l.amended, &l.offered} {
		for from.Len() > 0 {
			d := from.Back().Value.(*duty)
			d.mayBeTaken = true
			l.move(d, ready, d.lane)
			l.ready[d.lane].MoveToFront(d.inLink)
		}
	}
	for i := range l.room {
		l.room[i] = freeBytes
	}
}

func (l *link) idle(now time.Duration) bool {
	return now-l.usedAt > linkIdle && l.duties+len(l.dormant.bundles) == 0 && l.outage == nil && !l.sending && len(l.calls.startOf) == 0
}

// due reports whether to announce now: at once if there is news, and otherwise at the owner's
// interval while anything is going on. That is also how a change of owner is noticed.
func (l *link) due(now time.Duration) bool {
	if l.sending || now < l.resendAt {
		return false
	}
	if len(l.results)+len(l.withdrawn)+l.amended.Len()+l.failures > 0 || l.mustAnnounce {
		return true
	}
	chores := l.offered.Len()
	for i := range l.ready {
		if l.ready[i].Len() > 0 && l.room[i] > 0 {
			return true
		}
		chores += l.ready[i].Len()
	}
	if now < l.reportAt {
		return false
	}
	l.planReport(now)
	return chores > 0 || l.calls.worthReporting(now)
}

// planReport keeps to a beat, so that the reports of a node's partitions share one packet and one answer.
func (l *link) planReport(now time.Duration) { l.reportAt = now.Truncate(l.interval) + l.interval }

func (t *Tracker) announce(now time.Duration, l *link) *wire.Command {
	a := &wire.Announcement{
		Provider:  l.provider.Name,
		Partition: t.partition,
		Term:      t.term,
		Seq:       t.next(),
		Results:   l.results,
		Load:      l.calls.report(now),
	}
	if l.offered.Len()+l.amended.Len()+len(l.toTakeBack) > 0 {
		a.AfterSeq, a.Withdrawn = l.seq, l.withdrawn
	}
	t.announcing++
	l.takingBack, l.toTakeBack = l.toTakeBack, nil
	l.seq, l.sending, l.results, l.withdrawn, l.mustAnnounce = a.Seq, true, nil, nil, false

	for l.amended.Len() > 0 {
		a.Offers = append(a.Offers, l.offer(l.amended.Front().Value.(*duty), nil))
	}
	a.WantBytes = make([]uint32, lanes)
	total := 0
	for i := range l.ready {
		for offers := 0; l.ready[i].Len() > 0; offers++ {
			d := l.ready[i].Front().Value.(*duty)
			if offers > 0 && t.src.HasReadEnough() || t.src.Moving(d.task, d.token) {
				break // The next announcement follows within a tick.
			}
			if l.onOffer[d.token] != nil {
				t.sleep(d, now+firstRetry)
				continue
			}
			claim, onlyCalledOff := t.src.Claim(d.task, d.token)
			if claim == nil {
				panic("chores: a tracked claim is not in the ledger")
			}
			size := cost(claim)
			if size > l.room[i] || total >= announceBytes || offers >= maxOffersPerLane {
				a.WantBytes[i] = uint32(max(size, min(size*l.ready[i].Len(), wantBytes)))
				break
			}
			l.room[i] -= size
			total += size
			offer := l.offer(d, claim)
			offer.AgeMs, offer.OnlyCalledOff = d.ageMs(now, t.src.UnixMs(), claim), onlyCalledOff
			a.Offers = append(a.Offers, offer)
		}
	}
	return &wire.Command{Namespace: l.provider.Namespace, Kind: &wire.Command_Announcement{Announcement: a}}
}

func (l *link) offer(d *duty, claim *v1.Claim) *wire.Offer {
	l.move(d, offered, d.lane)
	o := &wire.Offer{Token: d.token, Claim: claim, Serial: d.serial, Lane: uint32(d.lane), TakenAs: d.takenAs, MayBeOut: d.mayBeOut}
	d.mayBeOut = true
	o.LastRecheck = d.marked && d.job == jobWatch
	if d.marked && d.job == jobCheck {
		o.PassedBoundMs = new(uint32(d.markedBy.Milliseconds()))
	}
	return o
}

// Answered takes the answer to a command from Flush, or nil if it failed.
func (t *Tracker) Answered(now time.Duration, sent *wire.Command, ack *wire.AnnouncementAck) {
	a := sent.GetAnnouncement()
	l := t.links[Provider{sent.Namespace, a.Provider}]
	if l == nil || !l.sending || l.seq != a.Seq {
		panic("chores: an answer to an announcement that is not out")
	}
	l.sending = false
	t.announcing--
	l.stir()
	defer t.endTakingBack(now, l)
	if ack == nil {
		// The owner may have had it. Results are safe to repeat; offers are replaced.
		l.startAfresh()
		l.results = slices.Concat(a.Results, l.results)
		l.results = l.results[:min(len(l.results), maxResults)]
		l.resendAt = now + doubled(firstResend, l.failures, maxResend)
		l.failures++
		return
	}
	if ack.StartAfresh {
		l.startAfresh()
	}
	for i, room := range ack.RoomBytes {
		l.room[i] = int(room)
	}
	for _, id := range ack.Taken {
		token := parseID(id).token
		if d := l.onOffer[token]; d != nil {
			d.takenAs, d.mayBeTaken = strings.Clone(id), true
		}
		l.takenTooSoon(token, id)
	}
	for _, token := range ack.Deferred {
		if d := l.onOffer[token]; d != nil {
			d.mayBeTaken = true // It is no longer followed.
			t.sleep(d, now+firstRetry)
		}
	}
	l.failures, l.calls.horizon, l.interval = 0, millis(ack.HorizonMs), millis(ack.IntervalMs)
	switch {
	case l.interval < calmInterval:
	case l.duties == 0:
		l.interval = max(l.interval, time.Duration(len(t.links))*reportGap)
	default:
		l.interval = max(l.interval, min(time.Duration(len(t.links))*unservedGap, sessionGrace))
	}
	l.planReport(now)
}
