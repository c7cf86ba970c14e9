package mcpproxy

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"strings"
	"time"

	"intentledger/client"
)

// effect maps a call's arguments to its step and its effect, less the request and the call.
// Its errors are for the model.
func (t *tool) effect(args object) (client.Step, client.Effect, error) {
	if err := t.refuseLookalikes(args); err != nil {
		return client.Step{}, client.Effect{}, err
	}
	r := reader{args: args}
	step := client.Step{Task: r.text(t.Task), Name: r.text(t.Step)}
	e := client.Effect{Provider: t.Provider, Budget: t.Budget, Intent: r.intent(t.slot()), CancelOnLoss: t.OnLoss != "", Exclusive: t.Exclusive, InLoop: t.InLoop, SendsToken: true}
	e.AmountIsZero = true // The arguments are the whole call, so a check may repeat it whatever its amount.
	for _, need := range t.Needs {
		e.Needs = append(e.Needs, client.NeedIntent(r.intent(need)))
	}
	t.stateMoney(&r, &e)
	return step, e, r.err
}

// refuseLookalikes guards the arguments that the proxy reads or sets. Some servers ignore the case
// of a name, and would act on another value than the ledger has.
func (t *tool) refuseLookalikes(args object) error {
	paths := append(sorted(t.Amends), t.Token)
	for _, field := range t.templates() {
		for _, ref := range field.refs() {
			paths = append(paths, ref.path)
		}
	}
	for _, path := range paths {
		if other := lookalike(args, path); other != "" {
			return fmt.Errorf("the argument %q could be taken for %q", other, path)
		}
	}
	return nil
}

// reader fills templates from a call's arguments, and keeps the first error.
type reader struct {
	args object
	err  error
}

func (r *reader) text(t template) string {
	text, err := t.fill(scope{fromArgs: r.args})
	r.err = cmp.Or(r.err, err)
	return text
}

func (r *reader) day(t template) int64 {
	n, err := parseDay(r.text(t))
	r.err = cmp.Or(r.err, err)
	return n
}

func (r *reader) intent(s slot) *client.Intent {
	intent := &client.Intent{Kind: s.Kind, Subject: r.text(s.Subject)}
	if s.From == nil {
		return intent
	}
	span := &client.Span{From: r.day(s.From)}
	switch {
	case s.Until != nil:
		span.To = r.day(s.Until)
	case s.Through != nil:
		span.To = r.day(s.Through) + 1
	default:
		span.To = span.From + 1
	}
	if r.err == nil && span.To <= span.From {
		r.err = fmt.Errorf("the dates from %s to %s%s hold no day", r.text(s.From), r.text(s.Until), r.text(s.Through))
	}
	intent.Span = span
	return intent
}

// parseDay takes the date as written, whatever time and zone follow it.
func parseDay(text string) (int64, error) {
	date, _, _ := strings.Cut(strings.Replace(text, " ", "T", 1), "T")
	t, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return 0, fmt.Errorf("%q is not a date in the form YYYY-MM-DD", clip(text))
	}
	return client.Day(t), nil
}

var plainNumber = regexp.MustCompile(`^\d{1,30}(\.\d{1,30})?([eE][+-]?\d{1,2})?$`)

// parseAmount returns minor units, exactly or not at all.
func parseAmount(text string, decimals uint8) (int64, error) {
	if plainNumber.MatchString(text) {
		n, _ := new(big.Rat).SetString(text)
		scale, _ := new(big.Rat).SetString(fmt.Sprint("1e", decimals))
		if n.Mul(n, scale); n.IsInt() && n.Num().IsInt64() {
			return n.Num().Int64(), nil
		}
	}
	return 0, fmt.Errorf("the amount %q is not a plain number, from 0 up, with at most %d decimals", clip(text), decimals)
}
