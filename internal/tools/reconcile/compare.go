package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// A Verdict says how a line, or a call that has none, compares with the other side.
type Verdict string

// The verdicts, as the command prints them.
const (
	Matches      Verdict = "matches"
	Differs      Verdict = "differs"
	ProviderOnly Verdict = "provider_only"
	LedgerOnly   Verdict = "ledger_only"
	Ambiguous    Verdict = "ambiguous" // It fits several calls, or shares its call with another line.
	Bad          Verdict = "bad"       // The row could not be read.
)

// A Finding is a line or a call that does not match.
type Finding struct {
	Verdict Verdict
	Line    *Line            // Nil for LedgerOnly.
	Call    *v1.ProviderCall // That of the line or of its sale, if there is one.
	Why     string
	Fix     Fix
	// For one with a Fix. Before Apply, a refusal says that its line cannot be read.
	Fixed   bool
	Refusal error

	thenCancel bool // Its line alone shows both that a sale was made, and that it was cancelled.
}

// A Comparison is of one statement with the ledger.
type Comparison struct {
	Matched  int       // Lines.
	Findings []Finding // The lines' in their order, and then the calls', oldest first.

	statement *Statement
	options   Options
	named     map[string]*named // By each token and id that the statement has.
	calls     []*call           // Those, and the others that may matter.
	forms     map[v1.ReceiptForm]bool
	holds     holds
	units     units

	followUps     map[string][]*call  // By sale. One of any time may be what a line shows under another id.
	refunds       map[string]bool     // By sale: whether a line gives money back.
	cancellations map[string][]*Line  // By sale: the lines that show that it was cancelled.
	failedCancels map[string][]string // By sale: the ids of the failed cancellations that have been judged.

	unrecorded map[saleName][]*Finding // See order.go.
}

// named is what has a token or an id, on either side.
type named struct {
	calls     []*call
	lines     []*Line // Those that are no call's.
	followUps []*Line // Those of them that give it as their sale.
	badLine   int     // A row that has it and cannot be read, or 0.
}

// Compare reads the ledger. It keeps only the calls that the statement names, or should have.
func Compare(ctx context.Context, s *Statement, o Options) (*Comparison, error) {
	c := newComparison(s, o)
	var err error
	if c.holds.routes, err = listCalls(ctx, o, c.takePage); err != nil {
		return nil, err
	}
	c.judge()
	return c, nil
}

func newComparison(s *Statement, o Options) *Comparison {
	c := &Comparison{
		statement: s, options: o, named: make(map[string]*named, len(s.Lines)), forms: map[v1.ReceiptForm]bool{},
		followUps: map[string][]*call{}, cancellations: map[string][]*Line{}, failedCancels: map[string][]string{}, refunds: map[string]bool{},
	}
	c.noteNames(s.Lines)
	c.noteNames(s.Skipped)
	for _, bad := range s.Bad {
		c.noteBad(bad)
	}
	return c
}

func (c *Comparison) noteNames(lines []Line) {
	for i := range lines {
		l := &lines[i]
		for _, name := range [...]string{l.Token, l.ID, c.statement.cell(l, "of")} {
			if name != "" && c.named[name] == nil {
				c.named[name] = &named{}
			}
		}
	}
}

func (c *Comparison) noteBad(bad Finding) {
	c.Findings = append(c.Findings, bad)
	for _, name := range where([]string{bad.Line.Token, bad.Line.ID}, func(name string) bool { return name != "" }) {
		c.named[name] = c.by(name)
		c.named[name].badLine = bad.Line.Number
	}
}

// readInCallsCurrencies gives a line that names no currency the decimals of its sale's. It returns the lines that can still be read.
func (c *Comparison) readInCallsCurrencies() []Line {
	lines := c.statement.Lines[:0]
	for _, l := range c.statement.Lines {
		if sale := c.saleOf(&l); sale != nil && sale.Currency != "" && l.currency == "" && (l.Amount != nil || l.released != 0) && l.mayBeIn(sale.Currency) {
			if err := c.statement.readAmount(&l, sale.Currency); err != nil {
				c.noteBad(badRow(&l, err))
				continue
			}
		}
		lines = append(lines, l)
	}
	return lines
}

