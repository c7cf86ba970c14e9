package client

import (
	"context"
	"maps"
	"math"

	v1 "intentledger/api/intentledger/v1"
)

// Standing is what is in force in a task, at one moment.
type Standing struct {
	// Effects were committed and still hold a slot. They are in the order of their commits.
	Effects []*v1.StandingEffect
	// Totals are what is paid, by kind, and Held what is only set aside. A kind has neither if its effects are
	// of different budgets or currencies, or if an amount is unknown.
	Totals, Held map[string]int64
	// ByBudget has a total for each kind, budget and currency, and counts the amounts that it lacks.
	ByBudget []*v1.Total
	// Uncommitted counts the claims that are under way or in doubt. Their effects may exist too.
	Uncommitted uint64
	// UncommittedTotals is the money of effects that exist and were never committed, such as a late duplicate. The other totals lack it.
	UncommittedTotals []*v1.Total
}

// Standing returns a task's effects as they are now. Use it, and not Effects, to add up money. The
// read is linearizable. A task of over 500 effects is read again if it changes meanwhile.
func (c *Client) Standing(ctx context.Context, task string) (*Standing, error) {
	for tries := 0; ; tries++ {
		all, oneMoment, err := c.readStanding(ctx, task)
		if err != nil || oneMoment {
			return all, err
		}
		_ = c.sleep(ctx, backoff(tries)) // The next request reports the cause.
	}
}

// readStanding reads every page once.
func (c *Client) readStanding(ctx context.Context, task string) (all *Standing, oneMoment bool, err error) {
	all, oneMoment = &Standing{Totals: map[string]int64{}, Held: map[string]int64{}}, true
	var last *v1.GetStandingResponse
	for last == nil || last.NextSeq != 0 {
		req := &v1.GetStandingRequest{Task: task, AfterSeq: last.GetNextSeq()}
		res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_GetStanding{GetStanding: req}})
		if err != nil {
			return nil, false, err
		}
		page := res.GetGetStanding()
		oneMoment = oneMoment && (last == nil || last.Version == page.Version)
		all.Effects, all.Uncommitted = append(all.Effects, page.Effects...), page.Uncommitted
		for _, total := range page.TotalsByBudget {
			all.add(total)
		}
		last = page
	}
	all.UncommittedTotals = last.UncommittedTotals
	unclear := map[string]bool{}
	for _, total := range all.ByBudget {
		_, again := all.Totals[total.Kind]
		all.Totals[total.Kind], unclear[total.Kind] = total.Amount, again || total.Unknown > 0
		if total.Held != 0 {
			all.Held[total.Kind] = total.Held
		}
	}
	isUnclear := func(kind string, _ int64) bool { return unclear[kind] }
	maps.DeleteFunc(all.Totals, isUnclear)
	maps.DeleteFunc(all.Held, isUnclear)
	return all, oneMoment, nil
}

// add takes in the total of one page.
func (s *Standing) add(part *v1.Total) {
	for _, total := range s.ByBudget {
		if total.Kind == part.Kind && total.Budget == part.Budget && total.Currency == part.Currency {
			total.Amount += min(part.Amount, math.MaxInt64-total.Amount)
			total.Held += min(part.Held, math.MaxInt64-total.Held)
			total.Refunded += min(part.Refunded, math.MaxInt64-total.Refunded)
			total.Unknown += part.Unknown
			return
		}
	}
	s.ByBudget = append(s.ByBudget, part.CloneVT())
}
