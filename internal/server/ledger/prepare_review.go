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
	switch k := r.Kind.(type) {
	case *wire.Review_Close:
		c.name("task", k.Close.Task)
		c.text("note", k.Close.Note, MaxNoteBytes)
		if k.Close.Cancel && strings.TrimSpace(k.Close.Note) == "" {
			c.fail("note", "is needed to cancel a task's effects")
		}
		if k.Close.RetentionMs > MaxRetentionMs {
			c.fail("retention_ms", "is %d; the limit is %d", k.Close.RetentionMs, uint64(MaxRetentionMs))
		}
	case *wire.Review_Import:
		c.importRequest(k.Import)
	case *wire.Review_Fence:
		c.attempt(k.Fence.Attempt)
		c.text("note", k.Fence.Note, MaxNoteBytes)
		if strings.TrimSpace(k.Fence.Note) == "" {
			c.fail("note", "is needed to fence an attempt")
		}
	case *wire.Review_Describe:
		c.name("task", k.Describe.Task)
	case *wire.Review_History:
		c.name("task", k.History.Task)
		k.History.Limit = min(cmp.Or(k.History.Limit, DefaultHistoryLimit), MaxHistoryLimit)
	case *wire.Review_Waiting:
		c.text("provider", k.Waiting.Provider, MaxNameBytes)
		k.Waiting.Limit = min(cmp.Or(k.Waiting.Limit, DefaultWaitingLimit), MaxWaitingLimit)
	}
	return c.err()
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