func (c *Comparison) badLineWith(token, id string) int {
	return cmp.Or(c.by(token).badLine, c.by(id).badLine)
}

// by returns nothing for an empty name.
func (c *Comparison) by(name string) *named { return cmp.Or(c.named[name], &named{}) }

func (c *Comparison) takePage(partition uint32, page *v1.ListCallsResponse) {
	c.holds.note(partition, page.Held)
	for _, listed := range page.Calls {
		c.take(listed)
	}
}

func (c *Comparison) take(listed *v1.ProviderCall) {
	one, isNamed := &call{ProviderCall: listed}, false
	if one.ReceiptForm != 0 && !one.awaitsID() {
		c.forms[one.ReceiptForm] = true
	}
	for _, name := range slices.Compact([]string{one.Token, one.Id}) {
		if n := c.named[name]; n != nil {
			n.calls, isNamed = append(n.calls, one), true
		}
	}
	if one.Sale != "" {
		c.followUps[one.Sale] = append(c.followUps[one.Sale], one)
	}
	if isNamed || c.options.covers(one.ClaimedAtMs) || one.saleIsCancelled() && c.options.covers(one.CancelledAtMs) {
		c.calls = append(c.calls, one)
	}
}

// judge first gives each line its call, since one line's verdict depends on the others that are about the same.
func (c *Comparison) judge() {
	c.lendIDs()
	lines := c.readInCallsCurrencies()
	candidates := make([][]*call, len(lines))
	for i := range lines {
		if candidates[i] = c.place(&lines[i]); len(candidates[i]) == 1 {
			c.units.compare(&lines[i], candidates[i][0])
		}
	}
	for i := range lines {
		var f Finding
		switch l := &lines[i]; len(candidates[i]) {
		case 0:
			f = c.judgeUnknown(l)
		case 1:
			f = c.judgePair(l, candidates[i][0])
		default:
			f = Finding{Verdict: Ambiguous, Why: "it fits the calls " + tokensOf(candidates[i])}
		}
		f = c.unlessInDoubt(f, &lines[i])
		f.Refusal = c.unreadable(f)
		left := where([]Finding{f, c.judgeRefunded(f.Line, candidates[i])}, func(f Finding) bool { return f.Verdict != Matches })
		if c.Findings = append(c.Findings, left...); len(left) == 0 {
			c.Matched++
		}
	}
	slices.SortStableFunc(c.Findings, func(a, b Finding) int { return a.Line.Number - b.Line.Number })
	c.Findings = slices.Concat(c.Findings, c.missedCalls(), c.unsentCalls())
}

// lendIDs lets other lines name a call that has no receipt by the id that its own line gives it.
func (c *Comparison) lendIDs() {
	for i := range c.statement.Lines {
		l := &c.statement.Lines[i]
		if byToken, byID := c.by(l.Token).calls, c.by(l.ID); len(byToken) == 1 && byToken[0].Id == "" && byToken[0].isOfSort(l) && byID.calls == nil {
			byID.calls = byToken
		}
	}
}

// place notes what a line is about, and returns the calls that it may be.
func (c *Comparison) place(l *Line) []*call {
	candidates := c.callsOf(l)
	sale := c.saleOf(l)
	if sale != nil && l.givesBack() && l.status != failed {
		c.refunds[sale.sale()] = true
	}
	switch {
	case len(candidates) == 0 && sale != nil && l.status == made && l.cancels(sale):
		c.cancellations[sale.sale()] = append(c.cancellations[sale.sale()], l)
	case len(candidates) == 0:
		for _, n := range slices.Compact([]*named{c.by(l.Token), c.by(l.ID)}) {
			n.lines = appendFew(n.lines, l)
		}
		sale := c.by(c.statement.cell(l, "of"))
		sale.followUps = append(sale.followUps, l)
	case len(candidates) == 1 && l.status == cancelled:
		c.cancellations[candidates[0].sale()] = append(c.cancellations[candidates[0].sale()], l)
	}
	for _, one := range candidates {
		one.lines = appendFew(one.lines, l)
	}
	return candidates
}

