package rules

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"intentledger/client"
	"intentledger/internal/server/ledger/naming"
)

// Rule maps the calls of one tool or route to effects, and says what their answers mean.
type Rule struct {
	Provider string   `json:"provider"`
	Task     Template `json:"task"`
	Step     Template `json:"step"`
	Slot
	Done     Matchers `json:"done"`
	Declined Matchers `json:"declined"`
	Pending  Matchers `json:"pending"`

	Exclusive bool      `json:"exclusive"`
	Needs     []Slot    `json:"needs"`
	OnLoss    string    `json:"on_loss"`
	After     []Earlier `json:"after"`

	Purpose      string       `json:"purpose"`
	Amount       Template     `json:"amount"`
	Charged      Template     `json:"charged"`
	Decimals     *uint8       `json:"decimals"`
	Currency     Template     `json:"currency"`
	Budget       string       `json:"budget"`
	Accounts     []Template   `json:"accounts"`
	Key          Template     `json:"key"`
	ReleasesRest bool         `json:"releases_rest"`
	OutsideSale  *OutsideSale `json:"outside_sale"`
}

// Earlier names an effect that must come first: that in a slot, or with a key that follow-up of the slot's sale.
type Earlier struct {
	Slot
	Key Template `json:"key"`
}

// OutsideSale is the charge that a refund is of, if that was made without the ledger.
type OutsideSale struct {
	Amount Template `json:"amount"`
	ID     Template `json:"id"`
}

// ParseIfUnknown reads a standing order for calls in doubt. key is that of its route or provider.
func ParseIfUnknown(m *Mistakes, key, text string, hasCheck bool) client.IfUnknown {
	m.Add(text != "" && text != "ask" && text != "assume_done", key+".if_unknown", `must be "ask" or "assume_done"`)
	m.Add(text != "" && hasCheck, key+".if_unknown", "does not go with a check, which finds out")
	if text == "assume_done" {
		return client.AssumeDone
	}
	return client.AskPerson
}

// HasMoney reports whether a call states anything about money. Such a call is never assumed.
func (r *Rule) HasMoney() bool { return r.Purpose != "" || r.Amount != nil || r.Currency != nil }

// Slot maps a call to an intent.
type Slot struct {
	Kind    string   `json:"kind"`
	Subject Template `json:"subject"`
	From    Template `json:"from"`
	Until   Template `json:"until"`
	Through Template `json:"through"`
	Lasts   Template `json:"lasts"`
	// TimeOfDay makes the span one of seconds, and not of days.
	TimeOfDay bool `json:"time_of_day"`
}

// PaymentKind is taken for that of a charge, here and in the ledger.
const PaymentKind = "payment"

var purposes = map[string]client.Purpose{
	"book": client.Book, "charge": client.Charge, "hold": client.Hold,
	"capture": client.Capture, "release": client.Release, "add": client.Add, "refund": client.Refund,
}

// SameName compares kinds or subjects as the ledger does.
func SameName(a, b string) bool { return naming.Normalize(a) == naming.Normalize(b) }

// IsFollowUp reports whether a call acts on an earlier sale.
func (r *Rule) IsFollowUp() bool {
	return slices.Contains([]string{"capture", "release", "add", "refund"}, r.Purpose)
}

// Pays reports whether a call takes the customer's money, or sets it aside.
func (r *Rule) Pays() bool {
	return r.Purpose == "charge" || r.Purpose == "hold" || r.Purpose == "capture"
}

