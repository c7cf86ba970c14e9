package requests

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/ledger/samejson"
)

// OnlyTask is for a request that only names a task.
func OnlyTask[R interface{ GetTask() string }](c *Checker, r R) { c.name("task", r.GetTask()) }

func (c *Checker) Renew(r *v1.RenewRequest) {
	each(c, "attempts", r.GetAttempts(), limits.MaxRenewAttempts, func(a *v1.Attempt) {
		c.name(".task", a.GetTask())
		c.name(".step", a.GetStep())
	})
}

func (c *Checker) Decide(r *v1.DecideRequest) {
	c.attempt(r.GetAttempt())
	c.name("decision.key", r.GetDecision().GetKey())
	c.payload("decision.value", r.GetDecision().GetValue())
}

func (c *Checker) Finish(r *v1.FinishRequest) {
	c.attempt(r.GetAttempt())
	c.payload("result", r.GetResult())
	c.view("seen", r.GetSeen())
	c.requires(r.GetRequires())
	each(c, "calls", r.GetCalls(), limits.MaxFinishCalls, c.callOutcome)
	c.decisions(r.GetDecisions())
}

func (c *Checker) Release(r *v1.ReleaseRequest) { c.attempt(r.GetAttempt()) }

func (c *Checker) Commit(r *v1.CommitRequest) {
	c.attempt(r.GetAttempt())
	c.name("token", r.GetToken())
	c.payload("receipt", r.GetReceipt())
	c.amount("amount", r.GetAmount())
	c.payload("result", r.GetResult())
	c.view("seen", r.GetSeen())
	c.requires(r.GetRequires())
}

func (c *Checker) Mark(r *v1.MarkRequest) {
	c.amount("amount", r.GetAmount())
	if r != nil && r.Amount != nil && r.Seq == 0 {
		c.fail("seq", "is needed with an amount, so that a late copy cannot put an old one back; count from 1")
	}
	c.attempt(r.GetAttempt())
	c.name("token", r.GetToken())
}

func (c *Checker) Fail(r *v1.FailRequest) {
	c.attempt(r.GetAttempt())
	c.name("token", r.GetToken())
}

func (c *Checker) Resolve(r *v1.ResolveRequest) {
	c.attempt(r.GetAttempt())
	c.name("token", r.GetToken())
	c.enum("resolution", int32(r.GetResolution()), v1.Resolution_name)
	c.view("seen", r.GetSeen())
	c.turnRef("turn", r.GetTurn())
	c.needs("rebase.needs", r.GetRebase().GetNeeds())
	if r.GetRebase() != nil && r.Resolution != v1.Resolution_RESOLUTION_ADOPT {
		c.fail("rebase", "goes only with ADOPT")
	}
	if r.GetRollback() && !Cancels(r) {
		c.fail("rollback", "goes only with CANCEL")
	}
}

func (c *Checker) ListEffects(r *v1.ListEffectsRequest) {
	c.name("task", r.GetTask())
	if c.ok() {
		r.Limit = min(cmp.Or(r.Limit, limits.DefaultListLimit), limits.MaxListLimit)
	}
}

func (c *Checker) PollChores(r *v1.PollChoresRequest) {
	c.name("provider", r.GetProvider())
	c.text("worker", r.GetWorker(), limits.MaxNameBytes)
	each(c, "working", r.GetWorking(), limits.MaxWorkingChores, func(id string) { c.name("", id) })
}

func (c *Checker) Settle(r *v1.SettleRequest) {
	each(c, "findings", r.GetFindings(), limits.MaxFindings, c.finding)
}

func (c *Checker) beginAlone(r *v1.BeginRequest) {
	c.requires(r.GetRequires())
	c.name("task", r.GetTask())
	c.name("step", r.GetStep())
	c.name("attempt_id", r.GetAttemptId())
	c.view("resumes", r.GetResumes())
	c.payload("input", r.GetInput())
	c.resumedTurn(r)
	c.decisions(r.GetDecisions())
	c.claimAtBegin(r.GetClaim())
	c.atMost("lease_ms", r.GetLeaseMs(), limits.MaxLeaseMs)
	if c.ok() {
		r.LeaseMs = cmp.Or(r.LeaseMs, limits.DefaultLeaseMs)
	}
}

func (c *Checker) Claim(r *v1.ClaimRequest) {
	c.attempt(r.GetAttempt())
	c.name("claim_id", r.GetClaimId())
	c.turnRef("turn", r.GetTurn())
	c.view("seen", r.GetSeen())
	each(c, "priced_on", r.GetPricedOn(), limits.MaxNeeds, func(p *v1.Priced) { c.name(".token", p.GetToken()) })
	c.call(r)
}

// comparedBy checks what a call says of how it is to be compared with others.
func (c *Checker) comparedBy(tool string, otherVariants []uint32, decimals []byte) {
	c.text("tool", tool, limits.MaxNameBytes)
	c.count("other_variants", len(otherVariants), limits.MaxOtherVariants)
	if len(decimals) > samejson.MaxDecimalsBytes || len(decimals) > 0 && !json.Valid(decimals) {
		c.fail("decimals", "must be JSON of at most %d bytes", samejson.MaxDecimalsBytes)
	}
}

