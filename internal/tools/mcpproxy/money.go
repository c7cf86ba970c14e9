package mcpproxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"intentledger/client"
)

// A tool can state what its call does with money. A follow-up, such as a capture or a refund, picks its sale by its
// arguments, as an amendment does. Its key then tells a repeat from a further call.

var purposes = map[string]client.Purpose{
	"book": client.Book, "charge": client.Charge, "hold": client.Hold,
	"capture": client.Capture, "release": client.Release, "add": client.Add, "refund": client.Refund,
}

func (t *tool) isFollowUp() bool {
	return slices.Contains([]string{"capture", "release", "add", "refund"}, t.Purpose)
}

// paymentKind is taken for that of a charge, here and in the ledger.
const paymentKind = "payment"

// pays reports whether a call of the tool takes the customer's money, or sets it aside.
func (t *tool) pays() bool {
	return t.Purpose == "charge" || t.Purpose == "hold" || t.Purpose == "capture"
}

func (c *Config) isPayment(kind string) bool {
	for _, t := range c.Tools {
		if t.pays() && sameName(t.Kind, kind) {
			return true
		}
	}
	return sameName(kind, paymentKind)
}

// validateMoney comes first, since from then on a follow-up's of stands in amends.
func (t *tool) validateMoney(m *mistakes, key string) {
	m.add(t.Purpose != "" && purposes[t.Purpose] == 0, key+".purpose", "must be one of %s", strings.Join(sorted(purposes), ", "))
	m.add(t.Purpose != "" && (t.Amends != nil || t.Adds != nil || t.Subtracts != nil), key+".purpose", "goes with of and amount, in place of amends, adds and subtracts")
	m.add(t.isFollowUp() && t.Of == nil, key+".of", `is needed, to name the sale by its arguments, as in {"id": "{result.id}"}`)
	m.add(!t.isFollowUp() && (t.Of != nil || t.Key != nil), key+".purpose", "must be capture, release, add or refund, to go with of or key")
	m.add((t.Purpose == "refund" || t.Purpose == "add") && t.Key == nil, key+".key", `is needed, such as "{args.return_id}": calls with one key are made once`)
	m.add(t.Purpose == "release" && t.Amount != nil, key+".amount", "a release gives up all that is held, so leave it out")
	m.add(t.Purpose != "" && t.Purpose != "release" && t.Purpose != "book" && t.Amount == nil, key+".amount", "is needed with this purpose")
	m.add(t.ReleasesRest && t.Purpose != "capture" && t.Purpose != "add", key+".releases_rest", "goes only with a capture or an add")
	m.add(t.Accounts != nil && t.Amount == nil && t.Amends == nil && !t.isFollowUp(), key+".amount", "is needed with accounts")
	m.add(t.Exclusive && t.Subject == nil, key+".subject", "is needed with exclusive")
	if t.Of != nil {
		t.Amends = t.Of
	}
}

// stateMoney gives an effect its terms. The model's arguments go out as they are, so the ledger must take nothing off them.
func (t *tool) stateMoney(r *reader, e *client.Effect) {
	e.Purpose, e.Currency, e.Key, e.ReleasesRest = purposes[t.Purpose], r.text(t.Currency), r.text(t.Key), t.ReleasesRest
	for _, account := range t.Accounts {
		e.Accounts = append(e.Accounts, r.text(account))
	}
	e.Net = e.Purpose == client.Charge || e.Purpose == client.Capture
	text, negative := r.text(t.statedAmount()), false
	if e.Purpose == client.Add {
		text, negative = strings.CutPrefix(text, "-")
	}
	if text != "" && r.err == nil {
		e.Amount, r.err = parseAmount(text, *t.Decimals)
	}
	if negative {
		e.Amount = -e.Amount
	}
}

// deadline is what a task must have within some time of its first call.
type deadline struct {
	Requires  []string `json:"requires"`
	Within    duration `json:"within"`
	Otherwise string   `json:"otherwise"`
}

func (c *Config) validateSettings(m *mistakes) {
	for _, name := range sorted(c.Budgets) {
		m.add(c.Budgets[name] < 0, "budgets."+name, "is negative")
	}
	for _, name := range sorted(c.Currencies) {
		_, known := c.Budgets[name]
		m.add(!known, "currencies."+name, "is not under budgets")
	}
	if d := c.Deadline; d != nil {
		m.add(len(d.Requires) == 0 || slices.Contains(d.Requires, ""), "deadline.requires", `is needed, such as ["payment"]`)
		m.add(d.Within.Duration == 0, "deadline.within", `is needed, such as "15m"`)
		m.add(!slices.Contains([]string{"", "list", "cancel"}, d.Otherwise), "deadline.otherwise", `must be "list" or "cancel"`)
	}
}

func (c *Config) taskSettings() client.TaskSettings {
	s := client.TaskSettings{Budgets: c.Budgets, Currencies: c.Currencies}
	if d := c.Deadline; d != nil {
		s.Deadline = &client.Deadline{Within: d.Within.Duration, Cancel: d.Otherwise == "cancel"}
		for _, kind := range d.Requires {
			s.Deadline.Requires = append(s.Deadline.Requires, &client.Intent{Kind: kind})
		}
	}
	return s
}

// setDeadline comes before a session's first call for a task. Budgets alone are set only once the ledger misses them.
func (c *call) setDeadline(ctx context.Context) error {
	if c.config.Deadline == nil || c.session.hasSettings(c.step.Task) {
		return nil
	}
	_, err := c.ledger.SetTask(ctx, c.step.Task, c.config.taskSettings())
	if errors.Is(err, client.ErrConflict) {
		c.log.Warn("the task has other settings, so the file's deadline does not apply to it", "task", c.step.Task)
	} else if err != nil {
		return fmt.Errorf("set the task's deadline: %w", err)
	}
	c.session.noteSettings(c.step.Task)
	return nil
}
