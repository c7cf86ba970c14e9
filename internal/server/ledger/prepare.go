package ledger

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/ledger/samejson"
)

// Prepare validates an operation, fills in its defaults and normalizes it in place, before
// it enters the log. The error is invalid_argument, and names the first bad field. Prepare
// is idempotent and safe on any goroutine.
func Prepare(op *v1.Op) *v1.Error {
	var c checker
	c.request(op.Message())
	c.atMost("wait_ms", op.WaitMs(), MaxWaitMs)
	if size := op.SizeVT(); size > MaxRequestBytes {
		c.fail("the request", "is %d bytes; the limit is %d", size, MaxRequestBytes)
	}
	return c.err()
}

func (c *checker) request(request any) { OperationOf(request).check(c, request) }

// checkTask is for a request that only names a task.
func checkTask[R interface{ GetTask() string }](c *checker, r R) { c.name("task", r.GetTask()) }

func (c *checker) renew(r *v1.RenewRequest) {
	each(c, "attempts", r.GetAttempts(), MaxRenewAttempts, func(a *v1.Attempt) {
		c.name(".task", a.GetTask())
		c.name(".step", a.GetStep())
	})
}

func (c *checker) decide(r *v1.DecideRequest) {
	c.attempt(r.GetAttempt())
	c.name("decision.key", r.GetDecision().GetKey())
	c.payload("decision.value", r.GetDecision().GetValue())
}

func (c *checker) finish(r *v1.FinishRequest) {
	c.attempt(r.GetAttempt())
	c.payload("result", r.GetResult())
	c.view("seen", r.GetSeen())
	c.requires(r.GetRequires())
	each(c, "calls", r.GetCalls(), MaxFinishCalls, c.callOutcome)
	c.decisions(r.GetDecisions())
}

func (c *checker) release(r *v1.ReleaseRequest) { c.attempt(r.GetAttempt()) }

func (c *checker) commit(r *v1.CommitRequest) {
	c.attempt(r.GetAttempt())
	c.name("token", r.GetToken())
	c.payload("receipt", r.GetReceipt())
	c.amount("amount", r.GetAmount())
	c.payload("result", r.GetResult())
	c.view("seen", r.GetSeen())
	c.requires(r.GetRequires())
}

func (c *checker) mark(r *v1.MarkRequest) {
	c.amount("amount", r.GetAmount())
	if r != nil && r.Amount != nil && r.Seq == 0 {
		c.fail("seq", "is needed with an amount, so that a late copy cannot put an old one back; count from 1")
	}
	c.attempt(r.GetAttempt())
	c.name("token", r.GetToken())
}

func (c *checker) failRequest(r *v1.FailRequest) {
	c.attempt(r.GetAttempt())
	c.name("token", r.GetToken())
}

func (c *checker) resolve(r *v1.ResolveRequest) {
	c.attempt(r.GetAttempt())
	c.name("token", r.GetToken())
	c.enum("resolution", int32(r.GetResolution()), v1.Resolution_name)
	c.view("seen", r.GetSeen())
	c.turnRef("turn", r.GetTurn())
	c.needs("rebase.needs", r.GetRebase().GetNeeds())
	if r.GetRebase() != nil && r.Resolution != v1.Resolution_RESOLUTION_ADOPT {
		c.fail("rebase", "goes only with ADOPT")
	}
	if r.GetRollback() && !cancels(r) {
		c.fail("rollback", "goes only with CANCEL")
	}
}

func (c *checker) listEffects(r *v1.ListEffectsRequest) {
	c.name("task", r.GetTask())
	if c.ok() {
		r.Limit = min(cmp.Or(r.Limit, DefaultListLimit), MaxListLimit)
	}
}

func (c *checker) pollChores(r *v1.PollChoresRequest) {
	c.name("provider", r.GetProvider())
	c.text("worker", r.GetWorker(), MaxNameBytes)
	each(c, "working", r.GetWorking(), MaxWorkingChores, func(id string) { c.name("", id) })
}

func (c *checker) settle(r *v1.SettleRequest) {
	each(c, "findings", r.GetFindings(), MaxFindings, c.finding)
}

func (c *checker) begin(r *v1.BeginRequest) {
	c.requires(r.GetRequires())
	c.name("task", r.GetTask())
	c.name("step", r.GetStep())
	c.name("attempt_id", r.GetAttemptId())
	c.view("resumes", r.GetResumes())
	c.payload("input", r.GetInput())
	c.resumedTurn(r)
	c.decisions(r.GetDecisions())
	c.claimAtBegin(r.GetClaim())
	c.atMost("lease_ms", r.GetLeaseMs(), MaxLeaseMs)
	if c.ok() {
		r.LeaseMs = cmp.Or(r.LeaseMs, DefaultLeaseMs)
	}
}

func (c *checker) claim(r *v1.ClaimRequest) {
	c.attempt(r.GetAttempt())
	c.name("claim_id", r.GetClaimId())
	c.turnRef("turn", r.GetTurn())
	c.view("seen", r.GetSeen())
	each(c, "priced_on", r.GetPricedOn(), MaxNeeds, func(p *v1.Priced) { c.name(".token", p.GetToken()) })
	c.call(r)
}

