package ledger

import (
	"cmp"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// PrepareReview is Prepare for the commands of the Review service.
func PrepareReview(r *wire.Review) *v1.Error {
	var c checker
	c.request(r.Message())
	return c.err()
}

func (c *checker) closeTask(r *v1.CloseTaskRequest) {
	c.name("task", r.Task)
	c.text("note", r.Note, MaxNoteBytes)
	if r.Cancel && strings.TrimSpace(r.Note) == "" {
		c.fail("note", "is needed to cancel a task's effects")
	}
	if r.RetentionMs > MaxRetentionMs {
		c.fail("retention_ms", "is %d; the limit is %d", r.RetentionMs, uint64(MaxRetentionMs))
	}
}

func (c *checker) fenceAttempt(r *v1.FenceAttemptRequest) {
	c.attempt(r.Attempt)
	c.text("note", r.Note, MaxNoteBytes)
	if strings.TrimSpace(r.Note) == "" {
		c.fail("note", "is needed to fence an attempt")
	}
}

func (c *checker) getHistory(r *v1.GetHistoryRequest) {
	c.name("task", r.Task)
	r.Limit = min(cmp.Or(r.Limit, DefaultHistoryLimit), MaxHistoryLimit)
}

func (c *checker) listWaiting(r *wire.WaitingQuery) {
	c.text("provider", r.Provider, MaxNameBytes)
	c.text("of_task", r.OfTask, MaxNameBytes)
	if r.State != v1.ClaimState_CLAIM_STATE_UNSPECIFIED {
		c.enum("state", int32(r.State), v1.ClaimState_name)
	}
	r.Limit = min(cmp.Or(r.Limit, DefaultWaitingLimit), MaxWaitingLimit)
}

func (c *checker) listTasks(r *wire.NameQuery) {
	c.text("prefix", r.Prefix, MaxNameBytes)
	c.text("contains", r.Contains, MaxNameBytes)
	c.text("cursor", r.From.GetNamespace(), MaxNameBytes)
	c.text("cursor", r.From.GetName(), MaxNameBytes)
	r.Limit = min(cmp.Or(r.Limit, DefaultWaitingLimit), MaxWaitingLimit)
}

func (c *checker) importRequest(r *v1.ImportRequest) {
	r.Step = cmp.Or(r.Step, DefaultImportStep)
	c.name("task", r.Task)
	c.name("step", r.Step)
	c.intent("", r.Intent)
	c.name("provider", r.Provider)
	c.text("token", r.Token, MaxNameBytes)
	c.payload("request", r.Request)
	c.comparedBy(r.Tool, r.OtherVariants, r.Decimals)
	c.payload("receipt", r.Receipt)
	c.text("budget", r.Budget, MaxNameBytes)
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
	c.text("note", r.Note, MaxNoteBytes)
}
