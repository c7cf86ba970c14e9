package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// A shop is a provider that keeps books of its own, and never reads the ledger's totals.
type shop struct {
	name  string
	mu    sync.Mutex
	lines []*shopLine
}

type shopLine struct {
	client.Effect
	task, step, token, id string
	sale                  *shopLine
}

func (l *shopLine) purpose() string {
	return strings.ToLower(strings.TrimPrefix(l.Purpose.String(), "PURPOSE_"))
}

func (l *shopLine) moved() int64 {
	return map[string]int64{"book": 1, "charge": 1, "capture": 1, "add": 1, "refund": -1, "cancel": -1}[l.purpose()] * l.Amount
}

func (s *shop) add(l *shopLine, saleToken string) {
	l.id, l.sale = fmt.Sprint(s.name, "_", len(s.lines)), l
	if i := slices.IndexFunc(s.lines, func(sale *shopLine) bool { return saleToken != "" && sale.token == saleToken }); i >= 0 {
		l.sale, l.task = s.lines[i], s.lines[i].task
	}
	s.lines = append(s.lines, l)
}

func (s *shop) perform(ctx context.Context, a *client.Attempt, task, step string, e client.Effect) error {
	e.Provider, e.Currency = s.name, "usd"
	e.Call = func(_ context.Context, g *client.Grant) (_ []byte, err error) {
		l, sale := &shopLine{Effect: e, task: task, step: step}, ""
		if l.token, err = g.ReadToken(); err != nil {
			return nil, err
		}
		if l.Amount, l.Request = g.Amount, g.Request; len(g.Amended) > 0 {
			sale = g.Amended[0].Token
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.add(l, sale)
		return []byte(l.id), nil
	}
	_, err := a.Perform(ctx, e)
	return err
}

func (s *shop) provider() client.Provider {
	return client.Provider{Name: s.name, CancelsAmendments: true, Cancel: func(_ context.Context, c *client.Claim) (client.Finding, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		cancellation, done := &shopLine{Effect: client.Effect{Purpose: v1.Purpose_PURPOSE_CANCEL}}, false
		for _, l := range s.lines {
			if l.sale.token == c.Part.Sale {
				cancellation.Amount, done = cancellation.Amount+l.moved(), done || l.Purpose == cancellation.Purpose
			}
		}
		if !done {
			s.add(cancellation, c.Part.Sale)
		}
		return client.Finding{Outcome: v1.Outcome_OUTCOME_CANCELLED}, nil
	}}
}

func (s *shop) linesOf(task string) []*shopLine {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.lines), func(l *shopLine) bool { return task != "" && l.task != task })
}

// statement has every column that docs/reconcile.md asks for.
func (s *shop) statement() string {
	var text strings.Builder
	text.WriteString("token,id,purpose,amount,currency,task,step,kind,request,of,key,from,to,needs,on-loss\n")
	for _, l := range s.linesOf("") {
		followUp, span, needs := ",", ",", ","
		if l.sale != l {
			followUp = l.sale.id + "," + cmp.Or(l.Key, "none")
		}
		if nights := l.Intent.GetSpan(); nights != nil {
			span = fmt.Sprint(nights.From, ",", nights.To)
		}
		if l.CancelOnLoss {
			needs = "lodging,cancel"
		} else if l.Needs != nil {
			needs = "lodging,"
		}
		fmt.Fprintf(&text, "%s,%s,%s,%d,usd,%s,%s,%s,%s,%s,%s,%s\n", l.token, l.id, l.purpose(), l.Amount, l.task, l.step, l.Intent.GetKind(), l.Request, followUp, span, needs)
	}
	return text.String()
}
