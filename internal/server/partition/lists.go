package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// The sub-agents of a wide task all list its effects, and a page takes milliseconds and reads the
// store. So a leader keeps the last long page for as long as more requests wait for its task.
type keptPage struct {
	pageName
	page []byte // Encoded, so that each answer has messages of its own.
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
		page := &v1.ListEffectsResponse{}
		if err := page.UnmarshalVTUnsafe(l.lastPage.page); err != nil {
			panic(err)
		}
		l.replica.ChargeRead(time.Duration(len(page.Effects)) * sendEffectTime)
		return &v1.Result{Response: &v1.Result_ListEffects{ListEffects: page}}
	}
	result := task.Read(op)
	if page := result.GetListEffects(); len(page.GetEffects()) >= leastKeptEffects {
		l.lastPage = keptPage{name, wire.Encode(page)}
	}
	return result
}

func (l *leadership) dropUnwantedPage() {
	if !l.replica.Awaits(l.lastPage.task) {
		l.lastPage = keptPage{}
	}
}
