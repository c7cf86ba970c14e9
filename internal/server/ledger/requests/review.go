package requests

import (
	"cmp"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/wire"
)

func (c *Checker) CloseTask(r *v1.CloseTaskRequest) {
	c.name("task", r.Task)
	c.text("note", r.Note, limits.MaxNoteBytes)
	if r.Cancel && strings.TrimSpace(r.Note) == "" {
		c.fail("note", "is needed to cancel a task's effects")
	}
	if r.RetentionMs > limits.MaxRetentionMs {
		c.fail("retention_ms", "is %d; the limit is %d", r.RetentionMs, uint64(limits.MaxRetentionMs))
	}
}

func (c *Checker) FenceAttempt(r *v1.FenceAttemptRequest) {
	c.attempt(r.Attempt)
	c.text("note", r.Note, limits.MaxNoteBytes)
	if strings.TrimSpace(r.Note) == "" {
		c.fail("note", "is needed to fence an attempt")
	}
}

func (c *Checker) GetHistory(r *v1.GetHistoryRequest) {
	c.name("task", r.Task)
	r.Limit = min(cmp.Or(r.Limit, limits.DefaultHistoryLimit), limits.MaxHistoryLimit)
}

func (c *Checker) ListWaiting(r *wire.WaitingQuery) {
	c.text("provider", r.Provider, limits.MaxNameBytes)
	c.text("of_task", r.OfTask, limits.MaxNameBytes)
	if r.State != v1.ClaimState_CLAIM_STATE_UNSPECIFIED {
		c.enum("state", int32(r.State), v1.ClaimState_name)
	}
	r.Limit = min(cmp.Or(r.Limit, limits.DefaultWaitingLimit), limits.MaxWaitingLimit)
}

func (c *Checker) ListTasks(r *wire.NameQuery) {
	c.text("prefix", r.Prefix, limits.MaxNameBytes)
	c.text("contains", r.Contains, limits.MaxNameBytes)
	c.text("cursor", r.From.GetNamespace(), limits.MaxNameBytes)
	c.text("cursor", r.From.GetName(), limits.MaxNameBytes)
	r.Limit = min(cmp.Or(r.Limit, limits.DefaultWaitingLimit), limits.MaxWaitingLimit)
}

func (c *Checker) Import(r *v1.ImportRequest) {
	r.Step = cmp.Or(r.Step, limits.DefaultImportStep)
	c.name("task", r.Task)
	c.name("step", r.Step)
	c.intent("", r.Intent)
	c.name("provider", r.Provider)
	c.text("token", r.Token, limits.MaxNameBytes)
	c.payload("request", r.Request)
	c.comparedBy(r.Tool, r.OtherVariants, r.Decimals)
	c.payload("receipt", r.Receipt)
	c.text("budget", r.Budget, limits.MaxNameBytes)
	c.importTerms(r)
	r.Accounts = c.accounts(r.Accounts, r.Exclusive, r.Intent)
	c.unixMs("made_at_ms", r.MadeAtMs)
	if r.AmountUnknown && r.Amount != 0 {
		c.fail("amount", "is given, and also said to be unknown")
	}
	if r.RequestUnknown && len(r.Request) > 0 {
		c.fail("request", "is given, and also said to be unknown")
	}
	c.needs("needs", r.Needs)
	if r.Follows != nil {
		c.name("follows.token", r.Follows.Token)
		c.enum("follows.how", int32(r.Follows.How), v1.Succession_name)
	}
	c.text("note", r.Note, limits.MaxNoteBytes)
}

func (c *Checker) TokenQuery(r *wire.TokenQuery) { c.name("token", r.GetToken()) }

func (c *Checker) Survey(r *wire.SurveyQuery) {
	switch period := r.GetSpending(); {
	case period == nil:
		c.name("text", strings.TrimSpace(r.GetText()))
	case period.FromMs < 0 || period.ToMs != 0 && period.ToMs <= period.FromMs:
		c.fail("to_ms", "must be after from_ms, which cannot be below 0")
	default:
		c.text("provider", period.Provider, limits.MaxNameBytes)
	}
}

// PrepareRetention validates a setting, and normalizes its kinds.
func PrepareRetention(r *v1.Retention) *v1.Error {
	var c Checker
	switch {
	case r == nil:
		c.fail("retention", "is missing; give a period_ms of 0 to keep every task")
		return c.Err()
	case r.PeriodMs > limits.MaxRetentionMs:
		c.fail("retention.period_ms", "is over 100 years")
	}
	each(&c, "retention.spans", r.Spans, limits.MaxSpanUnits, func(k *v1.KindUnit) {
		k.Kind = naming.Normalize(k.Kind)
		c.name(".kind", k.Kind)
		c.enum(".unit", int32(k.Unit), v1.SpanUnit_name)
	})
	slices.SortFunc(r.Spans, func(a, b *v1.KindUnit) int { return strings.Compare(a.Kind, b.Kind) })
	for i := 1; i < len(r.Spans); i++ {
		if r.Spans[i].Kind == r.Spans[i-1].Kind {
			c.fail("retention.spans", "names the kind %q twice", r.Spans[i].Kind)
		}
	}
	return c.Err()
}

// PrepareListCalls checks a request, and fills in its default.
func PrepareListCalls(r *v1.ListCallsRequest) *v1.Error {
	var c Checker
	if r.IdField == "" {
		r.IdField = "id"
	}
	c.name("provider", r.Provider)
	c.name("id_field", r.IdField)
	return c.Err()
}

// PrepareNoteUnplaced checks a request.
func PrepareNoteUnplaced(r *v1.NoteUnplacedRequest) *v1.Error {
	var c Checker
	c.name("provider", r.Provider)
	c.name("statement", r.Statement)
	return c.Err()
}
