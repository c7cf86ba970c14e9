package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/turns"
)

// A summary lets Open skip the history up to its end.
type summary struct {
	extent
	totals
	keepsWrittenOff uint64 // 1 if the archive does. 0.6.0 cannot read that.
	// Only format 1 stored these here. Now each has a record of its own; see package taskstore.
	live   []*step
	active []offset // The latest fact of each active claim.
}

// codeWholeState writes all that is the same on every replica, for Digest.
func (t *Task) codeWholeState(c *codec) {
	s := summary{totals: t.totals, live: slices.Collect(t.live.Values())}
	s.firstSettings = 0 // A replica that began from a summary of format 1 may not know it.
	for claim := range t.activeClaims(anyActive, oldestFirst) {
		s.active = append(s.active, claim.last)
	}
	s.codeState(c)
	t.graph.codeNodes(c)
	for _, step := range s.live {
		turns.Code(c, &step.turns)
		step.codeCallBook(c)
	}
}

// code is the stored form: end: uint, 16 horizons: int, then codeState.
func (s *summary) code(c *codec) {
	history.Number(c, &s.end)
	for class := range s.horizon {
		c.Int(&s.horizon[class])
	}
	s.codeState(c)
}

// These begin the optional numbers of a summary or a tombstone. They are no bool and not graphTag, so
// they cannot be taken for what follows.
const skippedFencesTag, firstSettingsTag, keepsWrittenOffTag = 0xfd, 0xfc, 0xe9

// codeCounts handles the totals that every task has. The names that it reads share the record's memory.
func (t *totals) codeCounts(c *codec) {
	c.Int(&t.bornMs)
	c.Uint(&t.lastFence)
	c.Uint(&t.lastEffect)
	c.Uint(&t.settingsVersion)
	c.Bool(&t.stepGate)
	history.Number(c, &t.bareClasses)
	history.Number(c, &t.subjectClasses)
	t.budgets.Code(c)
}

// codeState handles the part that is the same on every replica.
func (s *summary) codeState(c *codec) {
	s.codeCounts(c)
	for i := range history.List(c, &s.live) {
		if c.Reading {
			s.live[i] = &step{}
		}
		c.Text(&s.live[i].name)
		s.live[i].code(c)
	}
	for i := range history.List(c, &s.active) {
		history.Number(c, &s.active[i])
	}
	s.codeSkippedFences(c)
	history.Optional(c, firstSettingsTag, &s.firstSettings)
	history.Optional(c, keepsWrittenOffTag, &s.keepsWrittenOff)
	s.codeDue(c)
	s.codePositions(c)
	// Only the summary of a task with a graph, or of a closed one, goes on.
	if c.Reading && len(c.Buf) > 0 && c.Buf[0] == graphTag {
		s.graph = newGraph()
	}
	if s.graph != nil {
		c.Byte(new(uint8(graphTag)))
		s.graph.code(c)
	}
	if c.Reading && len(c.Buf) > 0 {
		s.closure = &closure{}
	}
	if s.closure != nil {
		s.closure.code(c)
	}
}

// firstBeginTag begins a step's order, which records from before level 2 lack.
const firstBeginTag = 0xfb

// codeRecord is the stored form of a step that has a record to itself.
func (s *step) codeRecord(c *codec) {
	s.code(c)
	history.Optional(c, firstBeginTag, &s.first)
	turns.Code(c, &s.turns)
	s.signed.code(c)
	s.codeCallBook(c)
	if c.Reading && len(c.Buf) == 0 || !c.Reading && len(s.repeats) == 0 {
		return
	}
	c.Byte(new(uint8)) // A list's count could be taken for the tag above.
	for i := range history.List(c, &s.repeats) {
		c.Word64(&s.repeats[i].claimID)
		history.Number(c, &s.repeats[i].part)
	}
}

// code handles the part of a step that is the same on every replica, without its name.
func (s *step) code(c *codec) {
	s.codeLinks(c)
	c.Uint(&s.epoch)
	history.Number(c, &s.result)
	if s.done() {
		return
	}
	history.Number(c, &s.began)
	history.Number(c, &s.leaseMs)
	c.Uint(&s.rank)
	for i := range history.List(c, &s.attemptIDs) {
		c.Word64(&s.attemptIDs[i])
	}
	for i := range history.List(c, &s.decisions) {
		d := &s.decisions[i]
		c.Text(&d.key)
		history.Number(c, &d.at)
		history.Number(c, &d.size)
		if c.Reading {
			s.decisionBytes += d.size
		}
	}
	codeStepClaims(c, &s.claims)
	for i := range history.List(c, &s.seqs) {
		history.Number(c, &s.seqs[i].series)
		c.Uint(&s.seqs[i].seq)
	}
	if c.Reading {
		s.countOwed()
	}
}

func codeStepClaims(c *codec, claims *[]stepClaim) {
	for i := range history.List(c, claims) {
		e := &(*claims)[i]
		history.Number(c, &e.at)
		c.Word32(&e.kind)
		e.state.code(c)
		codeBits(c, &e.accounted, &e.passed)
	}
}

// A residentStep is the record of a step that is loaded with its task. Its first claims are in pages.
type residentStep struct {
	pages, pageSize int
	step
}

func (r *residentStep) code(c *codec) {
	history.Number(c, &r.pages)
	history.Number(c, &r.pageSize)
	r.codeRecord(c)
}

// codeOffsets handles a list of rising offsets.
func codeOffsets(c *codec, p *[]offset) {
	var previous offset
	for i, at := range history.List(c, p) {
		gap := at - previous
		history.Number(c, &gap)
		previous += gap
		(*p)[i] = previous
	}
}
