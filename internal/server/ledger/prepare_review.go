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
	c.payload("receipt", r.Receipt)
	c.text("budget", r.Budget, MaxNameBytes)
	c.amount("amount", r.Amount)
	c.text("note", r.Note, MaxNoteBytes)
}
