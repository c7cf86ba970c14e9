package client

import (
	"cmp"
	"context"
	"maps"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// Whose new claims an unresolved claim holds up.
const (
	// GateTask holds up the whole task. It is the default.
	GateTask = v1.Gate_GATE_TASK
	// GateStep holds up only the claim's step, and overlapping intents.
	GateStep = v1.Gate_GATE_STEP
)

// TaskSettings are a task's optional budgets, gate and deadline.
type TaskSettings struct {
	Budgets map[string]int64 // Limits by name, in minor units: the whole set.
	// Currencies are by the name of a budget, which then refuses claims in any other.
	Currencies map[string]string
	Gate       v1.Gate
	Deadline   *Deadline // Nil keeps the one that the task has.
	// Version is that of the settings being replaced: 0 the first time. With any other,
	// SetTask succeeds only if it would change nothing. So does a repeat of the task's first
	// settings, so every agent of a task may send the same ones, even after they have been changed.
	Version uint64
}

// Deadline names the effects that a task must have in time. A hold or a pending effect does not count. If one is
// missing then, all that stands is listed for a person.
type Deadline struct {
	Requires []*Intent // None removes the task's deadline.
	// Give one of At and Within, which counts from when this deadline was first set.
	At     time.Time
	Within time.Duration
	Cancel bool // Close the task and cancel its effects, instead of only listing them.
}

func (d *Deadline) message() *v1.Deadline {
	if d == nil {
		return nil
	}
	m := &v1.Deadline{WithinMs: uint64(max(d.Within.Milliseconds(), 0))}
	for _, intent := range d.Requires {
		m.Requires = append(m.Requires, intent.CloneVT())
	}
	if !d.At.IsZero() {
		m.AtMs = d.At.UnixMilli()
	}
	if d.Cancel {
		m.Otherwise = v1.Overdue_OVERDUE_CANCEL
	}
	return m
}

// SetTask returns the version of the settings that now stand.
func (c *Client) SetTask(ctx context.Context, task string, s TaskSettings) (version uint64, err error) {
	req := &v1.SetTaskRequest{
		Task: task, Budgets: maps.Clone(s.Budgets), Currencies: maps.Clone(s.Currencies),
		Gate: s.Gate, Deadline: s.Deadline.message(), SettingsVersion: s.Version,
	}
	op := &v1.Op{Request: &v1.Op_SetTask{SetTask: req}}
	if o := c.observer; o != nil && s.Version == 0 {
		if req.Deadline != nil { // This mode cancels nothing.
			req.Deadline.Otherwise = v1.Overdue_OVERDUE_LIST
		}
		o.setTask(task, op)
		return firstVersion, nil
	} else if o != nil {
		if refusal, err := o.awaitSettings(ctx, task); refusal != nil || err != nil {
			return 0, cmp.Or(refusal, err)
		}
	}
	res, err := c.Do(ctx, op)
	return res.GetSetTask().GetSettingsVersion(), err
}

// GetTask returns a task's budgets, and the claims that are open or listed for a person. An unknown task is empty.
func (c *Client) GetTask(ctx context.Context, task string) (*v1.GetTaskResponse, error) {
	if c.observer != nil {
		if _, err := c.observer.awaitSettings(ctx, task); err != nil {
			return nil, err
		}
	}
	res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: task}}})
	return res.GetGetTask(), err
}

// Effects returns all of a task's commits and compensations after the given seq, in
// order; pass 0 for all. The read is linearizable. It is a log, in which an amended effect comes
// several times: see Standing for what is in force.
func (c *Client) Effects(ctx context.Context, task string, after uint64) ([]*v1.Effect, error) {
	var all []*v1.Effect
	for {
		req := &v1.ListEffectsRequest{Task: task, AfterSeq: after}
		res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_ListEffects{ListEffects: req}})
		if err != nil {
			return nil, err
		}
		all = append(all, res.GetListEffects().GetEffects()...)
		if !res.GetListEffects().GetMore() {
			return all, nil
		}
		after = all[len(all)-1].Seq
	}
}

// History returns a page of a task's events.
func (c *Client) History(ctx context.Context, req *v1.GetHistoryRequest) (page *v1.GetHistoryResponse, err error) {
	err = c.review(ctx, req.Task, func(ctx context.Context, review ledgerv1connect.ReviewClient) (err error) {
		page, err = review.GetHistory(ctx, req)
		return err
	})
	return page, err
}