// Templates returns all that read the call, by their keys.
func (r *Rule) Templates() map[string]Template {
	all := map[string]Template{"task": r.Task, "step": r.Step, "amount": r.Amount, "currency": r.Currency, "key": r.Key}
	for i, account := range r.Accounts {
		all[fmt.Sprintf("accounts[%d]", i)] = account
	}
	for i, earlier := range r.After {
		all[fmt.Sprintf("after[%d].key", i)] = earlier.Key
	}
	if sale := r.OutsideSale; sale != nil {
		all["outside_sale.amount"], all["outside_sale.id"] = sale.Amount, sale.ID
	}
	for prefix, s := range r.slots() {
		all[prefix+"subject"], all[prefix+"from"], all[prefix+"until"], all[prefix+"through"], all[prefix+"lasts"] = s.Subject, s.From, s.Until, s.Through, s.Lasts
	}
	return all
}

// slots returns the rule's own and those that it refers to, by the prefix of their keys.
func (r *Rule) slots() map[string]Slot {
	all := map[string]Slot{"": r.Slot}
	for i, need := range r.Needs {
		all[fmt.Sprintf("needs[%d].", i)] = need
	}
	for i, earlier := range r.After {
		all[fmt.Sprintf("after[%d].", i)] = earlier.Slot
	}
	return all
}

func (s Slot) validate(m *Mistakes, prefix string) {
	m.Add(strings.TrimSpace(s.Kind) == "", prefix+"kind", `is needed, such as "lodging"`)
	m.Add(strings.ContainsAny(s.Kind, "{}"), prefix+"kind", "is a fixed name, not a template")
	m.Add(s.Until != nil && s.Through != nil, prefix+"through", "give until or through, not both")
	m.Add(s.From == nil && (s.Until != nil || s.Through != nil || s.TimeOfDay), prefix+"from", "is needed with until, through or time_of_day")
	m.Add(s.Lasts != nil && !s.TimeOfDay, prefix+"lasts", "needs time_of_day")
	m.Add(s.TimeOfDay && (s.Through != nil || (s.Until == nil) == (s.Lasts == nil)), prefix+"time_of_day", `needs either until, or lasts, such as "30m"`)
}

// Validate checks all that does not depend on the protocol. Templates may draw on the given sources.
func (r *Rule) Validate(m *Mistakes, key string, sources ...string) {
	slots, templates := r.slots(), r.Templates()
	for _, prefix := range Sorted(slots) {
		slots[prefix].validate(m, key+"."+prefix)
	}
	for _, name := range Sorted(templates) {
		m.Only(key+"."+name, templates[name], sources...)
	}
	m.Add(r.OnLoss != "" && r.OnLoss != "cancel", key+".on_loss", `must be "cancel", or be left out`)
	m.Add(r.OnLoss != "" && r.Needs == nil, key+".needs", "is needed with on_loss")
	m.Add(r.Exclusive && r.Subject == nil, key+".subject", "is needed with exclusive")
	r.Done.Validate(m, key+".done")
	r.Pending.Validate(m, key+".pending")
	r.Declined.ValidateNegative(m, key+".declined")
	r.validateMoney(m, key)
}

func (r *Rule) validateMoney(m *Mistakes, key string) {
	m.Add(r.Purpose != "" && purposes[r.Purpose] == 0, key+".purpose", "must be one of %s", strings.Join(Sorted(purposes), ", "))
	m.Add(!r.IsFollowUp() && r.Key != nil, key+".purpose", "must be capture, release, add or refund, to go with key")
	m.Add((r.Purpose == "refund" || r.Purpose == "add") && r.Key == nil, key+".key", `is needed, such as a return's id: calls with one key are made once`)
	m.Add(r.Purpose == "release" && r.Amount != nil, key+".amount", "a release gives up all that is held, so leave it out")
	m.Add(r.Purpose != "" && r.Purpose != "release" && r.Purpose != "book" && r.Amount == nil, key+".amount", "is needed with this purpose")
	m.Add(r.ReleasesRest && r.Purpose != "capture" && r.Purpose != "add", key+".releases_rest", "goes only with a capture or an add")
	m.Add(strings.ContainsAny(r.Budget, "{}"), key+".budget", "is a fixed name, not a template")
	m.Add(r.Budget != "" && r.Amount == nil, key+".amount", "is needed with budget")
	m.Add((r.Amount != nil || r.Charged != nil) && r.Decimals == nil, key+".decimals", "%s", AskForDecimals)
	m.Add(r.Decimals != nil && *r.Decimals > 18, key+".decimals", "must be at most 18")
	m.Only(key+".charged", r.Charged, FromResult)
	if sale := r.OutsideSale; sale != nil {
		m.Add(r.Purpose != "refund", key+".outside_sale", `goes only with the purpose "refund"`)
		m.Add(r.Currency == nil, key+".currency", "is needed with outside_sale")
		m.Add(sale.Amount == nil, key+".outside_sale.amount", "is needed: what was paid, which the refunds may not exceed")
		m.Add(sale.ID == nil, key+".outside_sale.id", "is needed: the provider's name for the sale")
	}
}

