package rules

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
)

// Effect maps a call to its step and its effect, less the request and the Call. Its errors are for the caller.
func (r *Rule) Effect(call Scope) (client.Step, client.Effect, error) {
	in := reader{call: call}
	step := client.Step{Task: in.text(r.Task), Name: in.text(r.Step)}
	e := client.Effect{Provider: r.Provider, Budget: r.Budget, Intent: in.intent(r.Slot), CancelOnLoss: r.OnLoss != "", Exclusive: r.Exclusive, SendsToken: true}
	e.AmountIsZero = true // The request is the whole call, so a check may repeat it whatever its amount.
	for _, need := range r.Needs {
		e.Needs = append(e.Needs, client.NeedIntent(in.intent(need)))
	}
	for _, earlier := range r.After {
		e.After = append(e.After, &client.Need{Intent: in.intent(earlier.Slot), Key: in.text(earlier.Key)})
	}
	r.stateMoney(&in, &e)
	return step, e, in.err
}

// stateMoney gives an effect its terms. The call goes out as it is, so the ledger must take nothing off its amount.
func (r *Rule) stateMoney(in *reader, e *client.Effect) {
	e.Purpose, e.Currency, e.Key, e.ReleasesRest = purposes[r.Purpose], in.text(r.Currency), in.text(r.Key), r.ReleasesRest
	for _, account := range r.Accounts {
		e.Accounts = append(e.Accounts, in.text(account))
	}
	e.Net = e.Purpose == client.Charge || e.Purpose == client.Capture
	text, negative := in.text(r.Amount), false
	if e.Purpose == client.Add {
		text, negative = strings.CutPrefix(text, "-")
	}
	if text != "" && in.err == nil {
		e.Amount, in.err = parseAmount(text, *r.Decimals)
	}
	if negative {
		e.Amount = -e.Amount
	}
	if sale := r.OutsideSale; sale != nil {
		paid := in.number(sale.Amount, func(text string) (int64, error) { return parseAmount(text, *r.Decimals) })
		e.OutsideSale = &client.OutsideSale{Amount: paid, Receipt: jsondoc.Encode(jsondoc.Object{"id": in.text(sale.ID)})}
	}
}

// chargedIn reads the actual amount from an answer. It is nil if the rule does not say where that is.
func (r *Rule) chargedIn(a Answer) (*int64, error) {
	if r.Charged == nil {
		return nil, nil
	}
	text, err := r.Charged.Fill(Scope{FromResult: a.Document()})
	if err != nil {
		return nil, err
	}
	amount, err := parseAmount(text, *r.Decimals)
	if err != nil {
		return nil, err
	}
	return &amount, nil
}

// PassesOldAmount reports a cancellation that would send the amount which its call asked for or was first told, although
// the ledger has heard another since. It would give back 300 of 309, and the record would say all.
func (r *Rule) PassesOldAmount(refs Template, call Scope, claim *client.Claim) bool {
	if r.Amount == nil {
		return false
	}
	var outdated []*big.Rat // In each unit that a provider may want.
	for _, t := range []Template{r.Amount, r.Charged} {
		text, _ := t.Fill(call)
		if old, err := parseAmount(text, *r.Decimals); err == nil && old != claim.Amount {
			outdated = append(outdated, asNumber(text), big.NewRat(old, 1), big.NewRat(old, 100))
		}
	}
	isOutdated := func(l leaf) bool {
		sent := asNumber(l.text)
		isID := len(l.name) > 0 && l.name[len(l.name)-1] == "id"
		return sent != nil && !isID && slices.ContainsFunc(outdated, func(old *big.Rat) bool { return old.Cmp(sent) == 0 })
	}
	return slices.ContainsFunc(refs, func(ref Part) bool {
		return slices.ContainsFunc(leavesOf(call.Value(ref), wordsOf(ref.Path)), isOutdated)
	})
}

// Intent is as much of a call's intent as can be read, even with an error.
func (s Slot) Intent(call Scope) (*client.Intent, error) {
	in := reader{call: call}
	intent := in.intent(s)
	return intent, in.err
}

// reader fills templates from a call, and keeps the first error.
type reader struct {
	call Scope
	err  error
}

func (r *reader) text(t Template) string {
	text, err := t.Fill(r.call)
	r.err = cmp.Or(r.err, err)
	return text
}

func (r *reader) number(t Template, parse func(string) (int64, error)) int64 {
	n, err := parse(r.text(t))
	r.err = cmp.Or(r.err, err)
	return n
}

func (r *reader) intent(s Slot) *client.Intent {
	intent := &client.Intent{Kind: s.Kind, Subject: r.text(s.Subject)}
	if r.err == nil && s.Subject != nil && SameName(intent.Subject, "") { // The ledger would take it for every subject.
		r.err = fmt.Errorf("the subject %+q has nothing that can be seen", jsondoc.Clip(intent.Subject))
	}
	if s.From == nil {
		return intent
	}
	parse, unit := parseDay, "day"
	if s.TimeOfDay {
		parse, unit = parseTime, "time"
	}
	span := &client.Span{From: r.number(s.From, parse)}
	switch {
	case s.Until != nil:
		span.To = r.number(s.Until, parse)
	case s.Through != nil:
		span.To = r.number(s.Through, parse) + 1
	case s.Lasts != nil:
		span.To = span.From + r.number(s.Lasts, parseLength)
	default:
		span.To = span.From + 1
	}
	if r.err == nil && span.To <= span.From {
		r.err = fmt.Errorf("the dates from %s to %s%s hold no %s", r.text(s.From), r.text(s.Until), r.text(s.Through), unit)
	}
	intent.Span = span
	return intent
}

// parseDay takes the date as written, whatever time and zone follow it.
func parseDay(text string) (int64, error) {
	date, _, _ := strings.Cut(strings.Replace(text, " ", "T", 1), "T")
	t, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return 0, fmt.Errorf("%q is not a date in the form YYYY-MM-DD", jsondoc.Clip(text))
	}
	return client.Day(t), nil
}

// parseTime returns seconds since 1970. A time with no zone could be any of many, so it is refused.
func parseTime(text string) (int64, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if t, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return t.Unix(), nil
		}
	}
	return 0, fmt.Errorf("%q is not a time with a zone, such as 2027-03-01T09:30:00+01:00", jsondoc.Clip(text))
}

func parseLength(text string) (int64, error) {
	length, err := time.ParseDuration(text)
	if err != nil || length < time.Second {
		return 0, fmt.Errorf("%q is not a length of a second or more, such as 30m", jsondoc.Clip(text))
	}
	return int64(length / time.Second), nil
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
	return 0, fmt.Errorf("the amount %q is not a plain number, from 0 up, with at most %d decimals", jsondoc.Clip(text), decimals)
}