// mostCandidates bounds the work for an id that thousands of receipts or lines share, such as "ok".
const mostCandidates = 128

func appendFew(lines []*Line, l *Line) []*Line {
	if len(lines) == mostCandidates {
		return lines
	}
	return append(lines, l)
}

// callsOf goes by a line's token, or else by its id. The parts of one sale may share an id, as a hold and its capture do.
func (c *Comparison) callsOf(l *Line) []*call {
	ofSort := func(name string) []*call {
		all := c.by(name).calls
		return where(all[:min(len(all), mostCandidates)], func(one *call) bool { return one.isOfSort(l) })
	}
	byToken, byID := ofSort(l.Token), ofSort(l.ID)
	if len(byToken) > 0 {
		// An id that only another sale has contradicts the token.
		return append(byToken, where(byID, func(one *call) bool { return byToken[0].Id != l.ID && one.sale() != byToken[0].sale() })...)
	}
	oneSale := !slices.ContainsFunc(byID, func(one *call) bool { return one.sale() != byID[0].sale() })
	if equal := where(byID, func(one *call) bool { return one.hasAmount(l) }); oneSale && len(equal) > 0 {
		return equal
	}
	return byID
}

// saleOf returns a part of the one sale that a line follows up, or nil. A cancellation may carry the sale's own token or id.
func (c *Comparison) saleOf(l *Line) *call {
	for _, name := range [...]string{c.statement.cell(l, "of"), l.Token, l.ID} {
		if parts := c.by(name).calls; len(parts) > 0 {
			if slices.ContainsFunc(parts, func(part *call) bool { return part.sale() != parts[0].sale() }) {
				return nil
			}
			return parts[0]
		}
	}
	return nil
}

// cancels reports whether a line that is no call's shows the cancellation of a sale. A bank calls that a refund.
func (l *Line) cancels(sale *call) bool {
	return l.purpose == purposeCancel || sale.saleIsCancelled() && (l.givesBack() || l.purpose == purposeRelease)
}

// missedCalls lists what the statement should have had a line for.
func (c *Comparison) missedCalls() (missed []Finding) {
	shown := map[string]bool{} // The cancelled sales that have a line.
	for _, one := range c.calls {
		if one.saleIsCancelled() && len(one.lines)+len(c.cancellations[one.sale()]) > 0 {
			shown[one.sale()] = true
		}
	}
	for _, one := range c.calls {
		// Many statements leave out what has moved no money.
		cameToNothing := one.saleIsCancelled() && *one.Returned == one.SalePaid && !shown[one.sale()]
		if !one.wasMade() || one.Pending || cameToNothing || c.badLineWith(one.Token, one.Id) != 0 {
			continue
		}
		if len(one.lines) == 0 && !one.movesNoMoney() && c.options.covers(one.ClaimedAtMs) {
			missed = append(missed, Finding{Verdict: LedgerOnly, Call: one.ProviderCall, Why: "the statement has no line for it"})
		}
		if one.LastPart == "" && one.GetReturned() != 0 && c.cancellations[one.sale()] == nil && c.options.covers(one.CancelledAtMs) {
			why := fmt.Sprintf("the statement has no line for its cancellation, which gave back %d", *one.Returned)
			missed = append(missed, Finding{Verdict: LedgerOnly, Call: one.ProviderCall, Why: why})
		}
	}
	slices.SortStableFunc(missed, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Call.ClaimedAtMs, b.Call.ClaimedAtMs), strings.Compare(a.Call.Token, b.Call.Token))
	})
	return missed
}

func tokensOf(calls []*call) string {
	var tokens []string
	for _, one := range calls {
		tokens = append(tokens, one.Token)
	}
	slices.Sort(tokens)
	return strings.Join(tokens[:min(len(tokens), 5)], ", ")
}

func where[T any](list []T, wanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return !wanted(item) })
}
