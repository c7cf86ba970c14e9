package partition

import (
	"intentledger/internal/server/facts"
	"intentledger/internal/server/format1"
	"intentledger/internal/server/ledger"
)

// Fold implements replica.Machine.
func (p *Partition) Fold(term uint64, data []byte, mayRepeat bool) error {
	return ledger.CatchCorruption(func() error {
		if facts.IsFormat1(data) {
			return p.foldFormat1(term, data)
		}
		p.format1 = nil
		defer func() { clear(p.decoded.Changes) }() // They would keep the entry in memory.
		if err := p.decoded.Decode(data); err != nil {
			return err
		}
		if err := p.foldHold(p.decoded.Record); err != nil {
			return err
		}
		if mayRepeat {
			return p.followMended(p.decoded.Changes)
		}
		return p.follow(p.decoded.Changes)
	})
}

func (p *Partition) follow(changes []facts.Change) error {
	for i, c := range changes {
		if i%warmAtOnce == 0 {
			warm(&p.tasks.index, changes[i:], changeKey, func(e *entry) byte { return e.task.Warm() })
		}
		// A task that the leader found new has no records here either.
		e := p.tasks.fetch(changeKey(c), c.Offset == 0)
		p.tasks.beforeChange(e)
		if err := e.task.Follow(c.Offset, c.Facts); err != nil {
			return err
		}
		p.changed(e)
	}
	return nil
}

// followMended passes over what a task from a peer has already. The lists of live tasks and of
// upkeep may be older or newer than a task, so each that an entry names is listed again.
func (p *Partition) followMended(changes []facts.Change) error {
	for _, c := range changes {
		e := p.tasks.get(changeKey(c))
		p.tasks.beforeChange(e)
		e.relist = true
		p.tasks.changed(e)
		if e.task.Shows(c.Offset, c.Facts) {
			continue
		}
		if err := e.task.Follow(c.Offset, c.Facts); err != nil {
			return err
		}
	}
	return nil
}

func changeKey(c facts.Change) ledger.Key { return ledger.Key{Namespace: c.Namespace, Name: c.Task} }

// foldFormat1 has an entry from before the upgrade judged by the rules that it was written for.
func (p *Partition) foldFormat1(term uint64, data []byte) error {
	if p.format1 == nil {
		p.format1 = format1.NewJudge(p.tasks.env.Cluster, func(namespace, task string) []byte {
			return p.tasks.get(ledger.Key{Namespace: namespace, Name: task}).task.Export(0)
		})
	}
	changes, err := p.format1.Convert(term, data)
	if err != nil {
		return err
	}
	return p.follow(changes)
}