// comparedBy checks what a call says of how it is to be compared with others.
func (c *checker) comparedBy(tool string, otherVariants []uint32, decimals []byte) {
	c.text("tool", tool, MaxNameBytes)
	c.count("other_variants", len(otherVariants), MaxOtherVariants)
	if len(decimals) > samejson.MaxDecimalsBytes || len(decimals) > 0 && !json.Valid(decimals) {
		c.fail("decimals", "must be JSON of at most %d bytes", samejson.MaxDecimalsBytes)
	}
}

// call checks the part of a claim that says what is asked for.
func (c *checker) call(r *v1.ClaimRequest) {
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
	c.text("budget", r.GetBudget(), MaxNameBytes)
	c.claimTerms(r)
	if c.ok() && r.InLoop && r.Intent.Subject == "" {
		c.fail("in_loop", "needs an intent with a subject, which names the loop's item")
	}
	if r.GetRollback() && r.Terms.GetPurpose() != purposeRelease {
		c.fail("rollback", "goes only with a cancel or a release; to roll a charge back, cancel it with rollback")
	}
	if len(r.GetAccounts()) > 0 || r.GetExclusive() {
		r.Accounts = c.accounts(r.Accounts, r.Exclusive, r.Intent)
	}
	c.decisions(r.GetDecisions())
	c.needs("needs", r.GetNeeds())
	c.needs("after", r.GetAfter())
	c.outsideSale(r)
	if _, ok := parseTraceID(r.GetTraceId()); !ok {
		c.fail("trace_id", "must be 32 lower-case hex digits, or empty")
	}
	if follows := r.GetFollows(); follows != nil {
		c.name("follows.token", follows.Token)
		c.enum("follows.how", int32(follows.How), v1.Succession_name)
	}
	each(c, "dry.cancelled", r.GetDry().GetCancelled(), MaxDryRunClaims, func(token string) { c.name("", token) })
	each(c, "dry.beside", r.GetDry().GetBeside(), MaxDryRunClaims, func(planned *v1.PlannedClaim) {
		c.text(".budget", planned.GetBudget(), MaxNameBytes)
		c.amount(".amount", planned.GetAmount())
		c.intent(".", planned.GetIntent())
	})
}

func (c *checker) intent(prefix string, in *v1.Intent) {
	if !c.ok() {
		return
	}
	c.name("intent.kind", in.GetKind())
	c.text("intent.subject", in.GetSubject(), MaxNameBytes)
	if span := in.GetSpan(); span != nil && span.From >= span.To {
		c.fail("intent.span", "must have from < to, but has from %d and to %d", span.From, span.To)
	}
	if c.ok() {
		in.Kind, in.Subject = naming.Normalize(in.Kind), naming.Normalize(in.Subject)
		c.name("intent.kind, once trimmed and normalized,", in.Kind)
		c.text("intent.subject, once normalized,", in.Subject, MaxNameBytes)
	}
	if !c.ok() {
		c.problem = prefix + c.problem
	}
}

func (c *checker) setTask(r *v1.SetTaskRequest) {
	c.name("task", r.GetTask())
	c.count("budgets", len(r.GetBudgets()), MaxBudgets)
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

func (c *checker) setProvider(r *v1.SetProviderRequest) {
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
	c.text("ordered_by", r.GetOrderedBy(), MaxNameBytes)
	c.atMost("batch_size", r.GetBatchSize(), MaxBatchSize)
	c.atMost("pending_check_ms", r.GetPendingCheckMs(), MaxChoreTimeoutMs)
	c.atMost("chore_timeout_ms", r.GetChoreTimeoutMs(), MaxChoreTimeoutMs)
	if c.ok() {
		r.BatchSize = cmp.Or(r.BatchSize, DefaultBatchSize)
		r.ChoreTimeoutMs = cmp.Or(r.ChoreTimeoutMs, DefaultChoreTimeoutMs)
	}
}

func (c *checker) finding(f *v1.Finding) {
	c.name(".task", f.GetTask())
	c.name(".token", f.GetToken())
	if f.GetChoreId() == "" && !f.GetManual() {
		c.fail(".chore_id", "is needed, unless the finding is manual")
	}
	c.text(".chore_id", f.GetChoreId(), MaxNameBytes)
	c.enum(".outcome", int32(f.GetOutcome()), v1.Outcome_name)
	c.payload(".receipt", f.GetReceipt())
	c.amount(".amount", f.GetAmount())
	c.text(".note", f.GetNote(), MaxNoteBytes)
	c.unixMs(".made_at_ms", f.GetMadeAtMs())
	if f != nil && f.Corrects != nil && (!f.Manual || f.Outcome != v1.Outcome_OUTCOME_EXISTS) {
		c.fail(".corrects", "needs a manual finding of EXISTS")
	}
	if f.GetManual() && strings.TrimSpace(f.Note) == "" {
		c.fail(".note", "is needed in a manual finding")
	}
}

// attempt lets any epoch pass: one that was never issued, 0 included, is FENCED.
func (c *checker) attempt(a *v1.Attempt) {
	if a == nil {
		c.fail("attempt", "is missing")
	}
	c.name("attempt.task", a.GetTask())
	c.name("attempt.step", a.GetStep())
}
