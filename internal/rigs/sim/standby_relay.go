package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// A relay stands in for one process of intentledger standby, which needs goroutines, HTTP and files.
// It sends the nodes the same requests.
type relay struct {
	*pair
	killed bool
	links  []*relayLink
}

type relayLink struct {
	*relay
	id             uint32
	targets        []uint32
	has            map[uint32]uint64 // By target, an index of the source's log.
	read, loaded   *v1.SourceCopy
	feedsSealedFor uint64
}

func (a *actor) startRelay() *relay {
	r, routes, to := &relay{pair: a.pair}, a.pair.first.history.dir.Routes, a.history.dir
	for i, route := range routes {
		l := &relayLink{relay: r, id: route.Partition, has: map[uint32]uint64{}, read: &v1.SourceCopy{FirstHash: route.FirstHash, LastHash: math.MaxUint64}}
		if i+1 < len(routes) {
			l.read.LastHash = routes[i+1].FirstHash - 1
		}
		for target := to.PartitionAt(l.read.FirstHash); target <= to.PartitionAt(l.read.LastHash); target++ {
			l.targets = append(l.targets, target)
		}
		r.links = append(r.links, l)
		a.spawn("relay", l.follow)
		a.spawn("relay", l.followFeeds)
	}
	return r
}

// ask ends its actor once the relay has been killed, or is refused.
func (r *relay) ask(a *actor, at *world, command *wire.Command) *wire.Reply {
	client := &actor{world: at, name: a.name, yield: a.yield, resume: a.resume}
	for ; !r.killed; a.sleep(a.around(20 * ms)) {
		reply := client.try(at.ownServer(), command, pick(a.dice, patience/4, patience, 4*patience))
		switch code := connect.Code(reply.GetResult().GetError().GetCode()); {
		case !definite(reply) || r.killed:
		case code == 0:
			return reply
		case code == connect.CodeFailedPrecondition && r.moved:
			r.killed, r.takenOver = true, r.second.history.dir.Origin.Arrival != nil // The command asks its directory.
		case code == connect.CodeDataLoss && r.second.releasing:
			a.count("standby: it has lost writes, and is given up")
			r.killed, r.spoiled = true, true
		default:
			a.fail(checkSwitch, "%v is answered %v", command, reply)
		}
	}
	panic(dismissed{})
}

func (l *relayLink) askSource(a *actor, request *wire.Backup) *wire.BackupReply {
	request.Partition = l.id
	return l.ask(a, l.first, &wire.Command{Kind: &wire.Command_Backup{Backup: request}}).Backup
}

func (l *relayLink) askTarget(a *actor, request *wire.Restore) *wire.BackupReply {
	request.Copy = cmp.Or(request.Copy, &v1.CopyTasksRequest{})
	return l.ask(a, l.second, &wire.Command{Kind: &wire.Command_Restore{Restore: request}}).Backup
}

func (l *relayLink) follow(a *actor) {
	for i, target := range l.targets {
		var position *v1.LogPosition
		for _, c := range l.askTarget(a, &wire.Restore{Partition: target}).Copies {
			if c.FirstHash == l.read.FirstHash {
				position = c.Position
			}
		}
		if l.has[target] = position.GetIndex(); i == 0 || position.GetIndex() < l.read.Position.GetIndex() {
			l.read.Position = position
		}
	}
	for ; ; a.sleep(a.around(pick(a.dice, 20*ms, 200*ms))) {
		changes, whole := l.readLog(a, l.read)
		if !whole {
			changes = l.scan(a)
		}
		l.load(a, changes)
	}
}

func changesIn(entries ...[]byte) (changes []facts.Change) {
	for _, data := range entries {
		var entry facts.Entry
		if err := entry.Decode(data); err != nil {
			panic(err)
		}
		changes = append(changes, entry.Changes...)
	}
	return changes
}

