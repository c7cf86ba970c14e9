package reconcile

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/backup"
)

// A Fix is what Apply does about a finding.
type Fix string

// The fixes, as the command prints them.
const (
	NoFix   Fix = ""
	Confirm Fix = "confirm" // The call was made, and is final.
	Keep    Fix = "keep"    // The ledger knows that, but has yet to count it.
	End     Fix = "end"     // It has failed.
	Bar     Fix = "bar"     // The call was never made.
	Import  Fix = "import"
	Record  Fix = "record" // It is a refund or the like, which was made outside.
	Cancel  Fix = "cancel" // Its sale has been cancelled.
)

// fixOrder is that within a sale. A cancellation is of the last part.
var fixOrder = []Fix{Import, Bar, Confirm, Keep, End, Record, Cancel}

// tasksAtOnce are fixed side by side.
const tasksAtOnce = 32

// A fixer makes the fixes of one task.
type fixer struct {
	*Comparison
	source string
	form   v1.ReceiptForm

	sales map[saleName]*saleNow // Those that a fix has changed, or should have.
}

// Apply makes each finding's fix, and notes the outcome in it. source names the statement in the tasks' histories. A line's id becomes a
// receipt of the given form, or of the one that all the provider's others have. Apply stops at an error that is no fault of one line.
//
// A held ledger is told of the lines that are left, and is then not released unasked. It is told first of all, in case Apply is cut short.
func (c *Comparison) Apply(ctx context.Context, source string, form v1.ReceiptForm) error {
	if err := c.noteUnplaced(ctx, source); err != nil {
		return err
	}
	if err := c.fixAll(ctx, source, form); err != nil {
		return err
	}
	return c.noteUnplaced(ctx, source)
}

func (c *Comparison) noteUnplaced(ctx context.Context, source string) error {
	if !c.holds.any() {
		return nil
	}
	if lines := c.statement.Lines; len(lines) > 0 { // Each month's statement may have the same name.
		source = fmt.Sprintf("%.100s, which begins with %.100s", source, cmp.Or(lines[0].ID, lines[0].Token))
	}
	note := &v1.NoteUnplacedRequest{Provider: c.options.Provider, Statement: strings.ToValidUTF8(source[:min(len(source), 250)], "?")}
	for _, f := range c.Findings {
		if f.Verdict != LedgerOnly && !f.Fixed && (f.Verdict == Bad || c.isHeld(f.Line)) {
			note.Lines++
		}
	}
	_, err := ask(ctx, c.options, c.options.Client.Review.NoteUnplaced, note)
	if connect.CodeOf(err) == connect.CodeUnimplemented { // The node is of 0.8.0.
		return nil
	}
	return err
}

func (c *Comparison) fixAll(ctx context.Context, source string, form v1.ReceiptForm) error {
	if forms := slices.Collect(maps.Keys(c.forms)); len(forms) == 1 {
		form = cmp.Or(form, forms[0])
	}
	byTask := map[string][]*Finding{}
	for i := range c.Findings {
		f := &c.Findings[i]
		if f.Fix == NoFix {
			continue
		}
		if form == 0 && (f.Fix == Confirm || f.Fix == Import || f.Fix == Record) && f.Line.ID != "" && c.statement.cell(f.Line, "receipt") == "" {
			return fmt.Errorf("the provider's other receipts do not show how to store the id of line %d; give --receipts, or a column \"receipt\". Nothing was changed", f.Line.Number)
		}
		byTask[c.taskOf(f)] = append(byTask[c.taskOf(f)], f)
	}
	c.noteUnrecorded()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tasksAtOnce)
	for _, findings := range byTask {
		group.Go(func() error {
			return fixer{c, source, form, map[saleName]*saleNow{}}.fixTask(ctx, findings)
		})
	}
	return group.Wait()
}

// saleLine returns the line that a follow-up gives as its sale, if the ledger lacks that too.
func (c *Comparison) saleLine(f *Finding) *Line {
	if f.Fix != Record && f.Fix != Cancel || f.Call != nil {
		return nil
	}
	if !f.Line.followsUp() {
		return f.Line
	}
	lines := c.by(c.statement.cell(f.Line, "of")).lines
	if i := slices.IndexFunc(lines, func(l *Line) bool { return l.status == cancelled && !l.followsUp() }); i >= 0 {
		return lines[i] // It speaks for the sale's earlier stages.
	}
	return cmp.Or(otherThan(f.Line, lines), lines[0])
}

func (c *Comparison) taskOf(f *Finding) string {
	if f.Fix == Import || f.Call == nil {
		return c.statement.cell(cmp.Or(c.saleLine(f), f.Line), "task")
	}
	return f.Call.Task
}

// fixTask gives a line that also cancels its sale a second fix. It is put right only if both are made.
func (x fixer) fixTask(ctx context.Context, findings []*Finding) error {
	all, second := slices.Clone(findings), map[*Finding]*Finding{}
	for _, f := range where(findings, func(f *Finding) bool { return f.thenCancel }) {
		second[f] = &Finding{Line: f.Line, Call: f.Call, Fix: Cancel}
		all = append(all, second[f])
	}
	err := x.fixInRounds(ctx, all)
	for f, cancel := range second {
		f.Fixed, f.Refusal = f.Fixed && cancel.Fixed, cmp.Or(f.Refusal, cancel.Refusal)
	}
	return err
}