// call checks the part of a claim that says what is asked for.
func (c *Checker) call(r *v1.ClaimRequest) {
	kind, subject := r.GetIntent().GetKind(), r.GetIntent().GetSubject()
	c.intent("", r.GetIntent())
	if c.ok() && (kind != r.Intent.Kind || subject != r.Intent.Subject) {
		r.Spelling = spellingOf(kind, subject)
	}
	if r.GetIfDiffers() != v1.IfDiffers_IF_DIFFERS_UNSPECIFIED {
		c.enum("if_differs", int32(r.IfDiffers), v1.IfDiffers_name)
	}
	c.name("provider", r.GetProvider())
	c.comparedBy(r.GetTool(), r.GetOtherVariants(), r.GetDecimals())
	c.payload("request", r.GetRequest())
	c.text("budget", r.GetBudget(), limits.MaxNameBytes)
	c.claimTerms(r)
	if c.ok() && r.InLoop && r.Intent.Subject == "" {
		c.fail("in_loop", "needs an intent with a subject, which names the loop's item")
	}
	if r.GetRollback() && r.Terms.GetPurpose() != v1.Purpose_PURPOSE_RELEASE {
		c.fail("rollback", "goes only with a cancel or a release; to roll a charge back, cancel it with rollback")
	}
	if len(r.GetAccounts()) > 0 || r.GetExclusive() {
		r.Accounts = c.accounts(r.Accounts, r.Exclusive, r.Intent)
	}
	c.decisions(r.GetDecisions())
	c.needs("needs", r.GetNeeds())
	c.needs("after", r.GetAfter())
	c.outsideSale(r)
	if _, ok := ParseTraceID(r.GetTraceId()); !ok {
		c.fail("trace_id", "must be 32 lower-case hex digits, or empty")
	}
	if follows := r.GetFollows(); follows != nil {
		c.name("follows.token", follows.Token)
		c.enum("follows.how", int32(follows.How), v1.Succession_name)
	}
	each(c, "dry.cancelled", r.GetDry().GetCancelled(), limits.MaxDryRunClaims, func(token string) { c.name("", token) })
	each(c, "dry.beside", r.GetDry().GetBeside(), limits.MaxDryRunClaims, func(planned *v1.PlannedClaim) {
		c.text(".budget", planned.GetBudget(), limits.MaxNameBytes)
		c.amount(".amount", planned.GetAmount())
		c.intent(".", planned.GetIntent())
	})
}

func (c *Checker) intent(prefix string, in *v1.Intent) {
	if !c.ok() {
		return
	}
	c.name("intent.kind", in.GetKind())
	c.text("intent.subject", in.GetSubject(), limits.MaxNameBytes)
	if span := in.GetSpan(); span != nil && span.From >= span.To {
		c.fail("intent.span", "must have from < to, but has from %d and to %d", span.From, span.To)
	}
	if c.ok() {
		in.Kind, in.Subject = naming.Normalize(in.Kind), naming.Normalize(in.Subject)
		c.name("intent.kind, once trimmed and normalized,", in.Kind)
		c.text("intent.subject, once normalized,", in.Subject, limits.MaxNameBytes)
	}
	if !c.ok() {
		c.problem = prefix + c.problem
	}
}

