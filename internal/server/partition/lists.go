package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// The sub-agents of a wide task all list its effects, and a page takes milliseconds and reads the
// store. So a leader keeps the last long page for as long as more requests wait for its task.
type keptPage struct {
	pageName
	page *v1.ListEffectsResponse // Each answer gets a copy of its own.
}

// A pageName means one page throughout a leadership.
type pageName struct {
	task          ledger.Key
	end, afterSeq uint64
	limit         uint32
}

const (
	leastKeptEffects = 100
	// sendEffectTime is about what it takes to encode an effect, and to pass it on at another node.
	sendEffectTime = 750 * time.Nanosecond
)

// readTask answers a GetTask, GetStanding or ListEffects.
func (l *leadership) readTask(key ledger.Key, op *v1.Op) *v1.Result {
	task, list := &l.tasks.Get(key).Task, op.GetListEffects()
	if list == nil {
		return task.Read(op)
	}
	name := pageName{task: task.Key(), end: task.End(), afterSeq: list.AfterSeq, limit: list.Limit}
	if l.lastPage.pageName == name {
		l.replica.ChargeRead(time.Duration(len(l.lastPage.page.Effects)) * sendEffectTime)
		return &v1.Result{Response: &v1.Result_ListEffects{ListEffects: l.lastPage.page.CloneVT()}}
	}
	result := task.Read(op)
	if page := result.GetListEffects(); len(page.GetEffects()) >= leastKeptEffects {
		l.lastPage = keptPage{name, page.CloneVT()}
	}
	return result
}

func (l *leadership) dropUnwantedPage() {
	if !l.replica.Awaits(l.lastPage.task) {
		l.lastPage = keptPage{}
	}
}
