package ledger_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// The scenarios' words for money:
//
//	claim, import, report ... [for=PURPOSE cur=CURRENCY key= of=ID rest net]
//	claim ... [priced]     is priced on the effects that its needs name now
//	claim ... [bare]       states only what its line does; see stateMoney
//	begin ... + ID KIND [as claim] [compare]
//	report ... [as=ID]     names the part that a report with terms records
//	finding ... [mark=]    the mark in the id of its chore
//	set ... [cur=CURRENCY]  of every budget
//	part ID                its own amount, and its sale's totals after it
//	entries                all of them, read two at a time
//	money                  what stands, by kind and currency
//	raise-level            from 6 to 7
func (s *script) addMoneyFields(w words, request any) any {
	switch r := request.(type) {
	case *v1.BeginRequest:
		if i := slices.Index(w, "+"); i >= 0 {
			if r.Claim = s.claimRequest(append(words{"claim", "none/0"}, w[i+1:]...)); w.has("compare") {
				r.Claim, r.Compare = nil, r.Claim
			}
		}
	case *v1.ImportRequest:
		r.Terms = s.terms(w)
	case *v1.ReportRequest:
		r.Terms = s.terms(w)
	case *wire.Settlement:
		r.Finding.ChoreId = when(w.text("mark") != "", "%s.%s.1.1.1.1", r.Finding.Token, w.text("mark"))
	case *v1.SetTaskRequest:
		for name := range r.Budgets {
			if currency := w.text("cur"); currency != "" {
				r.Currencies, s.currency = map[string]string{name: currency}, currency
			}
		}
	}
	return request
}

func (s *script) terms(w words) *v1.Terms {
	if w.text("for")+w.text("cur") == "" {
		return nil
	}
	s.currency = cmp.Or(s.currency, w.text("cur"))
	var stepKey *string
	if w.text("step-key") != "" {
		stepKey = new(w.text("step-key"))
	}
	return &v1.Terms{
		StepKey: stepKey,
		Purpose: v1.Purpose(v1.Purpose_value["PURPOSE_"+strings.ToUpper(w.text("for"))]), Currency: w.text("cur"),
		Key: w.text("key"), Of: s.token(w.text("of")), ReleasesRest: w.has("rest"), Net: w.has("net"),
	}
}

// noCurrency is ISO's code for tests. The scenarios' output leaves it out.
const noCurrency = "xts"

var withoutNoCurrency = strings.NewReplacer(" in <data>"+noCurrency+"</data>", "", " "+noCurrency, "")

// stateMoney completes a claim as level 7 asks, so that a scenario about something else can stay short.
func (s *script) stateMoney(w words, r *v1.ClaimRequest) {
	if s.env.Level < wire.StatedLevel || w.has("bare") {
		return
	}
	if w.has("priced") {
		look := r.CloneVT()
		look.Dry = &v1.DryRun{NeedsOnly: true}
		for _, need := range s.run(look).GetClaim().GetNeeds() {
			r.PricedOn = append(r.PricedOn, &v1.Priced{Token: need.Token, Amount: need.Amount})
		}
	}
	terms, hasAmount := cmp.Or(r.Terms, &v1.Terms{}), r.Amount != 0 || w.has("unpriced")
	switch {
	case terms.Purpose != v1.Purpose_PURPOSE_UNSPECIFIED, w.text("amends") != "":
	case w[3] == "payment", hasAmount && len(r.Needs) > 0:
		terms.Purpose = v1.Purpose_PURPOSE_CHARGE
	case hasAmount:
		terms.Purpose = v1.Purpose_PURPOSE_BOOK
	}
	if terms.Purpose == v1.Purpose_PURPOSE_UNSPECIFIED || terms.Purpose >= v1.Purpose_PURPOSE_CAPTURE {
		return
	}
	if r.Terms = terms; terms.Currency == "" {
		terms.Currency = cmp.Or(s.currency, noCurrency)
	}
}

func (s *script) nameReported(w words, c *v1.Claim) {
	if id := w.text("as"); id != "" && c != nil {
		s.tokens[id], s.ids[c.Token] = c.Token, id
	}
}

func shortName(value fmt.Stringer) string {
	_, name, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(name)
}

func (s *script) entries() (all []*v1.Entry) {
	for r := (&v1.ListEntriesRequest{Task: key.Name, Limit: 2}); ; {
		page := s.must(r).GetListEntries()
		if all, r.Cursor = append(all, page.Entries...), page.NextCursor; r.Cursor == 0 {
			return all
		}
	}
}

// moneyLine is empty for any other command.
func (s *script) moneyLine(w words) (text string) {
	switch w[0] {
	case "raise-level":
		s.env.Level = wire.StatedLevel
		return "level 7"
	case "part":
		c := s.Claim(s.token(w[1]))
		p := c.GetPart()
		if p == nil {
			return w[1] + " states nothing"
		}
		return fmt.Sprintf("%s is %s %d%s of %s: paid %d", w[1], shortName(p.Purpose), p.Amount, when(p.Currency != "", " %s", p.Currency), s.ids[p.Sale], p.Paid) +
			when(p.Held != 0, ", held %d", p.Held) + when(c.Refunded != 0, ", refunded %d", c.Refunded) + when(p.Failed, ", failed") +
			when(p.FailedCancels != 0, ", failed cancels %d", p.FailedCancels)
	case "prevented":
		text = "prevented:"
		batch, _ := s.ReplayFeed(nil, 0, 1<<30)
		for e := range wire.FeedEvents(batch) {
			text += when(e.Prevention != 0, " %s by %s;", strings.TrimPrefix(e.Prevention.String(), "PREVENTION_"), s.ids[e.Token])
		}
		return text
	case "entries":
		for _, e := range s.entries() {
			text += fmt.Sprintf(" [%s %s%s%s%s by %s]", s.ids[e.Token], shortName(e.Purpose), when(e.Paid != 0, " %+d", e.Paid), when(e.Held != 0, " held%+d", e.Held),
				when(e.Currency != "", " %s", e.Currency), shortName(e.Source))
		}
		return "entries" + text
	case "money":
		for _, t := range s.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding().TotalsByBudget {
			text += fmt.Sprintf(" [%s %d%s%s%s]", t.Kind, t.Amount, when(t.Currency != "", " %s", t.Currency), when(t.Held != 0, " held=%d", t.Held), when(t.Refunded != 0, " refunded=%d", t.Refunded))
		}
		return "money" + text
	}
	return ""
}