func (c *Checker) SetTask(r *v1.SetTaskRequest) {
	c.name("task", r.GetTask())
	c.count("budgets", len(r.GetBudgets()), limits.MaxBudgets)
	c.deadline(r.GetDeadline())
	if !c.ok() {
		return
	}
	names := make([]string, 0, 8)
	for name := range r.Budgets {
		names = append(names, name)
	}
	slices.Sort(names) // So that the same request always gets the same error.
	for _, name := range names {
		c.name("a name in budgets", name)
		if c.ok() && r.Budgets[name] < 0 {
			c.amount(fmt.Sprintf("budgets[%q]", name), r.Budgets[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Currencies)) {
		r.Currencies[name] = c.currency("a currency", r.Currencies[name])
		if _, there := r.Budgets[name]; !there {
			c.fail("currencies", "names a budget that is not in budgets")
		}
	}
	r.Gate = cmp.Or(r.Gate, v1.Gate_GATE_TASK)
	c.enum("gate", int32(r.Gate), v1.Gate_name)
}

func (c *Checker) SetProvider(r *v1.SetProviderRequest) {
	c.name("name", r.GetName())
	if r.GetLateCallBoundMs() == 0 && r != nil && r.LateCallBoundMs != nil {
		c.fail("late_call_bound_ms", "is 0, with which one miss would free a slot; leave it out for no bound")
	}
	c.accountRules(r)
	if r.GetIfUnknown() != v1.IfUnknown_IF_UNKNOWN_UNSPECIFIED {
		c.enum("if_unknown", int32(r.IfUnknown), v1.IfUnknown_name)
	}
	if r.GetIfLeftOut() != v1.IfLeftOut_IF_LEFT_OUT_UNSPECIFIED {
		if c.enum("if_left_out", int32(r.IfLeftOut), v1.IfLeftOut_name); !r.NothingToUndo {
			c.fail("if_left_out", "goes only with nothing_to_undo, since a retry must keep or cancel any other effect")
		}
	}
	c.text("ordered_by", r.GetOrderedBy(), limits.MaxNameBytes)
	c.atMost("batch_size", r.GetBatchSize(), limits.MaxBatchSize)
	c.atMost("pending_check_ms", r.GetPendingCheckMs(), limits.MaxChoreTimeoutMs)
	c.atMost("chore_timeout_ms", r.GetChoreTimeoutMs(), limits.MaxChoreTimeoutMs)
	if c.ok() {
		r.BatchSize = cmp.Or(r.BatchSize, limits.DefaultBatchSize)
		r.ChoreTimeoutMs = cmp.Or(r.ChoreTimeoutMs, limits.DefaultChoreTimeoutMs)
	}
}

func (c *Checker) finding(f *v1.Finding) {
	c.name(".task", f.GetTask())
	c.name(".token", f.GetToken())
	if f.GetChoreId() == "" && !f.GetManual() {
		c.fail(".chore_id", "is needed, unless the finding is manual")
	}
	c.text(".chore_id", f.GetChoreId(), limits.MaxNameBytes)
	c.enum(".outcome", int32(f.GetOutcome()), v1.Outcome_name)
	c.payload(".receipt", f.GetReceipt())
	c.amount(".amount", f.GetAmount())
	c.text(".note", f.GetNote(), limits.MaxNoteBytes)
	c.unixMs(".made_at_ms", f.GetMadeAtMs())
	if f != nil && f.Corrects != nil && (!f.Manual || f.Outcome != v1.Outcome_OUTCOME_EXISTS) {
		c.fail(".corrects", "needs a manual finding of EXISTS")
	}
	if f.GetManual() && strings.TrimSpace(f.Note) == "" {
		c.fail(".note", "is needed in a manual finding")
	}
}

// attempt lets any epoch pass: one that was never issued, 0 included, is FENCED.
func (c *Checker) attempt(a *v1.Attempt) {
	if a == nil {
		c.fail("attempt", "is missing")
	}
	c.name("attempt.task", a.GetTask())
	c.name("attempt.step", a.GetStep())
}

func (c *Checker) Begin(r *v1.BeginRequest) {
	if c.beginAlone(r); r.GetCompare() == nil || !c.ok() {
		return
	}
	if c.call(r.Compare); !c.ok() {
		c.problem = "compare." + c.problem
	}
}

func (c *Checker) claimAtBegin(r *v1.ClaimRequest) {
	if r == nil || !c.ok() {
		return
	}
	if r.Dry != nil || r.Turn != nil || len(r.PricedOn) > 0 {
		c.fail("claim", "can have no dry, turn or priced_on in a Begin; send it by itself")
		return
	}
	r.Attempt, r.Seen = nil, ""
	c.name("claim_id", r.ClaimId)
	if c.call(r); !c.ok() {
		c.problem = "claim." + c.problem
	}
}

func (c *Checker) decisions(decisions []*v1.Decision) {
	each(c, "decisions", decisions, limits.MaxClaimDecisions, func(d *v1.Decision) {
		c.name(".key", d.GetKey())
		c.payload(".value", d.GetValue())
	})
}

func (c *Checker) deadline(d *v1.Deadline) {
	if d == nil {
		return
	}
	each(c, "deadline.requires", d.Requires, limits.MaxRequires, func(intent *v1.Intent) { c.intent(": ", intent) })
	d.Otherwise = cmp.Or(d.Otherwise, v1.Overdue_OVERDUE_LIST)
	c.enum("deadline.otherwise", int32(d.Otherwise), v1.Overdue_name)
	switch timed := howMany(d.AtMs != 0, d.WithinMs != 0); {
	case len(d.Requires) == 0 && timed > 0:
		c.fail("deadline", "has a time and requires nothing; name the effects that are due, or leave all empty to remove the deadline")
	case len(d.Requires) == 0:
	case timed != 1:
		c.fail("deadline", "needs one of at_ms and within_ms")
	case d.WithinMs > limits.MaxRetentionMs:
		c.fail("deadline.within_ms", "is over 100 years")
	case d.AtMs != 0 && (d.AtMs < earliestDeadlineMs || d.AtMs > latestDeadlineMs):
		c.fail("deadline.at_ms", "is not between 2001 and 2286; give Unix time in milliseconds")
	}
}

// A time in seconds or in microseconds falls outside these, so it cannot cancel a task at once, or never.
const earliestDeadlineMs, latestDeadlineMs = 1e12, 1e13
