package partition

// Restless implements replica.RestlessMachine.
func (p *Partition) Restless() bool {
	hasChores := len(p.lead.providers) > 0 || p.lead.tracker.Announcing()
	return hasChores || p.lead.replay != nil || len(p.waiters.outOfCredit) > 0 || p.lead.dormant || p.holdChanging() || p.desk.Busy()
}
