package requests

import (
	"cmp"
	"math"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/accounts/calendar"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/naming"
)

func (c *Checker) accountName(field, name string) {
	c.name(field, name)
	if strings.HasSuffix(name, "*") || strings.TrimSpace(name) != name {
		c.fail(field, "is %q; an account's name has no * at its end, and no space at either end", name)
	}
}

// accounts returns the names that a claim or an import gives, each once.
func (c *Checker) accounts(names []string, exclusive bool, intent *v1.Intent) []string {
	each(c, "accounts", names, limits.MaxAccounts, func(name string) { c.accountName("", name) })
	if exclusive && intent.GetSubject() == "" {
		c.fail("intent.subject", "is needed with exclusive, such as the traveller whose nights these are")
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (c *Checker) SetAccount(r *v1.SetAccountRequest) {
	c.accountName("name", r.Name)
	c.amount("limit", r.Limit)
	r.Currency, r.TimeZone = c.currency("currency", r.Currency), cmp.Or(strings.TrimSpace(r.TimeZone), "UTC")
	c.name("currency", r.Currency)
	c.text("time_zone", r.TimeZone, limits.MaxNameBytes)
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

func (c *Checker) unixMs(field string, ms int64) {
	if ms < 0 || ms >= latestMs {
		c.fail(field, "is %d; it must be a Unix time in milliseconds", ms)
	}
}

func (c *Checker) GetAccount(r *v1.GetAccountRequest) {
	c.name("name", r.Name)
	c.unixMs("at_ms", r.AtMs)
}

func (c *Checker) ListAccounts(r *v1.ListAccountsRequest) {
	const defaultLimit = 100
	c.text("prefix", r.Prefix, limits.MaxNameBytes)
	c.text("after", r.After, limits.MaxNameBytes)
	r.Limit = min(cmp.Or(r.Limit, defaultLimit), limits.DefaultListLimit)
}

func (c *Checker) GetSlots(r *v1.GetSlotsRequest) {
	r.From, r.To = cmp.Or(r.From, new(int64(math.MinInt64))), cmp.Or(r.To, new(int64(math.MaxInt64)))
	intent := &v1.Intent{Kind: r.Kind, Subject: r.Subject, Span: &v1.Span{From: *r.From, To: *r.To}}
	c.intent("", intent)
	c.name("subject", intent.Subject)
	r.Kind, r.Subject = intent.Kind, intent.Subject
}

func (c *Checker) accountRules(r *v1.SetProviderRequest) {
	if len(r.GetAccountRules()) > 0 && r.Name != v1.AccountRulesName {
		c.fail("account_rules", "go only with the name %q", v1.AccountRulesName)
	}
	each(c, "account_rules", r.GetAccountRules(), limits.MaxAccountRules, func(rule *v1.AccountRule) {
		c.text(".provider", rule.GetProvider(), limits.MaxNameBytes)
		c.text(".kind", rule.GetKind(), limits.MaxNameBytes)
		c.text(".account", rule.GetAccount(), limits.MaxNameBytes)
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

// latestMs is the end of the year 9999.
const latestMs = 253_402_300_800_000
