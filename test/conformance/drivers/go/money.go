package main

import (
	"context"
	"fmt"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func purposeOf(word string) client.Purpose {
	return client.Purpose(v1.Purpose_value["PURPOSE_"+strings.ToUpper(word)])
}

func (c command) amount() int64 {
	if c.Amount == nil {
		return 0
	}
	return *c.Amount
}

func (c command) settings() client.TaskSettings {
	s := client.TaskSettings{Version: c.Version}
	if c.Budget != "" {
		s.Budgets = map[string]int64{c.Budget: c.Limit}
	}
	if c.Currency != "" {
		s.Currencies = map[string]string{c.Budget: c.Currency}
	}
	if c.Requires != "" {
		s.Deadline = &client.Deadline{Requires: []*client.Intent{{Kind: c.Requires}}, Within: ms(c.WithinMs), Cancel: c.Otherwise == "cancel"}
	}
	return s
}

func (d *driver) entries(ctx context.Context, task string) (object, error) {
	entries, err := d.ledger.Entries(ctx, task, 0)
	lines := []string{}
	for _, e := range entries {
		purpose := strings.ToLower(strings.TrimPrefix(e.Purpose.String(), "PURPOSE_"))
		lines = append(lines, fmt.Sprintf("%s:%d:%d", purpose, e.Paid, e.Held))
	}
	return object{"entries": lines}, err
}

func sum(byKind map[string]int64) (total int64) {
	for _, amount := range byKind {
		total += amount
	}
	return total
}
