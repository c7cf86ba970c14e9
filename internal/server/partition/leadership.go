package partition

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/leases"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// leadership is the leader's soft state. A new leader builds it again from the live tasks.
type leadership struct {
	*Partition
	term uint64
	// id is the applied index at which this began. Unlike the term, it differs for each
	// leadership of the partition.
	id uint64

	judging *judgement // during Judge
	// A dormant leader serves no client, and has no leases or chores. See mayWake.
	dormant bool

	leases *leases.Table

	timeouts timers[*waiter]

	tracker *chores.Tracker
	owning
	// yieldsUntil is when a hand-over that has not ended this leadership has failed.
	yieldsUntil time.Duration
	beganAt     time.Duration
	// toldOfChores says that the last leader named all the chores that were with workers.
	toldOfChores   bool
	readBackAtTick uint64

	stuck     stuck
	searches  tokenSearches
	feedWork  feedWork
	indexWork indexWork
	sweep     sweep
	spellings spellingSweep
	service   service
	previews  []preview
	lastPage  keptPage
}

func newLeadership(p *Partition, term uint64) *leadership {
	l := &leadership{
		Partition: p,
		term:      term,
		beganAt:   p.host.Now(),
		id:        p.replica.Applied().Index,
		stuck:     newStuck(p.host),
		owning:    owning{queues: map[chores.Provider]*ownedQueue{}, workers: map[chores.Provider]*workersSeen{}},
	}
	p.tasks.Env.Level = p.level() // A hold fences tasks before any request has set it.
	l.leases = leases.New(p.host, l)
	l.tracker = chores.NewTracker(p.replica.Group(), l.id, l)
	return l
}

// Claim implements chores.Source.
func (l *leadership) Claim(task ledger.Key, token string) (c *v1.Claim, onlyCalledOff bool) {
	t := &l.tasks.Get(task).Task
	c = t.Claim(token)
	if c != nil {
		// A repeat of a pending call would only replay its first answer. That of one item of a batch
		// would be a new call, unless the provider has a key for the item.
		unkeyed := c.Grouped && !l.Settings(chores.Provider{Namespace: task.Namespace, Name: c.Provider}).GetKeysPerItem()
		// A repeat of a void claim's call would make the effect that the ledger has taken never to exist.
		void := c.State == v1.ClaimState_CLAIM_STATE_VOID
		unsafe := void || c.Pending || unkeyed || l.tasks.Env.Restored(task.Name, c.Fence) || ledger.StampedInFuture(c.ClaimedAtMs, l.UnixMs())
		onlyCalledOff = c.SearchOnly && !unsafe && !c.AmountUnknown && t.CalledOff(token)
		c.SearchOnly = c.SearchOnly || unsafe || t.MayBeUnsent(token)
	}
	return c, onlyCalledOff
}

// Watched implements chores.Source.
func (l *leadership) Watched(task ledger.Key, token string) bool {
	return l.tasks.Get(task).Task.Watched(token)
}

// mostReadBack bounds what one tick's chores, or one page of waiting claims, read from the shelf.
const mostReadBack = 2 << 20

// HasReadEnough implements chores.Source.
func (l *leadership) HasReadEnough() bool { return l.tasks.ReadBack()-l.readBackAtTick > mostReadBack }

// UnixMs implements chores.Source.
func (l *leadership) UnixMs() int64 { return l.host.UnixMs() }

// Moving implements chores.Source.
func (l *leadership) Moving(task ledger.Key, token string) bool {
	e := l.tasks.Get(task)
	return e.Uncommitted > 0 && e.Task.ClaimMovedFrom(token, e.CommittedEnd)
}

// standsInFor reports whether a provider's queue is here only while another partition does not serve.
func (l *leadership) standsInFor(p chores.Provider) bool {
	return !l.host.Holds(l.replica.Group(), p.Name)
}

// awaitsWorkers reports whether workers may have chores that this leader has not heard of.
func (l *leadership) awaitsWorkers() bool {
	return !l.toldOfChores && l.host.Now() < l.beganAt+chores.AwaitWorkersFor
}

