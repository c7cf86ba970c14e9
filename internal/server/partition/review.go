package partition

import (
	"intentledger/internal/server/wire"
)

func (p *Partition) readReview(c *wire.Command) *wire.Reply {
	r := c.GetReview()
	if query := r.GetWaiting(); query != nil {
		return &wire.Reply{Review: &wire.ReviewReply{Waiting: p.lead.listStuck(c.Namespace, query)}}
	}
	if query := r.GetBacklogs(); query != nil {
		return &wire.Reply{Review: &wire.ReviewReply{Backlogs: p.lead.stuck.backlogs(c.Namespace, query)}}
	}
	if query := r.GetFind(); query != nil {
		claim, namespace := p.findByToken(c.Namespace, query)
		return &wire.Reply{Review: &wire.ReviewReply{Found: claim, FoundIn: namespace}}
	}
	task := &p.tasks.Get(taskKey(c)).Task
	if request := r.GetHistory(); request != nil {
		page, refusal := task.History(request)
		return &wire.Reply{Result: refusal, Review: &wire.ReviewReply{History: page}}
	}
	return &wire.Reply{Review: &wire.ReviewReply{Task: p.lead.describe(task)}}
}
