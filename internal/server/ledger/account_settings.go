package ledger

import (
	"cmp"
	"math"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/accounts/calendar"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/wire"
)

// An account's settings are the history of a task, in a namespace that no key can have. So backups, restores and mending
// carry them like any other, and each change keeps its time and its author. The account's counts are not in it.
const accountsNamespace = "accounts:"

const (
	MaxAccounts     = 8 // That one claim may name.
	MaxAccountRules = 64
	changesShown    = 20
)

// SettingsTask names the task that has an account's settings. It is in the account's partition.
func SettingsTask(namespace, account string) Key {
	return Key{Namespace: accountsNamespace + namespace, Name: account}
}

func namespaceOfAccount(task Key) (namespace string, isAccount bool) {
	return strings.CutPrefix(task.Namespace, accountsNamespace)
}

// IsAccount reports whether a key is that of a SettingsTask.
func IsAccount(task Key) bool { return strings.HasPrefix(task.Namespace, accountsNamespace) }

// lastSettings returns the latest facts of a SettingsTask, newest first, and their Unix times.
func (t *taskState) lastSettings(limit int) (told []*wire.AccountFact, atMs []int64) {
	for at := range t.factsBeyond(0, true) {
		var f fact
		t.read(at, &f)
		if one := decodeAccountFact(&f); one.Settings != nil {
			told, atMs = append(told, one), append(atMs, t.bornMs+f.ms)
		}
		if len(told) == limit {
			break
		}
	}
	return told, atMs
}

// LimitChanges is for a SettingsTask.
func (t *Task) LimitChanges() (changes []*v1.LimitChange) {
	t.enter()
	defer t.leave()
	told, atMs := t.lastSettings(changesShown)
	for i := range told {
		changes = append(changes, &v1.LimitChange{AtMs: atMs[i], Actor: told[i].Actor, Limit: told[i].Settings.Limit})
	}
	return changes
}

func (x *call) setAccount(r *v1.SetAccountRequest) *v1.Result {
	var current *v1.SetAccountRequest
	if told, _ := x.lastSettings(1); len(told) > 0 {
		current = told[0].Settings
	}
	switch {
	case current == nil:
	case r.Currency != current.Currency || r.Period != current.Period || r.TimeZone != current.TimeZone:
		return x.refuseSettings(current, "counts %s %s, and only its limit can change; open another account", current.Currency, calendar.InWords(current))
	case r.Limit == current.Limit:
		return x.done()
	case r.Version != current.Version:
		return x.refuseSettings(current, "has a limit of %d at version %d, and not version %d", current.Limit, current.Version, r.Version)
	}
	next := r.CloneVT()
	next.Version = current.GetVersion() + 1
	x.recordAccountFact(&wire.AccountFact{Settings: next, Actor: x.actor})
	return x.done()
}

// keepStarts adds the starts of periods to an account's settings.
func (x *call) keepStarts(starts []*wire.PeriodStart) *v1.Result {
	x.recordAccountFact(&wire.AccountFact{Starts: starts})
	return x.done()
}

func (x *call) refuseSettings(current *v1.SetAccountRequest, format string, args ...any) *v1.Result {
	result := x.refuse(v1.Reason_REASON_CONFLICT, nil, "account %s "+format, append([]any{current.Name}, args...)...)
	if refusal := result.GetError().GetRefusal(); refusal != nil {
		refusal.Version, refusal.Advice = current.Version, "Not done: the account has other settings."
	}
	return result
}

func (c *checker) accountName(field, name string) {
	c.name(field, name)
	if strings.HasSuffix(name, "*") || strings.TrimSpace(name) != name {
		c.fail(field, "is %q; an account's name has no * at its end, and no space at either end", name)
	}
}

// accounts returns the names that a claim or an import gives, each once.
func (c *checker) accounts(names []string, exclusive bool, intent *v1.Intent) []string {
	each(c, "accounts", names, MaxAccounts, func(name string) { c.accountName("", name) })
	if exclusive && intent.GetSubject() == "" {
		c.fail("intent.subject", "is needed with exclusive, such as the traveller whose nights these are")
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (c *checker) setAccount(r *v1.SetAccountRequest) {
	c.accountName("name", r.Name)
	c.amount("limit", r.Limit)
	r.Currency, r.TimeZone = c.currency("currency", r.Currency), cmp.Or(strings.TrimSpace(r.TimeZone), "UTC")
	c.name("currency", r.Currency)
	c.text("time_zone", r.TimeZone, MaxNameBytes)
	switch {
	case !c.ok():
	case !calendar.KnowsZone(r.TimeZone):
		c.fail("time_zone", "is %q; it must be a name like Europe/Lisbon", r.TimeZone)
	case r.Period != v1.Period_PERIOD_UNSPECIFIED:
		c.enum("period", int32(r.Period), v1.Period_name)
	case r.TimeZone != "UTC":
		c.fail("time_zone", "goes only with a period")
	}
}

// latestMs is the end of the year 9999.
const latestMs = 253_402_300_800_000

func (c *checker) unixMs(field string, ms int64) {
	if ms < 0 || ms >= latestMs {
		c.fail(field, "is %d; it must be a Unix time in milliseconds", ms)
	}
}

func (c *checker) getAccount(r *v1.GetAccountRequest) {
	c.name("name", r.Name)
	c.unixMs("at_ms", r.AtMs)
}

func (c *checker) listAccounts(r *v1.ListAccountsRequest) {
	const defaultLimit = 100
	c.text("prefix", r.Prefix, MaxNameBytes)
	c.text("after", r.After, MaxNameBytes)
	r.Limit = min(cmp.Or(r.Limit, defaultLimit), DefaultListLimit)
}

func (c *checker) getSlots(r *v1.GetSlotsRequest) {
	r.From, r.To = cmp.Or(r.From, new(int64(math.MinInt64))), cmp.Or(r.To, new(int64(math.MaxInt64)))
	intent := &v1.Intent{Kind: r.Kind, Subject: r.Subject, Span: &v1.Span{From: *r.From, To: *r.To}}
	c.intent("", intent)
	c.name("subject", intent.Subject)
	r.Kind, r.Subject = intent.Kind, intent.Subject
}

func (c *checker) accountRules(r *v1.SetProviderRequest) {
	if len(r.GetAccountRules()) > 0 && r.Name != v1.AccountRulesName {
		c.fail("account_rules", "go only with the name %q", v1.AccountRulesName)
	}
	each(c, "account_rules", r.GetAccountRules(), MaxAccountRules, func(rule *v1.AccountRule) {
		c.text(".provider", rule.GetProvider(), MaxNameBytes)
		c.text(".kind", rule.GetKind(), MaxNameBytes)
		c.text(".account", rule.GetAccount(), MaxNameBytes)
		switch {
		case rule.GetProvider()+naming.Normalize(rule.GetKind()) == "":
			c.fail("", "needs a provider or a kind")
		case rule.Account == "" && !rule.Exclusive:
			c.fail("", "needs an account, or exclusive")
		default:
			rule.Kind = naming.Normalize(rule.Kind)
		}
	})
}
