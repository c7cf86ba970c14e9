package client

import (
	"cmp"
	"context"
	"maps"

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

// TaskSettings are a task's optional budgets and gate.
type TaskSettings struct {
	Budgets map[string]int64 // Limits by name, in minor units: the whole set.
	Gate    v1.Gate
	// Version is that of the settings being replaced: 0 the first time. With any other,
	// SetTask succeeds only if it would change nothing. So does a repeat of the task's first
	// settings, so every agent of a task may send the same ones, even after they have been changed.
	Version uint64
}

// SetTask returns the version of the settings that now stand.
func (c *Client) SetTask(ctx context.Context, task string, s TaskSettings) (version uint64, err error) {
	if o := c.observer; o != nil && s.Version == 0 {
		s.Budgets = maps.Clone(s.Budgets)
		o.setTask(task, s)
		return firstVersion, nil
	} else if o != nil {
		if refusal, err := o.awaitSettings(ctx, task); refusal != nil || err != nil {
			return 0, cmp.Or(refusal, err)
		}
	}
	req := &v1.SetTaskRequest{Task: task, Budgets: s.Budgets, Gate: s.Gate, SettingsVersion: s.Version}
	res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_SetTask{SetTask: req}})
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
