package audit

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// judge is one task's events, sorted by what they concern, and the verdict on them.
type judge struct {
	opt  *Options
	task *task

	steps    map[Step]*step
	claims   map[Token]*claim
	bookings []*booking // in the order in which they were made
	reads    []Event
	relied   []Event
	list     []Entry // what all consistent reads are prefixes of

	paid bool // a payment step was due

	tally    Tally
	findings []finding
	restless bool // a cancellation is under way
}

type finding struct {
	item   Item
	detail string
	steps  []Step
}

// request is a write by an attempt.
type request struct {
	what      What
	outcome   Outcome
	step      Step
	epoch     uint64
	since, at time.Duration
}

type step struct {
	requests     []request
	parkedBehind *claim
	reopenings   []request // each has the epoch of the finish that it names
	// Only an answer after lastOpened shows that the step is done.
	lastOpened time.Duration
}

// claim is all that is known of a token.
type claim struct {
	token    Token
	step     Step
	granted  bool
	provider int
	requests []request // commits and adoptions
	bookings []*booking
	// swaps or amends is the effect that it follows, by its provider's record. amendedBy is committed.
	swaps, amends, amendedBy *claim

	// When a client first saw it committed, asked to cancel it, and saw it compensated.
	committedAt, cancelSince, compensatedAt time.Duration
	seqs                                    []uint64 // the places that answers gave it
	seen                                    [Amended + 1]bool
	// The highest epoch of its step that inherited it uncommitted. No lower one committed it.
	uncommittedAtEpoch uint64
	declined, missed   bool
	listed, unlisted   bool // a read showed its commit; its compensation
	assumed            bool // by that read
}

type booking struct {
	claim    *claim
	provider int
	intent   Intent
	amount   int64 // for an amendment, what it added
	money    Money
	sum      uint64
	zombie   bool
	late     bool
	failed   bool          // it was pending, and its provider ended it
	finalAt  time.Duration // never, unless it was final at once or has been confirmed
	// Providers' events are ordered by their place in the diary, which has no ties.
	from, until  int
	at, undoneAt time.Duration
}

func (b *booking) standing() bool { return b.undoneAt == never }

func newJudge(opt *Options, t *task) *judge {
	j := &judge{opt: opt, task: t, list: t.longest, steps: map[Step]*step{}, claims: map[Token]*claim{}}
	byID := map[[2]uint64]*booking{}
	place := 0
	for e := range t.diary.events() {
		place++
		switch e.What {
		case Due:
			s := j.step(e.Step)
			s.lastOpened = max(s.lastOpened, e.At)
			j.paid = j.paid || e.Intent == Charge
		case Reopen:
			s := j.step(e.Step)
			s.reopenings, s.lastOpened = append(s.reopenings, requestOf(e)), max(s.lastOpened, e.Since)
		case Parked:
			j.step(e.Step).parkedBehind = j.claim(e.Token)
		case Begin, Claim, Commit, Adopt, Cancel, Finish:
			j.request(e)
		case Inherited:
			c := j.claim(e.Token)
			if c.step = e.Step; e.Seq == 0 {
				c.uncommittedAtEpoch = max(c.uncommittedAtEpoch, e.Epoch)
			}
		case Relied:
			j.relied = append(j.relied, *e)
		case read:
			j.reads = append(j.reads, *e)
		case Booked:
			byID[e.bookingID()] = j.book(e, place)
		case Undone, Failed:
			b := byID[e.bookingID()]
			b.until, b.undoneAt, b.failed = place, e.At, e.What == Failed
		case Confirmed:
			byID[e.bookingID()].finalAt = e.At
		case Missed:
			j.claim(e.Token).missed = true
		case Called:
			c := j.claim(e.Token)
			c.step, c.declined = e.Step, e.Outcome == Refused
		}
		if e.State != NoState {
			j.claim(e.Token).saw(e)
		}
	}
	return j
}

func (e *Event) bookingID() [2]uint64 { return [2]uint64{uint64(e.Provider), e.Booking} }

func (j *judge) book(e *Event, place int) *booking {
	c := j.claim(e.Token)
	b := &booking{
		claim: c, provider: e.Provider, intent: e.Intent, amount: e.added(), money: e.Money, sum: e.Sum, zombie: e.Zombie,
		from: place, until: math.MaxInt, at: e.At, finalAt: e.At, undoneAt: never,
	}
	if e.Pending {
		b.finalAt = never
	}
	if e.Follows.Amends {
		c.amends = j.claim(e.Follows.Base)
	} else if e.Follows != (Follows{}) {
		c.swaps = j.claim(e.Follows.Base)
	}
	j.bookings, c.bookings = append(j.bookings, b), append(c.bookings, b)
	return b
}

func (j *judge) step(name Step) *step {
	if j.steps[name] == nil {
		j.steps[name] = &step{requests: make([]request, 0, 4)}
	}
	return j.steps[name]
}

func (j *judge) claim(token Token) *claim {
	if j.claims[token] == nil {
		j.claims[token] = &claim{token: token, committedAt: never, cancelSince: never, compensatedAt: never}
	}
	return j.claims[token]
}

func requestOf(e *Event) request { return request{e.What, e.Outcome, e.Step, e.Epoch, e.Since, e.At} }

