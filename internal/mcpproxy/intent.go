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

// request is what a claim journals: the call, without its token.
type request struct {
	Tool      string `json:"tool"`
	Arguments object `json:"arguments"`
}

// effect maps a call's arguments to its step and its effect, less the request and the call.
// Its errors are for the model.
func (t *tool) effect(args object) (step client.Step, e client.Effect, err error) {
	fill := func(t template) string {
		text, bad := t.fill(scope{fromArgs: args})
		err = cmp.Or(err, bad)
		return text
	}
	day := func(t template) int64 {
		n, bad := parseDay(fill(t))
		err = cmp.Or(err, bad)
		return n
	}
	step = client.Step{Task: fill(t.Task), Name: fill(t.Step)}
	e = client.Effect{Provider: t.Provider, Budget: t.Budget, Intent: &client.Intent{Kind: t.Kind, Subject: fill(t.Subject)}}
	if t.From != nil {
		span := &client.Span{From: day(t.From)}
		switch span.To = span.From + 1; {
		case t.Until != nil:
			span.To = day(t.Until)
		case t.Through != nil:
			span.To = day(t.Through) + 1
		}
		if e.Intent.Span = span; err == nil && span.To <= span.From {
			err = fmt.Errorf("the dates from %s to %s%s hold no day", fill(t.From), fill(t.Until), fill(t.Through))
		}
	}
	if t.Amount != nil {
		if text := fill(t.Amount); err == nil {
			e.Amount, err = parseAmount(text, *t.Decimals)
		}
	}
	return step, e, err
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