// fixInRounds goes round while any fix succeeds, since a statement may list a charge before the room that it needs.
func (x fixer) fixInRounds(ctx context.Context, left []*Finding) error {
	x.sortFixes(left)
	yields := x.putRivalsLast(left)
	for _, f := range left {
		if f.changesSale() && !f.isPending() {
			x.sale(f).fixesLeft++
		}
	}
	for before := 0; len(left) != before; left = slices.DeleteFunc(left, func(f *Finding) bool { return f.Fixed }) {
		before = len(left)
		progressed := false
		for _, f := range left {
			if yields[f] && progressed {
				break
			}
			f.Refusal = x.fix(ctx, f)
			if f.Fixed = f.Refusal == nil; !f.Fixed && !errors.As(f.Refusal, new(unfit)) && !backup.IsRowsFault(f.Refusal) {
				return f.Refusal
			}
			progressed = progressed || f.Fixed
		}
	}
	return nil
}

// unfit says why a line cannot be applied, where the ledger has not refused it.
type unfit struct{ error }

func (x fixer) fix(ctx context.Context, f *Finding) (err error) {
	if f.Fix == Confirm && f.Line.ID != f.Call.Id {
		if doubt := x.checkReceipt(f.Line); doubt != nil {
			return unfit{doubt}
		}
	}
	if f.Fix == Record || f.Fix == Cancel && !f.isPending() {
		if early := x.checkOrder(f); early != nil {
			return early
		}
	}
	var part *v1.Claim
	switch f.Fix {
	case Import:
		part, err = x.importKeepingNeeds(ctx, f, x.valuesOf(f.Line))
	case Keep:
		part, err = x.keep(ctx, f, f.Call.Token)
	case Bar:
		part, err = x.bar(ctx, f)
	case Record:
		part, err = x.record(ctx, f)
	case Cancel:
		err = x.cancel(ctx, f)
	default:
		part, err = x.confirmOrEnd(ctx, f)
	}
	if err == nil && f.changesSale() {
		x.sale(f).follow(f, part)
	}
	return err
}

func (x fixer) note(l *Line) string {
	if l == nil {
		return x.source + " has no line for it"
	}
	return fmt.Sprintf("line %d of %s", l.Number, x.source)
}

func (x fixer) receipt(l *Line) []byte {
	if given := x.statement.cell(l, "receipt"); given != "" || l.ID == "" {
		return []byte(given)
	}
	var value any = l.ID
	switch x.form {
	case v1.ReceiptForm_RECEIPT_FORM_BARE:
		return []byte(l.ID)
	case v1.ReceiptForm_RECEIPT_FORM_OBJECT:
		value = map[string]string{cmp.Or(x.options.IDField, "id"): l.ID}
	}
	receipt, _ := json.Marshal(value) // Text always can be.
	return receipt
}

// settle states an outcome as an operator would. The ledger ignores one that the claim's state does not allow.
func (x fixer) settle(ctx context.Context, f *Finding, finding *v1.Finding) (*v1.Claim, error) {
	finding.Task, finding.Manual, finding.Note = x.taskOf(f), true, x.note(f.Line)
	settled, err := ask(ctx, x.options, x.options.Client.Ledger.Settle, &v1.SettleRequest{Findings: []*v1.Finding{finding}})
	if err != nil {
		return nil, err
	}
	return settled.Claims[0], nil
}

func (x fixer) confirmOrEnd(ctx context.Context, f *Finding) (*v1.Claim, error) {
	l, one := f.Line, call{ProviderCall: f.Call}
	finding := &v1.Finding{Token: one.Token, Outcome: v1.Outcome_OUTCOME_ENDED}
	if f.Fix == Confirm {
		finding.Outcome = v1.Outcome_OUTCOME_EXISTS
		finding.Receipt, finding.Pending = x.receipt(l), f.isPending() && one.Sale != ""
		if one.Pending && !one.awaitsID() {
			read, err := ask(ctx, x.options, x.options.Client.Review.FindClaim, &v1.FindClaimRequest{Token: one.Token})
			if err != nil {
				return nil, err
			}
			if len(read.GetClaim().GetReceipt()) > 0 { // The tool's own says more.
				finding.Receipt = nil
			}
		}
		if !one.hasAmount(l) {
			finding.Amount = new(max(*l.Amount, -*l.Amount))
		}
	}
	now, err := x.settle(ctx, f, finding)
	if err == nil && (f.Fix == Confirm && (now.State == claimed || now.State == inDoubt || now.State == void || now.Pending && !finding.Pending) || f.Fix == End && !now.Ended) {
		err = unfit{fmt.Errorf("the claim is still %s; its attempt may be live", stateOf(now))}
	}
	if err == nil && now.State == found && one.isStatedFollowUp() {
		return x.keep(ctx, f, one.Token)
	}
	return now, err
}

func stateOf(c *v1.Claim) string { return strings.TrimPrefix(c.State.String(), "CLAIM_STATE_") }
