package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/backup"
)

// Every call that the ledger lacks is recorded as a row of an import is: by the same parser, with the same checks and all its terms.

// valuesOf gives a line as the fields of an import, but for its receipt and what only a follow-up has.
func (c *Comparison) valuesOf(l *Line) map[string]string {
	values := map[string]string{}
	for _, field := range Fields {
		values[field] = c.statement.cell(l, field)
	}
	values["provider"], values["token"], values["currency"], values["id"], values["of"] = c.options.Provider, l.Token, l.currency, "", ""
	values["amount"] = strconv.FormatInt(l.ownAmount(), 10)
	if end := c.pastEnd(); values["made-at"] == "" && !end.IsZero() {
		values["made-at"] = end.Format(time.RFC3339Nano)
	}
	return values
}

// pastEnd dates a line that has no time, since the next statement will not have it. It is zero unless the period is over.
func (c *Comparison) pastEnd() time.Time {
	if until := c.options.Until; !until.IsZero() && until.Before(time.Now()) {
		return until.Add(-time.Millisecond)
	}
	return time.Time{}
}

// ownAmount is a line's as the API takes it. Only an addition has a sign.
func (l *Line) ownAmount() int64 {
	switch {
	case l.Amount == nil:
		return l.released
	case l.purpose == purposeRefund:
		return -*l.Amount
	}
	return *l.Amount
}

func (c *Comparison) effectOf(l *Line, values map[string]string) (*v1.ImportRequest, error) {
	effect, err := backup.ParseEffect(values)
	if err != nil {
		return nil, err
	}
	return effect, cmp.Or(c.checkReceipt(l), backup.CheckDoubts(effect, c.options.AsTyped))
}

// unreadable returns what Apply would say of a line's own cells, or nil.
func (c *Comparison) unreadable(f Finding) (err error) {
	switch f.Fix {
	case Import:
		_, err = c.effectOf(f.Line, c.valuesOf(f.Line))
	case Record, Cancel:
		if text := c.statement.cell(f.Line, "made-at"); text != "" {
			_, err = backup.ParseMadeAt(text)
		}
	}
	if err != nil {
		return unfit{err}
	}
	return nil
}

// checkReceipt refuses an id or a receipt that a spreadsheet may have spoilt.
func (c *Comparison) checkReceipt(l *Line) error {
	receipt := strings.Trim(c.statement.cell(l, "receipt"), `"`)
	if err := backup.CheckID("receipt", receipt); err != nil || c.options.AsTyped {
		return err
	}
	return cmp.Or(backup.CheckUnrounded("id", l.ID), backup.CheckUnrounded("receipt", receipt))
}

func (x fixer) importLine(ctx context.Context, l *Line, values map[string]string) (*v1.Claim, error) {
	effect, err := x.effectOf(l, values)
	if err != nil {
		return nil, unfit{err}
	}
	effect.Receipt, effect.Note, effect.Pending = x.receipt(l), x.note(l), l.status == pending
	if !l.followsUp() && x.endedAfterUse(l) { // It has no result to wait for, and a pending sale would take no refund.
		effect.Pending = false
	}
	answer, err := ask(ctx, x.options, x.options.Client.Review.Import, effect)
	return answer.GetClaim(), err
}

// record imports a follow-up.
func (x fixer) record(ctx context.Context, f *Finding) (*v1.Claim, error) {
	if err := x.adoptFound(ctx, f); err != nil {
		return nil, err
	}
	l, sale, values := f.Line, x.sale(f), x.valuesOf(f.Line)
	values["task"], values["kind"], values["of"] = x.taskOf(f), cmp.Or(values["kind"], sale.kind), sale.lastPart
	values["id"], values["step-key"], values["amends"] = cmp.Or(l.ID, l.Token), values["key"], ""
	if !isToken(l.Token) || len(x.by(l.Token).calls) > 0 { // It is the provider's own, or the sale's.
		values["token"] = ""
	}
	part, err := x.importKeepingNeeds(ctx, f, values)
	if err != nil {
		return nil, err
	}
	isThePart := part.Part.GetPurpose() == l.purpose && part.Part.GetKey() == *cmp.Or(backup.ParseKey(values["key"], l.purpose), new(values["id"]))
	if endedHold := l.purpose == purposeRelease && part.State == v1.ClaimState_CLAIM_STATE_COMPENSATED; !isThePart && !endedHold {
		return nil, unfit{fmt.Errorf("the ledger has taken it for the claim %s, which is %s", part.Token, stateOf(part))}
	}
	return part, nil
}
