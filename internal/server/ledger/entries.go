package ledger

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// Every move of money is an entry, which is stored in the moved fact that caused it, and so never changes. The commit of
// a lone booking is an entry with no bytes of its own. Facts from before level 5 have none: the last such
// fact of a claim stands for all that the claim had moved by then, so old tasks need no conversion.

// An entry is a change in what a sale has paid and holds.
type entry struct {
	saleTotals
	part    offset // The part that moved the money, if that is not the fact's claim.
	purpose v1.Purpose
	source  v1.Source
}

// An entryForm says how a moved fact holds its entry. It is stored.
type entryForm uint8

const (
	beforeEntries entryForm = iota
	noEntry
	plainEntry // The call's answer has booked the claim's amount.
	fullEntry
)

func plainEntryOf(s *status) entry {
	return entry{saleTotals: saleTotals{paid: s.amount}, purpose: purposeBook, source: v1.Source_SOURCE_ANSWER}
}

func (f *fact) entryForm() entryForm {
	switch {
	case !f.status.entered:
		return beforeEntries
	case f.entry.saleTotals == saleTotals{} && f.fee == 0:
		return noEntry
	case f.entry == plainEntryOf(&f.status) && f.fee == 0:
		return plainEntry
	}
	return fullEntry
}

func (f *fact) codeEntry(c *codec, form entryForm) {
	f.status.entered = form != beforeEntries
	switch e := &f.entry; form {
	case plainEntry:
		*e = plainEntryOf(&f.status)
	case fullEntry:
		c.Int(&e.paid)
		c.Int(&e.held)
		c.Ref(&e.part, f.at)
		codePurpose(c, &e.purpose)
		source := uint8(e.source)
		c.Byte(&source)
		e.source = v1.Source(source)
		if f.cause < causeFinding { // A finding has its fee anyway.
			c.Int(&f.fee)
		}
	}
}

// movedBy is what a claim's entries add up to in a status, without fees. A follow-up takes over from the part before it at its commit.
func (t *taskState) movedBy(c *claim, s *status) saleTotals {
	switch {
	case s.state == compensated && s.commitSeq != 0: // A cancellation takes nothing back.
		return saleTotals{paid: -s.details().overdrawn}
	case !s.state.holds() || s.state == claimed || s.state == inDoubt:
		return saleTotals{}
	case s.commitSeq != 0 || t.graph.amendedBy(c.at) == 0:
		return s.sums()
	case s.state == duplicate && c.purpose() == purposeRefund: // It turned up late, and stands beside its sale.
		return saleTotals{paid: -s.details().own}
	case s.state == duplicate && c.purpose() != purposeRelease:
		return saleTotals{paid: s.details().own}
	}
	return saleTotals{}
}

// enter gives its entry to a moved fact that is about to be written. One that carries another part's change forward has the rest already.
func (x *call) enter(c *claim, f *fact) {
	next, before := &f.status, x.movedBy(c, &c.status)
	if !c.entered && before != (saleTotals{}) {
		next.editDetails(func(d *details) { d.opened = c.last })
	}
	if next.entered = true; next.state == amended {
		return
	}
	switch at := x.graph.amendedBy(c.at); {
	case at == 0:
	case next.commitSeq != c.commitSeq && x.claimAt(at).state == amended:
		before = x.claimAt(at).sums()
	case next.commitSeq == 0 && next.state == duplicate && c.purpose() == unstated && (c.state != duplicate || next.amount != c.amount):
		next.editDetails(func(d *details) { d.own = next.amount - x.claimAt(at).amount })
	}
	after, e := x.movedBy(c, next), &f.entry
	e.saleTotals = saleTotals{after.paid - before.paid + f.fee, x.heldByMove(c, next, before, after)}
	if e.part == 0 && (e.saleTotals != saleTotals{} || f.fee != 0) {
		e.purpose, e.source = x.purposeOfMove(c, &c.status, next), sourceOf(f)
	}
}

// purposeOfMove says what a claim's own move between two statuses is to its sale.
func (t rulebook) purposeOfMove(c *claim, was, next *status) v1.Purpose {
	switch {
	case was.state == compensated || next.state == compensated || was.details().returned != next.details().returned:
		return purposeCancel
	case c.purpose() == purposeHold && next.failed():
		return purposeRelease
	case c.purpose() != unstated:
		return c.purpose()
	}
	return t.guessPurpose(c, next.amount)
}