func (l *relayLink) readLog(a *actor, at *v1.SourceCopy) (changes []facts.Change, whole bool) {
	for at.Position != nil {
		askedMs := firstUnixMs + a.now.Milliseconds()
		page := l.askSource(a, &wire.Backup{Kind: &wire.Backup_Log{Log: &v1.ReadLogRequest{After: at.Position, ForStandby: true}}}).Log
		if page.SealedFor != 0 && !slices.ContainsFunc(l.holds[l.id], func(h *wire.Hold) bool { return h.SealedFor == page.SealedFor }) {
			a.fail(checkSwitch, "partition %d shows a seal that it has not committed", l.id)
		}
		if page.Compacted {
			break
		}
		if changes, at.Position = append(changes, changesIn(page.Entries...)...), page.Last; page.Current {
			at.WholeBeforeMs, at.Floors, at.SealedFor = askedMs, page.Floors, page.SealedFor
			return changes, true
		}
	}
	return nil, false
}

// scan reads every task, and the log meanwhile.
func (l *relayLink) scan(a *actor) (changes []facts.Change) {
	a.count("standby: a partition is scanned")
	read := func(request *v1.ReadTasksRequest) *v1.ReadTasksResponse {
		return l.askSource(a, &wire.Backup{Kind: &wire.Backup_Tasks{Tasks: request}}).Tasks
	}
	request := &v1.ReadTasksRequest{MinIndex: l.read.Position.GetIndex()}
	if l.read.Position != nil {
		read(&v1.ReadTasksRequest{MinIndex: request.MinIndex, Continues: l.read.Position})
	}
	for more := true; more; more = request.From != nil {
		page := read(request)
		if request.From == nil {
			l.read.Position, request.MinIndex = page.Stored, page.Stored.Index
		}
		logged, whole := l.readLog(a, l.read)
		if !whole {
			return l.scan(a)
		}
		changes, request.From = slices.Concat(changes, changesIn(page.Entry), logged), page.Next
	}
	rank := func(c facts.Change) uint64 {
		if taskstore.IsTombstone(c.Facts) {
			return 0
		}
		return 1 + c.Offset
	}
	slices.SortStableFunc(changes, func(x, y facts.Change) int { return cmp.Compare(rank(x), rank(y)) })
	return changes
}

func (l *relayLink) load(a *actor, changes []facts.Change) {
	reached := l.read.CloneVT()
	for _, target := range l.targets {
		request := &wire.Restore{Partition: target, Copy: &v1.CopyTasksRequest{Reached: reached, AfterIndex: l.has[target]}}
		for _, c := range changes {
			if a.history.dir.Partition(c.Task) == target {
				request.Changes = append(request.Changes, &wire.RestoredFacts{Namespace: c.Namespace, Task: c.Task, Offset: c.Offset, Facts: c.Facts})
			}
		}
		l.askTarget(a, request)
		l.has[target] = max(l.has[target], reached.Position.Index)
	}
	l.loaded = reached
}

func (l *relayLink) followFeeds(a *actor) {
	for pages := (&wire.ArchivePages{Source: l.id}); hasKeys(a.result.Seed); a.sleep(a.around(pick(a.dice, 20*ms, 200*ms))) {
		ends := l.askTarget(a, &wire.Restore{Partition: l.targets[0], Events: pages}).Events
		l.feedsSealedFor = pages.SealedFor
		pages = l.askSource(a, &wire.Backup{Kind: &wire.Backup_Events{Events: ends}}).Events
	}
}

// copyCatalog returns the first cluster's directory.
func (r *relay) copyCatalog(a *actor) *wire.Directory {
	d := r.ask(a, r.first, wire.ReadDirectoryCommand()).Directory
	if d.Departure.GetState() != standby.Moved {
		r.ask(a, r.second, &wire.Command{Kind: &wire.Command_CopyCatalog{CopyCatalog: &v1.CopyCatalogRequest{Catalog: directory.NewMap(d).Catalog(), Version: d.Version}}})
	}
	return d
}

