package format1

import (
	"cmp"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/wire"
)

// A Judge turns one partition's committed entries of format 1 into facts.
//
// It remembers the tasks that it has met, as they are after its own changes. So it must be given
// the entries in order, and be dropped once a task may have changed in any other way.
type Judge struct {
	cluster string
	history func(namespace, task string) []byte
	tasks   map[taskName]*task
}

type taskName struct{ namespace, name string }

// NewJudge returns a judge that reads each task once, when a command first names it. history
// returns the task's whole history, or its tombstone's record, or nil if it is unknown.
func NewJudge(cluster string, history func(namespace, task string) []byte) *Judge {
	return &Judge{cluster: cluster, history: history, tasks: map[taskName]*task{}}
}

// Convert judges the commands in the data of an entry of that Raft term. It returns a change for
// each that changed its task, in order. They share no memory with the entry.
func (j *Judge) Convert(term uint64, entry []byte) ([]facts.Change, error) {
	batch, err := decodeEntry(entry)
	if err != nil {
		return nil, err
	}
	var changes []facts.Change
	for _, command := range batch.Commands {
		if expiry := command.GetExpiry(); expiry != nil && expiry.Term != term {
			continue // Its leader was deposed, and the next gave the lease a new term.
		}
		name := taskName{command.Namespace, taskOf(command)}
		t, err := j.task(name)
		if err != nil {
			return nil, err
		}
		if t.shrunk {
			continue
		}
		offset := t.end
		x := &ruling{task: t, cluster: j.cluster, name: name, unixMs: batch.UnixMs}
		if err := x.perform(command); err != nil {
			return nil, err
		}
		if len(x.facts) > 0 {
			changes = append(changes, facts.Change{Namespace: name.namespace, Task: name.name, Offset: offset, Facts: x.facts})
		}
	}
	return changes, nil
}

func decodeEntry(entry []byte) (*wire.Batch, error) {
	batch := &wire.Batch{}
	if err := batch.UnmarshalVT(entry); err != nil {
		return nil, fmt.Errorf("decode an entry of format 1: %w", err)
	}
	return batch, nil
}

func taskOf(c *wire.Command) string {
	return cmp.Or(
		c.GetOp().Task(), c.GetExpiry().GetAttempt().GetTask(), c.GetSettlement().GetFinding().GetTask(),
		c.GetReview().GetClose().GetTask(), c.GetReview().GetUpkeep(),
	)
}

func (j *Judge) task(name taskName) (*task, error) {
	if t := j.tasks[name]; t != nil {
		return t, nil
	}
	t := newTask()
	if err := t.fold(j.history(name.namespace, name.name)); err != nil {
		return nil, fmt.Errorf("read the history of task %q in namespace %q: %w", name.name, name.namespace, err)
	}
	j.tasks[name] = t
	return t, nil
}

// A ruling is one command being judged. A refusal records nothing, so the rules just return.
type ruling struct {
	*task
	cluster string
	name    taskName
	unixMs  int64
	facts   []byte // What it has recorded.
}

func (x *ruling) perform(c *wire.Command) error {
	switch r := c.GetOp().GetRequest().(type) {
	case *v1.Op_Begin:
		x.begin(r.Begin)
	case *v1.Op_Decide:
		x.decide(r.Decide)
	case *v1.Op_Finish:
		x.finish(r.Finish)
	case *v1.Op_Release:
		x.release(r.Release.Attempt, causeReleased)
	case *v1.Op_Claim:
		x.claim(r.Claim)
	case *v1.Op_Commit:
		x.commit(r.Commit)
	case *v1.Op_Fail:
		x.fail(r.Fail)
	case *v1.Op_Resolve:
		x.resolve(r.Resolve)
	case *v1.Op_SetTask:
		x.setTask(r.SetTask)
	default:
		return x.performInternal(c)
	}
	return nil
}

// performInternal takes the commands that are not a client's operation.
func (x *ruling) performInternal(c *wire.Command) error {
	switch {
	case c.GetExpiry() != nil:
		x.release(c.GetExpiry().Attempt, causeExpired)
	case c.GetSettlement() != nil:
		x.settle(c.GetSettlement(), c.Actor)
	case c.GetReview().GetClose() != nil:
		x.close(c.GetReview().GetClose(), c.Actor)
	case c.GetReview().GetUpkeep() != "":
		x.upkeep()
	default:
		return fmt.Errorf("an entry of format 1 holds a command that is not a write to a task: %T %T", c.Kind, c.GetOp().GetRequest())
	}
	return nil
}

func (x *ruling) nowMs() int64 { return x.unixMs - x.bornMs }

// newFact starts the task's next fact, for the caller to add its fields and record it.
func (x *ruling) newFact(kind byte) *writer {
	if x.end == 0 {
		born := &writer{data: []byte{factBorn}}
		born.int(x.unixMs)
		born.uint(1) // The version.
		x.record(born, nil)
	}
	w := &writer{at: x.end, data: []byte{kind}}
	w.int(x.nowMs())
	return w
}

func (x *ruling) record(w *writer, payload []byte) {
	w.bytes(payload)
	x.facts = append(x.facts, w.data...)
	if err := x.fold(w.data); err != nil {
		panic(fmt.Errorf("format1: a rule wrote what fold cannot read: %w", err))
	}
}