// AskForDecimals is the mistake of an amount that does not say its unit.
const AskForDecimals = "is needed with amount: 2 if 12.50 means 1250 cents, 0 if it is in cents already"

// ValidateSale refuses a call whose money the ledger would have to guess at. currencies are the budgets'.
func (r *Rule) ValidateSale(m *Mistakes, key string, currencies map[string]string) {
	if currency := currencies[r.Budget]; r.Purpose != "" && r.Currency == nil && currency != "" {
		r.Currency = Template{{Text: currency}} // The ledger does not have the budget yet at a task's first call.
	}
	looksLikeCharge := SameName(r.Kind, PaymentKind) || r.Amount != nil && r.Needs != nil
	m.Add(r.Purpose == "" && looksLikeCharge, key+".purpose",
		`is needed for a payment, or an amount with needs: "charge" takes money, "hold" sets it aside, and "book" has a price that another call pays`)
	m.Add(r.Purpose != "" && r.LacksCurrency(currencies), key+".currency", `is needed with an amount and a purpose, such as "eur", unless currencies names its budget's`)
}

// LacksCurrency reports an amount whose currency neither the rule nor its budget gives.
func (r *Rule) LacksCurrency(currencies map[string]string) bool {
	return r.Amount != nil && r.Currency == nil && currencies[r.Budget] == ""
}

// ValidateBudgets checks a file's budgets and their currencies.
func ValidateBudgets(m *Mistakes, budgets map[string]int64, currencies map[string]string) {
	for _, name := range Sorted(budgets) {
		m.Add(budgets[name] < 0, "budgets."+name, "is negative")
	}
	for _, name := range Sorted(currencies) {
		_, known := budgets[name]
		m.Add(!known, "currencies."+name, "is not under budgets")
	}
}

// ValidateUnits wants one unit for all spans of a kind, since a span of days never overlaps one of seconds. all is by key.
func ValidateUnits(m *Mistakes, all map[string]*Rule) {
	type use struct {
		key       string
		timeOfDay bool
	}
	firstOfKind := map[string]use{}
	for _, key := range Sorted(all) {
		slots := all[key].slots()
		for _, prefix := range Sorted(slots) {
			s, place := slots[prefix], key+"."+prefix+"time_of_day"
			kind := naming.Normalize(s.Kind)
			if first, seen := firstOfKind[kind]; s.From != nil && !seen {
				firstOfKind[kind] = use{place, s.TimeOfDay}
			} else if s.From != nil {
				m.Add(first.timeOfDay != s.TimeOfDay, place, "must be the same as %s, which is for the same kind", first.key)
			}
		}
	}
}

// ValidateTimes checks a file's lease, wait and timeout.
func ValidateTimes(m *Mistakes, lease, wait, timeout Duration) {
	m.Add(lease.Duration < 600*time.Millisecond || lease.Duration > time.Hour, "lease", "must be from 600ms to 1h")
	m.Add(wait.Duration > time.Hour, "wait", "must be at most 1h")
	m.Add(timeout.Duration > 24*time.Hour, "timeout", "must be at most 24h")
}