func sourceOf(f *fact) v1.Source {
	switch {
	case f.manual:
		return v1.Source_SOURCE_PERSON
	case f.cause == causeCommit || f.cause == causeRefusedCommit:
		return v1.Source_SOURCE_ANSWER
	case f.cause == causeReport || f.cause < causeFinding && f.status.flags.has(flagConfirmed):
		return v1.Source_SOURCE_REPORT
	}
	return v1.Source_SOURCE_CHECK
}

// factsPerEntryPage bounds what one page costs in a history with few entries.
const factsPerEntryPage = 20_000

func (t presenter) listEntries(r *v1.ListEntriesRequest) *v1.Result {
	cursor := offset(r.Cursor)
	if cursor != 0 && (cursor >= t.history.End() || !slices.Contains(t.factsAround(cursor), cursor)) {
		return wire.Errorf(connect.CodeInvalidArgument, "cursor %d is not from the entries of %s", cursor, t.key.Name)
	}
	page, read, room := &v1.ListEntriesResponse{}, 0, limits.MaxPageBytes
	for at := range t.factsBeyond(cursor, false) {
		if len(page.Entries) == int(r.Limit) || room <= 0 || read == factsPerEntryPage || read > 0 && t.env.chunks.HasRead(t.env.tuning().PageReads) {
			page.NextCursor = uint64(cursor)
			break
		}
		if e := t.entryAt(at); e != nil {
			page.Entries, room = append(page.Entries, e), room-e.SizeVT()
		}
		cursor, read = at, read+1
	}
	return &v1.Result{Response: &v1.Result_ListEntries{ListEntries: page}}
}

// entryAt is nil for a fact that moved no money.
func (t presenter) entryAt(at offset) *v1.Entry {
	var f fact
	t.read(at, &f)
	e := t.entryOf(&f)
	if e.saleTotals == (saleTotals{}) {
		return nil
	}
	shown := &v1.Entry{}
	t.showEntry(shown, &f, e, t.claimAsOf(cmp.Or(e.part, f.claim)))
	return shown
}

func (t presenter) entryOf(f *fact) entry {
	if f.kind == factMoved && !f.status.entered {
		return t.openingAt(f)
	}
	return f.entry
}

func (t presenter) showEntry(shown *v1.Entry, f *fact, e entry, part *claim) {
	*shown = v1.Entry{
		Id: uint64(f.at), AtMs: t.bornMs + f.ms, Token: part.tokenText(), Sale: t.firstPart(part).tokenText(), Purpose: e.purpose, Source: e.source,
		Provider: part.provider, Kind: part.heldSlot().kind, Budget: part.budget, Currency: part.currency(), Paid: e.paid, Held: e.held,
		Accounts: part.stakes().limits(),
	}
	if madeAtMs := f.madeAtMs(e.purpose); madeAtMs < shown.AtMs {
		shown.MadeAtMs = madeAtMs
	}
	if part.stated != nil && e.purpose == part.purpose() {
		shown.Key = part.stated.key
	}
	if e.purpose == purposeRefund {
		shown.Refunded = -e.paid
	}
}

// madeAtMs is the time that an import or a person gave for the call or the cancellation which a fact records, or 0.
func (f *fact) madeAtMs(moved v1.Purpose) int64 {
	switch {
	case moved == purposeCancel:
		return f.status.details().undoneAtMs
	case f.cause == causeFinding+cause(v1.Outcome_OUTCOME_EXISTS):
		return f.status.details().madeAtMs
	}
	return 0
}

// openingAt is the entry that a fact from before entries stands for. It has no purpose, unless it is a fee.
func (t presenter) openingAt(f *fact) entry {
	e := entry{source: v1.Source_SOURCE_OPENING}
	if f.fee != 0 {
		e.paid, e.purpose = f.fee, purposeCancel
	}
	if !f.status.state.holds() || f.status.amount == 0 {
		return e
	}
	if c := t.claimAt(f.claim); c.last == f.at || c.details().opened == f.at {
		e.paid += t.movedBy(c, &f.status).paid
	}
	return e
}
