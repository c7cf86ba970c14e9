package ledger

import "slices"

// A summary lets Open skip the history up to its end.
type summary struct {
	extent
	totals
	// Only format 1 stored these here. Now each has a record of its own; see keys.go.
	live   []*step
	active []offset // The latest fact of each active claim.
}

// codeWholeState writes all that is the same on every replica, for Digest.
func (t *Task) codeWholeState(c *codec) {
	s := summary{totals: t.totals, live: slices.Collect(t.live.values())}
	s.firstSettings = 0 // A replica that began from a summary of format 1 may not know it.
	for claim := range t.activeClaims(anyActive, oldestFirst) {
		s.active = append(s.active, claim.last)
	}
	s.codeState(c)
	t.graph.codeNodes(c)
}

// code is the stored form: end: uint, 16 horizons: int, then codeState.
func (s *summary) code(c *codec) {
	number(c, &s.end)
	for class := range s.horizon {
		c.int(&s.horizon[class])
	}
	s.codeState(c)
}

// These begin the optional numbers of a summary or a tombstone. They are no bool and not graphTag, so
// they cannot be taken for what follows.
const skippedFencesTag, firstSettingsTag = 0xfd, 0xfc

// codeState handles the part that is the same on every replica.
func (s *summary) codeState(c *codec) {
	c.int(&s.bornMs)
	c.uint(&s.lastFence)
	c.uint(&s.lastEffect)
	c.uint(&s.settingsVersion)
	c.bool(&s.stepGate)
	number(c, &s.bareClasses)
	number(c, &s.subjectClasses)
	for i := range list(c, &s.budgets) {
		b := &s.budgets[i]
		c.text(&b.name)
		c.int(&b.amount)
		c.bool(&b.hidden)
		number(c, &b.holders)
		for _, half := range [...]*uint64{&b.reserved.hi, &b.reserved.lo, &b.spent.hi, &b.spent.lo} {
			c.uint(half)
		}
	}
	for i := range list(c, &s.live) {
		if c.reading {
			s.live[i] = &step{}
		}
		c.text(&s.live[i].name)
		s.live[i].code(c)
	}
	for i := range list(c, &s.active) {
		number(c, &s.active[i])
	}
	s.codeSkippedFences(c)
	optional(c, firstSettingsTag, &s.firstSettings)
	// Only the summary of a task with a graph, or of a closed one, goes on.
	if c.reading && len(c.buf) > 0 && c.buf[0] == graphTag {
		s.graph = newGraph()
	}
	if s.graph != nil {
		c.byte(new(uint8(graphTag)))
		s.graph.code(c)
	}
	if c.reading && len(c.buf) > 0 {
		s.closure = &closure{}
	}
	if s.closure != nil {
		s.closure.code(c)
	}
}

// code is the stored form of a step, without its name.
func (s *step) code(c *codec) {
	s.codeLinks(c)
	c.uint(&s.epoch)
	number(c, &s.result)
	if s.done() {
		return
	}
	number(c, &s.began)
	number(c, &s.leaseMs)
	c.uint(&s.rank)
	for i := range list(c, &s.attemptIDs) {
		c.word64(&s.attemptIDs[i])
	}
	for i := range list(c, &s.decisions) {
		d := &s.decisions[i]
		c.text(&d.key)
		number(c, &d.at)
		number(c, &d.size)
		if c.reading {
			s.decisionBytes += d.size
		}
	}
	codeStepClaims(c, &s.claims)
	for i := range list(c, &s.seqs) {
		number(c, &s.seqs[i].claim)
		c.uint(&s.seqs[i].seq)
	}
	if c.reading {
		s.countOwed()
	}
}

func codeStepClaims(c *codec, claims *[]stepClaim) {
	for i := range list(c, claims) {
		e := &(*claims)[i]
		number(c, &e.at)
		c.word32(&e.kind)
		e.state.code(c)
		c.bool(&e.accounted)
	}
}

// A residentStep is the record of a step that is loaded with its task. Its first claims are in pages.
type residentStep struct {
	pages, pageSize int
	step
}

func (r *residentStep) code(c *codec) {
	number(c, &r.pages)
	number(c, &r.pageSize)
	r.step.code(c)
}

// codeOffsets handles a list of rising offsets.
func codeOffsets(c *codec, p *[]offset) {
	var previous offset
	for i, at := range list(c, p) {
		gap := at - previous
		number(c, &gap)
		previous += gap
		(*p)[i] = previous
	}
}
