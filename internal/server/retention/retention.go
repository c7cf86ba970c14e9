// Package retention finds the stored tasks that their namespace's retention period closes.
//
// It walks a partition's chunks in the order in which they were written, and waits where the tasks become too young.
// So it reads what has just fallen due at once. The rest of the store is read about once a day, for tasks that are out of order.
// Everything here reads the disk, and belongs on the state lane.
package retention

import (
	"errors"
	"math"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	// A page has about 45 small tasks, or 250 keys.
	pageBytes = 16 << 10
	// A step reads pages until it has examined so many tasks.
	mostPages, enoughTasks = 16, 32
	// Most tasks are idle this long after their birth, and so are due when the walk first meets them.
	usualLife = 5 * time.Minute
	// A preview's page holds the lane for a few milliseconds.
	previewTasks, previewKeys = 100, 16_384
)

// Periods are the settings of the namespaces that have one.
type Periods []*v1.StoredRetention

// Of is nil for a namespace that has no setting.
func (ps Periods) Of(namespace string) *v1.Retention {
	if i := slices.IndexFunc(ps, func(p *v1.StoredRetention) bool { return p.Namespace == namespace }); i >= 0 {
		return ps[i].Retention
	}
	return nil
}

// Lengths lists the periods in use, in milliseconds and in order. Each needs a walk of its own.
func (ps Periods) Lengths() (lengths []uint64) {
	for _, p := range ps {
		if p.Retention.GetPeriodMs() > 0 {
			lengths = append(lengths, p.Retention.PeriodMs)
		}
	}
	slices.Sort(lengths)
	return slices.Compact(lengths)
}

// A Due task, and the command that closes it.
type Due struct {
	Task ledger.Key
	Idle *wire.Idle
}

// A Step is what a walk has found next.
type Step struct {
	Due   []Due
	Next  []byte // Where to go on. It is nil if the walk must start again.
	Waits bool   // The tasks there are too young, or there are no more yet.
	// BornMs is when the last task that it passed was born, and BehindMs how long ago that one fell due. Both are 0 if that says nothing of the rest.
	BornMs, BehindMs int64
}

// Walk goes on from a cursor, which is nil at first, for the namespaces whose period has one length.
// If it goes to the end, it passes over young tasks, and looks only at tasks' first chunks.
func Walk(store *storage.GroupState, cursor []byte, periods Periods, periodMs uint64, seen *wire.SeenTime, toTheEnd bool) (step Step, err error) {
	examined := map[ledger.Key]bool{}
	ripeMs := int64(periodMs) + min(int64(periodMs)/10, usualLife.Milliseconds())
	step.Next = cursor
	for pages := 0; pages < mostPages && len(examined) < enoughTasks && !step.Waits && err == nil; pages++ {
		page, readErr := store.ReadChunks(0, step.Next, pageBytes)
		switch {
		case errors.Is(readErr, storage.ErrNotByTime) || page.Foreign:
			return Step{Waits: true}, nil
		case readErr != nil:
			return Step{}, readErr
		}
		err = storage.EachChunk(page.Records, func(key, chunk []byte) error {
			if taskstore.IsTombstone(chunk) {
				return nil
			}
			if storage.ChunkOffset(key) == 0 {
				bornMs := ledger.BornAtMs(chunk)
				ageMs := clock.PassedMs(seen, bornMs)
				// A birth in the future, by a wrong clock, must not hold up the tasks behind it.
				step.Waits = step.Waits || !toTheEnd && page.ByTime && ageMs < ripeMs && bornMs <= seen.GetNowMs()
				if page.ByTime && !step.Waits {
					step.BornMs, step.BehindMs = bornMs, ageMs-ripeMs
				}
				if ageMs < int64(periodMs) {
					return nil
				}
			} else if step.Waits || toTheEnd {
				return nil
			}
			task, _ := taskstore.ParseTaskKey(key)
			if retention := periods.Of(task.Namespace); retention.GetPeriodMs() == periodMs && !examined[task] {
				examined[task] = true
				if idle := ledger.ExamineIdle(store, task, retention, seen).Command; idle != nil {
					step.Due = append(step.Due, Due{task, idle})
				}
			}
			return nil
		})
		if step.Waits = step.Waits || page.Next == nil; !step.Waits {
			step.Next = page.Next
		}
	}
	return step, err
}

// Preview counts what a period would make of a page of a namespace's tasks.
func Preview(store *storage.GroupState, namespace string, r *v1.PreviewRetentionRequest, seen *wire.SeenTime) *v1.PreviewRetentionResponse {
	page, keys := &v1.PreviewRetentionResponse{UnknownSpans: map[string]uint64{}}, 0
	var tasks []ledger.Key
	var lastHash uint64 = math.MaxUint64
	store.ScanKeys(taskstore.FirstKeyOf(r.FromHash), []byte{taskstore.TaskTag + 1}, func(key []byte) bool {
		hash := taskstore.RoutingHashOf(key)
		if keys++; hash > lastHash && (keys > previewKeys || len(tasks) >= previewTasks) {
			page.NextHash = hash
			return false
		}
		if task, _ := taskstore.ParseTaskKey(key); task.Namespace == namespace && (len(tasks) == 0 || task != tasks[len(tasks)-1]) {
			tasks = append(tasks, task)
		}
		lastHash = hash
		return true
	})
	for _, task := range tasks {
		switch idleness := ledger.ExamineIdle(store, task, r.Retention, seen); idleness.Ruling {
		case ledger.IdleDue:
			page.Due++
		case ledger.IdleRecent:
			page.Recent++
		case ledger.IdleBusy:
			page.Busy++
		case ledger.IdleOwnRetention:
			page.OwnRetention++
		case ledger.IdleUnknownSpan:
			page.UnknownSpans[idleness.SpanKind]++
		case ledger.IdleGone:
		}
	}
	return page
}
