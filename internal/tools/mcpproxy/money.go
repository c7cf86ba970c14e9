package mcpproxy

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"intentledger/client"
	"intentledger/internal/tools/rules"
)

// A tool can state what its call does with money. A follow-up, such as a capture or a refund, picks its sale by its
// arguments, as an amendment does. Its key then tells a repeat from a further call.

func (c *Config) isPayment(kind string) bool {
	for _, t := range c.Tools {
		if t.Pays() && rules.SameName(t.Kind, kind) {
			return true
		}
	}
	return rules.SameName(kind, rules.PaymentKind)
}

// validateMoney comes first, since from then on a follow-up's of stands in amends.
func (t *tool) validateMoney(m *rules.Mistakes, key string) {
	m.Add(t.Purpose != "" && (t.Amends != nil || t.Adds != nil || t.Subtracts != nil), key+".purpose", "goes with of and amount, in place of amends, adds and subtracts")
	m.Add(t.IsFollowUp() && t.Of == nil && t.OutsideSale == nil, key+".of", `is needed, to name the sale by its arguments, as in {"id": "{result.id}"}`)
	m.Add(!t.IsFollowUp() && t.Of != nil, key+".purpose", "must be capture, release, add or refund, to go with of")
	m.Add(t.Accounts != nil && t.Amount == nil && t.Amends == nil && !t.IsFollowUp(), key+".amount", "is needed with accounts")
	m.Add(t.Of != nil && t.OutsideSale != nil, key+".of", "does not go with outside_sale, whose sale is named by kind and subject")
	if t.Of != nil {
		t.Amends = t.Of
	}
}

// deadline is what a task must have within some time of its first call.
type deadline struct {
	Requires  []string       `json:"requires"`
	Within    rules.Duration `json:"within"`
	Otherwise string         `json:"otherwise"`
}

func (c *Config) validateSettings(m *rules.Mistakes) {
	rules.ValidateBudgets(m, c.Budgets, c.Currencies)
	if d := c.Deadline; d != nil {
		m.Add(len(d.Requires) == 0 || slices.Contains(d.Requires, ""), "deadline.requires", `is needed, such as ["payment"]`)
		m.Add(d.Within.Duration == 0, "deadline.within", `is needed, such as "15m"`)
		m.Add(!slices.Contains([]string{"", "list", "cancel"}, d.Otherwise), "deadline.otherwise", `must be "list" or "cancel"`)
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
