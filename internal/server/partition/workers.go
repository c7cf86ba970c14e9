package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

// workersSeen is what the owner of a provider's chores has learnt from its polls.
type workersSeen struct {
	cancellerAt   time.Duration // when one that can cancel last polled, or this leader first looked
	cancellerSeen bool          // by this leader, whose copy of the directory may not show it yet
	telling       bool          // the directory is being told
}

// noteWorker keeps the directory's word on whether a provider's workers can cancel.
func (l *leadership) noteWorker(p chores.Provider, poll *v1.PollChoresRequest) {
	now, seen := l.host.Now(), l.workers[p]
	says, stored := wire.Cancels_CANCELS_NO, l.host.Cancels(p)
	if !poll.CannotCancel {
		says, seen.cancellerAt, seen.cancellerSeen = wire.Cancels_CANCELS_YES, now, true
	}
	hadCanceller := stored == wire.Cancels_CANCELS_YES || seen.cancellerSeen
	tooSoon := poll.CannotCancel && hadCanceller && now-seen.cancellerAt < chores.CancellersAwayFor
	mayMissOthers := poll.CannotCancel && hadCanceller && l.standsInFor(p) // In a split they may poll the queue's own partition.
	if says == stored || tooSoon || mayMissOthers || seen.telling {
		return
	}
	seen.telling = true
	provider := &wire.Provider{Namespace: p.Namespace, Settings: &v1.SetProviderRequest{Name: p.Name}, Cancels: says}
	l.host.Send(&wire.Command{Kind: &wire.Command_WorkerSeen{WorkerSeen: provider.CloneVT()}}, func(*wire.Reply) { seen.telling = false })
}

func (p *Partition) cannotCancel(namespace, provider string) bool {
	return p.host.Cancels(chores.Provider{Namespace: namespace, Name: provider}) == wire.Cancels_CANCELS_NO
}

// Cancels implements chores.Source.
func (l *leadership) Cancels(p chores.Provider) wire.Cancels { return l.host.Cancels(p) }