func (j *judge) request(e *Event) {
	r := requestOf(e)
	s := j.step(e.Step)
	s.requests = append(s.requests, r)
	if e.What == Begin || e.What == Finish || e.Token == (Token{}) {
		return
	}
	switch c := j.claim(e.Token); e.What {
	case Claim:
		c.granted, c.step, c.provider = true, e.Step, e.Provider
	case Cancel:
		c.cancelSince = min(c.cancelSince, e.Since)
	default:
		c.requests = append(c.requests, r)
		if e.What == Commit && e.Outcome == OK {
			c.committedAt = min(c.committedAt, e.At)
		}
		if e.What == Commit && e.Outcome == Fenced {
			j.tally.FencedCommits++
		}
	}
}

func (c *claim) saw(e *Event) {
	c.seen[e.State] = true
	if e.State == Committed || e.Seq > 0 {
		c.committedAt = min(c.committedAt, e.At)
	}
	if e.Seq > 0 && !slices.Contains(c.seqs, e.Seq) {
		c.seqs = append(c.seqs, e.Seq)
	}
	if e.State == Compensated {
		c.compensatedAt = min(c.compensatedAt, e.At)
	}
}

func (c *claim) committed() bool   { return c.committedAt != never || c.listed }
func (c *claim) compensated() bool { return c.compensatedAt != never || c.unlisted }

func (c *claim) standing() bool { return slices.ContainsFunc(c.bookings, (*booking).standing) }

// find notes a violation. steps say which part of the story matters.
func (j *judge) find(item Item, steps []Step, format string, args ...any) {
	if j.tally.Violations[item]++; j.tally.Violations[item] == 1 {
		j.findings = append(j.findings, finding{item, fmt.Sprintf(format, args...), steps})
	}
}

func stepsOf(claims ...*claim) (steps []Step) {
	for _, c := range claims {
		steps = append(steps, c.step)
	}
	return steps
}

// decide applies every rule. Without a final read it cannot tell what is listed or parked.
func (j *judge) decide(f *Final) *judge {
	open := map[Token]OpenClaim{}
	if f != nil {
		for _, o := range f.Open {
			open[o.Token] = o
		}
	}
	for _, e := range j.list {
		c := j.claim(e.Token)
		c.listed, c.unlisted = c.listed || e.commit(), c.unlisted || e.Compensation
		c.assumed = c.assumed || e.assumed()
	}
	j.followSuccessions()
	if !j.opt.NoLedger {
		j.checkReads()
		j.checkEpochs()
	}
	parked := j.checkSteps(open)
	j.excuseLateEffects(open)
	j.checkDuplicates(open)
	j.checkBudget()
	j.checkStrays(open, parked)
	j.checkLost(f)
	j.checkRelied()
	j.checkSwaps()
	j.checkMoney(open, parked)
	j.checkRefunds()
	j.checkEntries(f, open)
	j.count(open)
	return j
}

func (j *judge) atRest() bool {
	return !j.restless && j.tally.Violations[Strays] == 0 && j.tally.Violations[UnfinishedSteps] == 0
}

func (j *judge) count(open map[Token]OpenClaim) {
	j.tally.Booked = int64(len(j.bookings))
	for _, b := range j.bookings {
		if !b.standing() {
			j.tally.Compensated++
		}
		j.tally.countPurpose(b)
		if b.failed && b.claim.compensated() {
			j.tally.Ended++
		}
	}
	for _, c := range j.claims {
		_, unsettled := open[c.token]
		if c.assumed {
			j.tally.Assumed++
		} else if c.seen[Void] || c.granted && len(c.bookings) == 0 && !unsettled {
			j.tally.Voided++
		}
		if c.committed() && c.standing() && !slices.ContainsFunc(c.requests, func(r request) bool { return r.what == Commit && r.mayHaveLanded() }) {
			j.tally.Adopted++
		}
		if c.committed() && c.swaps != nil {
			j.tally.Swapped++
		}
		if c.committed() && c.amends != nil {
			j.tally.Amended++
		}
		if c.standing() && c.committedAt >= j.opt.From && c.committedAt < j.opt.To {
			j.tally.Kept++
		}
	}
}

// onlyList returns the task's list if its events leave no doubt about it, and no provider
// has any reason to act for it again.
func (j *judge) onlyList() ([]Entry, bool) {
	list, n := make([]Entry, len(j.claims)), 0
	for _, c := range j.claims {
		if c.declined && len(c.bookings)+len(c.requests) == 0 && c.seen[Void] {
			continue
		}
		if len(c.bookings) != 1 || len(c.requests) != 1 || len(c.seqs) != 1 || c.seqs[0] > uint64(len(list)) || c.cancelSince != never {
			return nil, false
		}
		mayBeAssumed := j.opt.Providers[c.bookings[0].provider].Assumes && (c.requests[0].what != Commit || c.requests[0].outcome != OK)
		if c.bookings[0].finalAt == never || mayBeAssumed {
			return nil, false
		}
		list[c.seqs[0]-1] = Entry{Token: c.token, Epoch: c.requests[0].epoch, Sum: c.bookings[0].sum}
		n++
	}
	return list[:n], !slices.Contains(list[:n], Entry{}) && len(j.list) <= n && slices.Equal(j.list, list[:len(j.list)])
}

// foresee is true if the task would be clean, were list its final read.
func (j *judge) foresee(list []Entry) bool {
	j.list = list
	j.reads = append(j.reads, Event{What: read, Since: never - 1, At: never - 1, Seq: uint64(len(list))})
	return len(j.decide(&Final{List: list}).findings) == 0 && len(j.tally.LateEffects) == 0
}
