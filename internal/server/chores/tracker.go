package chores

import (
	"cmp"
	"container/list"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A task counts as awaited for one to two periods after a request was parked on it. A period
// ends early once it has seen maxAwaited tasks.
const (
	awaitedPeriod = 30 * time.Second
	maxAwaited    = 1 << 16
)

// A Tracker follows the claims of one partition for one term of its leader. It holds one
// small record for each claim that has a chore or a call in flight, and no payloads.
type Tracker struct {
	partition uint32
	term      uint64
	src       Source
	serial    uint64 // numbers offers and announcements
	flushed   bool   // Until then, claims come from the log of an earlier leader.

	duties map[claimKey]*duty
	byTask map[ledger.Key]*list.List // of *duty
	alarms agenda[*duty]

	// A duty's note alarm is in notes if it is a check, and in cancellations if it is one of those.
	notes, cancellations agenda[*duty]
	notedAt              time.Duration

	links               map[Provider]*link
	linkOrder           []*link
	outages, announcing int // of those links
	wakefulness
	// piled holds the links that are paused for their piles.
	piled        []*link
	weighPilesAt time.Duration
	// hurried holds the links whose news FlushCancels has yet to announce.
	hurried []*link

	awaited, awaitedBefore map[ledger.Key]bool
	awaitedSince           time.Duration
	promotions             []promotion
}

// A claimKey names a claim. A token alone does not, since an import may bring any.
type claimKey struct {
	task  ledger.Key
	token string
}

// NewTracker returns a Tracker that knows no claims. A new leader replays its live tasks into it.
func NewTracker(partition uint32, term uint64, src Source) *Tracker {
	return &Tracker{
		partition: partition,
		term:      term,
		src:       src,
		duties:    map[claimKey]*duty{},
		byTask:    map[ledger.Key]*list.List{},
		links:     map[Provider]*link{},
		awaited:   map[ledger.Key]bool{},
	}
}

// Moved takes note of a claim's state. It asks the Source for settings only.
func (t *Tracker) Moved(now time.Duration, unixMs int64, task ledger.Key, c ledger.ClaimView) {
	l := t.link(now, Provider{task.Namespace, c.Provider})
	if c.State == v1.ClaimState_CLAIM_STATE_CLAIMED {
		l.calls.began(now, task.Name, c.Token, elapsed(c.ClaimedAtMs, unixMs))
		return
	}
	if took, ok := l.calls.ended(now, c.Token, c.State); ok {
		t.callEnded(now, l, &c, took)
	}

	job, mayBeTaken := jobFor(c), !t.flushed
	if d := t.duties[claimKey{task, c.Token}]; d != nil {
		if d.job == job && d.searchOnly == c.SearchOnly { // An offer that stands would not show it.
			if c.Unwanted {
				t.takeBack(now, d)
			}
			return
		}
		mayBeTaken = mayBeTaken || d.job == job
		stands := c.State == v1.ClaimState_CLAIM_STATE_COMMITTED || c.State == v1.ClaimState_CLAIM_STATE_FOUND
		if d.stage >= offered && (d.job == job || d.job == jobCancel && stands) { // A worker who took that offer would do harm.
			t.hurry(l)
		}
		if d.job == jobCheck && job != jobCheck {
			t.doubtEnded(now, l, &c)
		}
		t.drop(d)
	}
	if job == jobNone {
		return
	}
	task, c.Token = task.Clone(), strings.Clone(c.Token) // Both lie in the task, which may leave memory.
	d := &duty{task: task, token: c.Token, job: job, link: l, searchOnly: c.SearchOnly, mayBeOut: !t.flushed, mayBeCancelled: !t.flushed}
	d.mayBeTaken = mayBeTaken
	d.since = now - time.Duration(c.WaitedMs)*time.Millisecond
	d.grantedAt = d.since - elapsed(c.ClaimedAtMs, c.MovedAtMs)
	t.add(d)
	switch job {
	case jobWatch:
		d.beginWatch(now, elapsed(c.MovedAtMs, unixMs), t.term)
		t.rest(now, d, d.nextRecheck(now))
	case jobPending:
		d.firstCheck = millis(cmp.Or(t.src.Settings(l.provider).GetPendingCheckMs(), limits.DefaultPendingCheckMs))
		t.sleep(d, now+max(d.firstCheck-elapsed(c.MovedAtMs, unixMs), 0))
	default:
		t.wake(now, d)
	}
	switch job {
	case jobCheck:
		d.inChecks = l.checks.PushBack(d)
		t.notes.set(&d.note, now+firstNoteAfter, d) // Soon, or short-lived leaders would never add to the log.
	case jobCancel:
		t.cancellations.set(&d.note, now, d)
		t.hurry(l)
	}
}

// hurry has FlushCancels announce a link's news.
func (t *Tracker) hurry(l *link) {
	if !l.hurried {
		l.hurried = true
		t.hurried = append(t.hurried, l)
	}
}

// Withhold is Moved for a claim whose cancellation must not go out. An earlier leader may have offered it.
func (t *Tracker) Withhold(now time.Duration, unixMs int64, task ledger.Key, c ledger.ClaimView) {
	c.State = v1.ClaimState_CLAIM_STATE_FOUND // which has no chore
	t.Moved(now, unixMs, task, c)
	l := t.link(now, Provider{task.Namespace, c.Provider})
	l.mustAnnounce = l.seq == 0
}

// Awaited moves a task's checks ahead of the others, because a request was parked on it.
func (t *Tracker) Awaited(now time.Duration, task ledger.Key) {
	if t.awaited[task] {
		return
	}
	if len(t.awaited) >= maxAwaited {
		t.ageAwaited(now)
	}
	t.awaited[ledger.Key{Namespace: strings.Clone(task.Namespace), Name: strings.Clone(task.Name)}] = true
	if duties := t.byTask[task]; duties != nil {
		t.promotions = append(t.promotions, promotion{duties, duties.Len()})
		t.promote()
	}
}

// A promotion is what Awaited has yet to do for a task.
type promotion struct {
	duties *list.List
	left   int // The duties that it has not seen are among so many at the head.
}

// promote goes on with the promotions, for one step.
func (t *Tracker) promote() {
	for seen := 0; seen < maxPerStep && len(t.promotions) > 0; seen++ {
		p := &t.promotions[0]
		p.left = min(p.left, p.duties.Len())
		if p.left == 0 {
			t.promotions = t.promotions[1:]
			continue
		}
		p.left--
		d := p.duties.Front().Value.(*duty)
		p.duties.MoveToBack(d.inTask)
		if d.job == jobCheck && d.stage != asleep && d.lane != laneAwaited {
			d.link.put(d, laneAwaited)
		}
	}
}

// Found takes note of a finding that was applied, whether or not it moved its claim.
func (t *Tracker) Found(now time.Duration, task ledger.Key, f *v1.Finding) {
	id, ok := idOf(f)
	if !ok {
		return
	}
	d := t.duties[claimKey{task, f.Token}]
	if d == nil {
		if c, _ := t.src.Claim(task, f.Token); c != nil {
			t.link(now, Provider{task.Namespace, c.Provider}).report(f)
		}
		return
	}
	d.link.report(f)
	d.mayBeTaken = true
	if d.takenAs == f.ChoreId {
		d.takenAs = ""
	}
	// A repeated finding, or one for an earlier offer, must not put off the present one.
	if d.stage != asleep && id.offer == (stamp{t.term, d.serial}) {
		d.mayBeOut = false
		t.rest(now, d, d.dueAgain(now, f.Outcome))
	}
}

// Flush returns the announcements to send, at most one for each provider. Each must be
// Answered. A Tracker with no chore due and no calls returns none.
func (t *Tracker) Flush(now time.Duration) []*wire.Command {
	t.flushed = true
	if now-t.awaitedSince >= awaitedPeriod {
		t.ageAwaited(now)
	}
	t.resting.ring(now, maxPerStep, (*link).stir)
	t.tendLinks(now)
	t.alarms.ring(now, maxPerStep, func(d *duty) { t.wake(now, d) })
	t.promote()

	var out []*wire.Command
	for _, l := range t.awake {
		if l.due(now) {
			out = append(out, t.announce(now, l))
		}
	}
	t.awake = slices.DeleteFunc(t.awake, func(l *link) bool { return l.fallAsleep(now, len(t.links)) })
	return out
}

// tendLinks does the awake links' work that goes by time, and forgets those that are idle.
func (t *Tracker) tendLinks(now time.Duration) {
	for _, l := range t.awake {
		t.endOutageIfOver(now, l)
		if l.idle(now) {
			delete(t.links, l.provider)
			l.forgotten = true
			continue
		}
		t.openBundles(now, l)
		if l.duties > 0 {
			t.followBound(now, l)
		}
	}
	if len(t.links) < len(t.linkOrder) {
		forgotten := func(l *link) bool { return l.forgotten }
		t.linkOrder, t.awake = slices.DeleteFunc(t.linkOrder, forgotten), slices.DeleteFunc(t.awake, forgotten)
	}
}

// FlushCancels is Flush for only the providers with a new cancellation or an unwanted offer, and is cheap enough to follow each
// commit. A close begins a cancellation when the last has ended, so each would otherwise wait for a tick.
func (t *Tracker) FlushCancels(now time.Duration) (out []*wire.Command) {
	for _, l := range t.hurried {
		l.hurried = false
		if l.duties+len(l.withdrawn) > 0 && l.due(now) {
			out = append(out, t.announce(now, l))
		}
	}
	clear(t.hurried)
	t.hurried = t.hurried[:0]
	return out
}

// wake makes a chore due under a new serial, with the mark that it has earned by now.
func (t *Tracker) wake(now time.Duration, d *duty) {
	d.serial = t.next()
	markAt := d.markAt()
	d.marked, d.markedBy = now >= markAt, d.link.bound
	if d.marked || markAt == never {
		t.alarms.clear(&d.alarm)
	} else {
		t.alarms.set(&d.alarm, markAt, d) // to replace it if it has not been answered by then
	}
	switch {
	case d.stage != asleep:
		d.link.put(d, d.lane)
	case d.job == jobCancel:
		d.link.put(d, laneCancel)
	case d.job == jobCheck && t.isAwaited(d.task):
		d.link.put(d, laneAwaited)
	case d.job == jobCheck && d.misses == 0:
		d.link.put(d, laneCheck)
	default:
		d.link.put(d, laneRecheck)
	}
}

func (t *Tracker) sleep(d *duty, until time.Duration) {
	d.link.take(d)
	t.alarms.set(&d.alarm, until, d)
}

func (t *Tracker) add(d *duty) {
	t.duties[claimKey{d.task, d.token}] = d
	if t.byTask[d.task] == nil {
		t.byTask[d.task] = list.New()
	}
	d.inTask = t.byTask[d.task].PushBack(d)
	if d.link.duties == 0 {
		d.link.bound = t.boundOf(d.link.provider)
	}
	d.link.duties++
}

func (t *Tracker) drop(d *duty) {
	d.link.take(d)
	d.link.duties--
	if d.inChecks != nil {
		d.link.checks.Remove(d.inChecks)
	}
	t.alarms.clear(&d.alarm)
	if d.job == jobCancel {
		t.cancellations.clear(&d.note)
	} else {
		t.notes.clear(&d.note)
	}
	delete(t.duties, claimKey{d.task, d.token})
	siblings := t.byTask[d.task]
	siblings.Remove(d.inTask)
	if siblings.Len() == 0 {
		delete(t.byTask, d.task)
	}
}

func (t *Tracker) boundOf(p Provider) time.Duration {
	if s := t.src.Settings(p); s != nil && s.LateCallBoundMs != nil {
		return millis(*s.LateCallBoundMs)
	}
	return never
}

// followBound plans a provider's checks again, some at each call, if its late-call bound has changed.
func (t *Tracker) followBound(now time.Duration, l *link) {
	if bound := t.boundOf(l.provider); bound != l.bound {
		l.bound, l.toReplan = bound, l.checks.Len()
	}
	l.toReplan = min(l.toReplan, l.checks.Len())
	for range min(l.toReplan, maxPerStep) {
		d := l.checks.Front().Value.(*duty)
		l.checks.MoveToBack(d.inChecks)
		l.toReplan--
		if d.stage == asleep {
			t.sleep(d, min(d.alarm.at, d.markAt()))
		} else {
			t.wake(now, d)
		}
	}
}

func (t *Tracker) link(now time.Duration, p Provider) *link {
	l := t.links[p]
	if l == nil {
		l = newLink(now, Provider{strings.Clone(p.Namespace), strings.Clone(p.Name)}, &t.wakefulness)
		t.links[l.provider] = l
		t.linkOrder = append(t.linkOrder, l)
	}
	l.usedAt = now
	l.stir()
	return l
}

func (t *Tracker) isAwaited(task ledger.Key) bool { return t.awaited[task] || t.awaitedBefore[task] }

func (t *Tracker) ageAwaited(now time.Duration) {
	t.awaitedBefore, t.awaited, t.awaitedSince = t.awaited, map[ledger.Key]bool{}, now
}

func (t *Tracker) next() uint64 {
	t.serial++
	return t.serial
}

// elapsed is the time between two readings of wall clocks, kept within what a watch can use.
func elapsed(fromMs, toMs int64) time.Duration {
	return time.Duration(min(max(toMs-fromMs, 0), watchFor.Milliseconds())) * time.Millisecond
}

// Announcing reports whether an announcement is out.
func (t *Tracker) Announcing() bool { return t.announcing > 0 }
