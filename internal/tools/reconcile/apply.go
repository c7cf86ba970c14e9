package reconcile

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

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

// fixOrder is that within a task. A cancellation is of the last part, and frees a slot for an import.
var fixOrder = []Fix{Bar, Confirm, Keep, End, Record, Cancel, Import}

// tasksAtOnce are fixed side by side.
const tasksAtOnce = 32

// A fixer makes the fixes of one task.
type fixer struct {
	*Comparison
	source string
	form   v1.ReceiptForm

	imported map[*Line]*v1.Claim
	sales    map[string]*saleNow // By first token: those that a fix has changed, or should have.
}

// Apply makes each finding's fix, and notes the outcome in it. source names the statement in the tasks' histories. A line's id becomes a
// receipt of the given form, or of the one that all the provider's others have. Apply stops at an error that is no fault of one line.
func (c *Comparison) Apply(ctx context.Context, source string, form v1.ReceiptForm) error {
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
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tasksAtOnce)
	for _, findings := range byTask {
		group.Go(func() error {
			return fixer{c, source, form, map[*Line]*v1.Claim{}, map[string]*saleNow{}}.fixTask(ctx, findings)
		})
	}
	return group.Wait()
}

// saleLine returns the line that a follow-up gives as its sale, if the ledger lacks that too.
func (c *Comparison) saleLine(f *Finding) *Line {
	if f.Fix != Record || f.Call != nil {
		return nil
	}
	lines := c.by(c.statement.cell(f.Line, "of")).lines
	return cmp.Or(otherThan(f.Line, lines), lines[0])
}

func (c *Comparison) taskOf(f *Finding) string {
	if f.Fix == Import || f.Call == nil {
		return c.statement.cell(cmp.Or(c.saleLine(f), f.Line), "task")
	}
	return f.Call.Task
}

// fixTask goes round while any fix succeeds, since a statement may list a charge before the room that it needs.
func (x fixer) fixTask(ctx context.Context, left []*Finding) error {
	slices.SortStableFunc(left, func(a, b *Finding) int {
		if a.Fix == Record && b.Fix == Record { // A capture comes before its hold's release, and its refund.
			return cmp.Compare(a.Line.purpose, b.Line.purpose)
		}
		return slices.Index(fixOrder, a.Fix) - slices.Index(fixOrder, b.Fix)
	})
	for _, f := range left {
		if f.changesSale() {
			x.sale(f).fixesLeft++
		}
	}
	for before := 0; len(left) != before; left = slices.DeleteFunc(left, func(f *Finding) bool { return f.Fixed }) {
		before = len(left)
		for _, f := range left {
			f.Refusal = x.fix(ctx, f)
			if f.Fixed = f.Refusal == nil; !f.Fixed && !errors.As(f.Refusal, new(unfit)) && !backup.IsRowsFault(f.Refusal) {
				return f.Refusal
			}
		}
	}
	return nil
}

// unfit says why a line cannot be applied, where the ledger has not refused it.
type unfit struct{ error }

func (x fixer) fix(ctx context.Context, f *Finding) (err error) {
	if storesID := f.Fix == Import || f.Fix == Record || f.Fix == Confirm && f.Line.ID != f.Call.Id; storesID {
		if doubt := backup.CheckUnrounded("id", f.Line.ID); doubt != nil {
			return unfit{fmt.Errorf("%w to an import of this line", doubt)}
		}
	}
	var part *v1.Claim
	switch f.Fix {
	case Import:
		x.imported[f.Line], err = x.importKeepingNeeds(ctx, f)
	case Keep:
		part, err = x.keep(ctx, f, f.Call.Token)
	case Bar:
		part, err = x.bar(ctx, f)
	case Record:
		if err := x.adoptFound(ctx, f); err != nil {
			return err
		}
		sale := x.imported[x.saleLine(f)]
		part, err = x.record(ctx, f.Line, cmp.Or(f.Call.GetTask(), sale.GetTask()), cmp.Or(f.Call.GetToken(), sale.GetToken()))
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
		if !one.Pending { // Or it has the tool's own, which says more.
			finding.Receipt = x.receipt(l)
		}
		if !one.hasAmount(l) {
			finding.Amount = new(max(*l.Amount, -*l.Amount))
		}
	}
	now, err := x.settle(ctx, f, finding)
	if err == nil && (f.Fix == Confirm && (now.State == claimed || now.State == inDoubt || now.State == void || now.Pending) || f.Fix == End && !now.Ended) {
		err = unfit{fmt.Errorf("the claim is still %s; its attempt may be live", stateOf(now))}
	}
	if err == nil && now.State == found && one.isStatedFollowUp() {
		return x.keep(ctx, f, one.Token)
	}
	return now, err
}

func stateOf(c *v1.Claim) string { return strings.TrimPrefix(c.State.String(), "CLAIM_STATE_") }

// record reports a follow-up as its webhook would, so that the two count once.
func (x fixer) record(ctx context.Context, l *Line, task, sale string) (*v1.Claim, error) {
	if sale == "" {
		return nil, unfit{errors.New("the ledger does not have its sale")}
	}
	key := x.statement.cell(l, "key")
	terms := &v1.Terms{Purpose: l.purpose, Key: cmp.Or(l.ID, l.Token), StepKey: backup.ParseKey(key, l.purpose), Currency: l.currency}
	reported, err := ask(ctx, x.options, x.options.Client.Ledger.Report, &v1.ReportRequest{
		Task: task, Token: sale, Outcome: v1.Report_REPORT_CONFIRMED, Receipt: x.receipt(l), Amount: ownAmount(l), Terms: terms,
	})
	if err == nil && (reported.Claim.Part.GetKey() != *cmp.Or(terms.StepKey, &terms.Key) || reported.Claim.Part.GetPurpose() != l.purpose) {
		err = unfit{fmt.Errorf("the ledger has taken it for the claim %s, which is %s", reported.Claim.Token, stateOf(reported.Claim))}
	}
	return reported.GetClaim(), err
}

// ownAmount is a line's as the API takes it. Only an addition has a sign.
func ownAmount(l *Line) *int64 {
	if l.purpose == purposeRefund {
		return new(-*l.Amount)
	}
	return l.Amount
}

func (x fixer) importLine(ctx context.Context, l *Line) (*v1.Claim, error) {
	values := map[string]string{}
	for _, field := range Fields {
		values[field] = x.statement.cell(l, field)
	}
	values["provider"], values["token"], values["amount"] = x.options.Provider, l.Token, strconv.FormatInt(*l.Amount, 10)
	values["receipt"], values["note"], values["id"], values["of"] = string(x.receipt(l)), x.note(l), "", ""
	effect, err := backup.ParseEffect(values)
	if err != nil {
		return nil, unfit{err}
	}
	answer, err := ask(ctx, x.options, x.options.Client.Review.Import, effect)
	return answer.GetClaim(), err
}
