package ledger

import "intentledger/internal/server/ledger/history"

// A Task is made of parts. Each embeds the one that it builds on, and so can call nothing above it:
//
//	factLog ─ taskState ┬ presenter ─ rulebook ─ call
//	                    └ Task ─ folder ─ archivist
//
// So no rule can fold or save, and neither of those has a rule among its methods. Only a call joins the two sides.
// Task has the exported methods, and hands each to its part.

// A factLog reads and writes the facts of one task, and names its records in the store. It knows nothing of
// what the facts add up to, and works while the task rests.
type factLog struct {
	env     *Env
	key     Key
	history history.Buffer
	id      history.Owner // See owner.
}

// A taskState finds steps and claims, wherever they are kept, and says how they are related.
type taskState struct {
	factLog
	*folded // Nil while the task rests; see rest.go.
}

// A presenter turns the state into the API's messages, and answers reads.
type presenter struct{ *taskState }

// A rulebook judges requests, and records nothing.
type rulebook struct{ presenter }

// A folder applies facts to the state. It judges nothing, so a history means the same in every release.
type folder struct{ *Task }

// An archivist saves a task and loads it.
type archivist struct{ folder }

func (t *Task) presenter() presenter { return presenter{&t.taskState} }
func (t *Task) rulebook() rulebook   { return rulebook{t.presenter()} }
func (t *Task) folder() folder       { return folder{t} }
func (t *Task) archivist() archivist { return archivist{t.folder()} }

// callAt returns a call that records facts at a time, and words no answer.
func (t *Task) callAt(unixMs int64) call {
	return call{rulebook: t.rulebook(), task: t, unixMs: unixMs}
}