// await reports whether every link has come so far in time.
func (r *relay) await(a *actor, within time.Duration, reached func(*relayLink) bool) bool {
	for until := a.now + within; a.now < until && !r.killed; a.sleep(10 * ms) {
		if !slices.ContainsFunc(r.links, func(l *relayLink) bool { return !reached(l) }) {
			return true
		}
	}
	return false
}

func isLoaded(l *relayLink) bool { return l.loaded != nil }

// runRelay returns when the process has ended.
func (a *actor) runRelay(life func(*relay, *actor)) {
	r := a.startRelay()
	a.spawn("relay", func(a *actor) {
		life(r, a)
		r.killed = true
	})
	for !r.killed && !r.takenOver {
		a.sleep(20 * ms)
	}
	r.killed = true
}

func (a *actor) followForAWhile() {
	a.runRelay(func(r *relay, a *actor) {
		r.copyCatalog(a)
		r.await(a, time.Hour, isLoaded)
		a.sleep(a.between(0, r.first.length/2))
	})
}

func (a *actor) followNowAndThen() {
	for ; !a.pair.moved && !a.pair.spoiled; a.sleep(a.between(0, 2*time.Second)) {
		a.followForAWhile()
	}
}

// switchOver runs the command until it has succeeded. It may keep the standby's disks from just before that opens.
func (a *actor) switchOver(keepsDisks bool) {
	for ; !a.pair.takenOver && (!a.pair.spoiled || standby.Leaves(a.pair.first.history.dir.Departure)); a.sleep(a.between(0, 300*ms)) {
		a.runRelay(func(r *relay, a *actor) {
			if d := r.move(a); d.GetState() == standby.Moved {
				if r.stumble(a); keepsDisks && len(r.opened) == 0 {
					a.sleep(time.Second) // So that every node has stored the directory.
					a.copyDisksNow()
				}
				r.ask(a, r.second, arriveCommand(d.Number))
				r.takenOver = true
				a.count("standby: it has taken over")
			}
		})
	}
}

func (r *relay) move(a *actor) *v1.Departure {
	d := r.copyCatalog(a)
	depart := func(state v1.DepartureState) {
		r.stumble(a)
		request := &v1.DepartRequest{
			State: state, Number: d.Departure.GetNumber(), To: &v1.Successor{Cluster: a.history.cluster}, PauseMs: pick[uint32](a.dice, 50, 300, 1000, 5000),
		}
		d = r.ask(a, r.first, &wire.Command{Kind: &wire.Command_Depart{Depart: request}}).Directory
		a.count("standby: asked for " + state.String() + ", and is " + d.Departure.GetState().String())
	}
	if d.Departure.GetState() == standby.Moved || !r.await(a, 5*time.Second, isLoaded) {
		return d.Departure
	}
	depart(standby.Sealing)
	r.stumble(a)
	number, hasFeeds := d.Departure.Number, len(r.copyCatalog(a).Feeds) > 0
	if r.await(a, 2*time.Second, func(l *relayLink) bool {
		return l.loaded.SealedFor == number && (!hasFeeds || l.feedsSealedFor == number)
	}) {
		depart(standby.Moved)
	}
	return d.Departure
}

// stumble comes between the steps of a switch. It may kill or pause the command, or strike either cluster.
func (r *relay) stumble(a *actor) {
	switch at := pick(a.dice, r.first, r.second); {
	case a.healed:
	case a.chance(0.1):
		a.count("standby: the command of a switch is killed")
		r.killed = true
	case a.chance(0.1):
		a.sleep(a.holdUp())
	case a.chance(0.3) && len(at.faults) > 0:
		a.count("standby: a fault is aimed at a switch")
		at.spawn("nemesis", func(a *actor) {
			if !a.healed {
				pick(a.dice, a.faults...).strike(a, cmp.Or(a.history.leader(a.anyGroup()), a.machines[0]))
			}
		})
	}
}