func (l *leadership) handOff(by time.Duration) *wire.Handoff {
	l.yieldsUntil = by
	handoff := &wire.Handoff{Incomplete: l.awaitsWorkers(), Outages: l.tracker.HandOverOutages(l.host.Now())}
	for _, p := range l.providers {
		out := l.queues[p].Yield(by)
		if len(out.Ids) > 0 {
			out.Namespace, out.Provider = p.Namespace, p.Name
			handoff.Providers = append(handoff.Providers, out)
		}
	}
	return handoff
}

func (l *leadership) inherit(handoff *wire.Handoff) {
	l.toldOfChores = handoff != nil && !handoff.Incomplete
	for _, outage := range handoff.GetOutages() {
		l.tracker.InheritOutage(l.host.Now(), outage)
	}
	for _, out := range handoff.GetProviders() {
		l.queue(out.Namespace, out.Provider).Inherit(out)
	}
}

func (l *leadership) poll(q *call.Request, asked *v1.PollChoresRequest) {
	now := l.host.Now()
	request := asked.CloneVT()
	request.WaitMs = uint32(max(q.WaitUntil-now, 0).Milliseconds())
	waited := time.Duration(asked.WaitMs-min(request.WaitMs, asked.WaitMs)) * time.Millisecond
	w := &waiter{request: q}
	if q.Command.Unparked && len(asked.Working) == 0 {
		w.comeBackMs, request.WaitMs = min(asked.WaitMs, longestAbsenceMs), 0
	}
	l.hold(w, never) // the queue keeps the time
	queue := l.queue(q.Command.Namespace, asked.Provider)
	abandon := queue.Poll(now, waited, request, func(batch *v1.PollChoresResponse) {
		l.stuck.pollEnded(l.host.Now(), q.Command.Namespace, asked.Provider)
		if queue.HasChores() {
			w.comeBackMs = min(w.comeBackMs, absenceBesideChoresMs)
		}
		l.answerPoll(w, batch)
	})
	w.abandon = abandon
	if len(asked.Working) == 0 {
		l.noteWorker(chores.Provider{Namespace: q.Command.Namespace, Name: asked.Provider}, asked)
	}
}

func (l *leadership) tickChores(now time.Duration) {
	l.readBackAtTick = l.tasks.ReadBack()
	if l.replay == nil { // The tracker takes all claims until its first Flush for those of an earlier leader.
		l.tracker.WeighPiles(now, l.replica.Writes().SpareMemory, l.leases.Live())
		for _, note := range l.tracker.Notes(now) {
			l.propose(call.For(note))
		}
		l.announce(l.tracker.Flush(now))
	}
	l.tickQueues(now)
}

func (l *leadership) announce(announcements []*wire.Command) {
	for _, command := range announcements {
		l.host.Send(command, func(reply *wire.Reply) {
			if l.lead == l {
				l.tracker.Answered(l.host.Now(), command, reply.Ack)
			}
		})
	}
}

func (l *leadership) status() *v1.StatusResponse {
	status := &v1.StatusResponse{Partitions: []*v1.PartitionStatus{{
		Replicas: []*v1.ReplicaStatus{{LiveAttempts: uint64(l.leases.Live())}},
		Hold:     l.shownHold(), SealedFor: l.committedHold.SealedFor,
	}}}
	for _, p := range l.providers {
		if queued, out, limit := l.queues[p].Status(); queued+out > 0 {
			status.Providers = append(status.Providers, &v1.ProviderStatus{
				Namespace: p.Namespace, Name: p.Name,
				Queued: uint64(queued), BatchesOut: uint64(out), Limit: uint64(limit),
			})
		}
	}
	for p, lasted := range l.tracker.Outages(l.host.Now()) {
		status.Providers = append(status.Providers, &v1.ProviderStatus{Namespace: p.Namespace, Name: p.Name, OutageMs: uint64(max(lasted.Milliseconds(), 1))})
	}
	return status
}
