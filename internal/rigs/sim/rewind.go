package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// Some runs end with a recovery that takes the directory back, while other nodes keep newer copies
// of it and partitions keep newer plans. As after a restore, the committed history then judges nothing.

// rewind is the operator of such a recovery.
type rewind struct {
	*actor
	// What the directory has acknowledged, and must still have at the end.
	revoked []string
	bounds  map[string]uint32 // by provider
	// written has a task of each partition, from after the recovery.
	written []string
}

func newRewind(a *actor) *rewind { return &rewind{actor: a, bounds: map[string]uint32{}} }

func (a *actor) rewindDirectory() {
	r := newRewind(a)
	r.lengthenBound()
	if a.replicas == 3 && len(a.history.dir.Present()) > 3 && a.chance(0.3) {
		r.loseKeepers(r.changeSomething)
	} else {
		order := slices.Clone(a.machines)
		a.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		first := pick(a.dice, a.holders(directory.Group), order[:1+a.IntN(len(order)-1)])
		r.copyInTurn(first, r.changeSomething)
		r.putBack(pick(a.dice, nil, nil, order[:1]))
	}
	r.awaitHold()
	r.resume()
	for range 1 + a.IntN(3) {
		r.changeSomething()
	}
	r.judge()
}

// copyInTurn copies some disks, makes a change, and copies the rest.
func (r *rewind) copyInTurn(first []*machine, change func()) {
	copied := map[uint32]bool{}
	copyAll := func(machines []*machine) {
		for _, m := range machines {
			m.takeBackup()
			for _, v := range m.process.views {
				copied[v.Group()] = copied[v.Group()] || v.InGoodStanding() && v.Active()
			}
		}
	}
	copyAll(first)
	change()
	r.sleep(time.Second) // Every node stores its copy.
	copyAll(r.others(first...))
	slippedThrough := false // A group can move from disks that are copied late to ones that were copied early.
	for group := range r.history.dir.Groups() {
		slippedThrough = slippedThrough || !copied[group]
	}
	if slippedThrough || !slices.ContainsFunc(r.others(first...), r.history.present) {
		copyAll(r.machines)
	}
}

// putBack starts every node on its copy. The late ones start about when the others stop waiting for them.
func (r *rewind) putBack(late []*machine) {
	r.count("rewind: disks of different moments put back")
	r.restoring, r.restoredReplies = true, map[*wire.Reply]bool{}
	for _, m := range r.machines {
		m.cutPower()
		m.restore()
		m.restored = true
		if !slices.Contains(late, m) {
			r.after(r.between(0, 300*ms), m.start)
		}
	}
	r.sleep(300 * ms)
	if len(late) > 0 {
		r.sleep(r.between(14*time.Second, 24*time.Second))
	}
	for _, m := range r.machines {
		m.start()
		m.restored = false
	}
}

// loseKeepers stops one keeper of the directory for the time of a change, and then wipes the two others.
func (r *rewind) loseKeepers(change func()) {
	r.count("rewind: most of the directory's disks lost")
	keepers := r.holders(directory.Group)
	keepers[0].kill()
	change()
	r.sleep(time.Second)
	r.restoring, r.restoredReplies = true, map[*wire.Reply]bool{}
	for _, m := range keepers[1:] {
		m.kill()
		m.wipe()
	}
	for _, m := range keepers {
		m.start()
	}
}

// awaitHold vouches for every node, if that is what it takes for all groups to serve.
func (r *rewind) awaitHold() {
	vouchAt := r.now + 10*time.Second
	r.demand(healWithin, func() string {
		status := r.try(r.anyServer(), statusCommand(), 3*patience).GetStatus()
		if status.GetServing() && status.Directory.Serving {
			return ""
		}
		if r.now > vouchAt {
			r.count("rewind: the operator vouches")
			for _, m := range r.machines {
				r.try(m, vouchCommand(m, true), patience)
			}
			vouchAt = r.now + 10*time.Second
		}
		return sprintf("after the recovery the status is %v", status)
	})
}

// resume releases the hold, and writes to every partition. It takes the names of the nodes that the operator has stopped.
func (r *rewind) resume(stopped ...string) {
	dir := r.history.dir // Its routes are those of any version.
	for group := uint32(1); group < dir.Groups(); group++ {
		task := r.unique("t")
		for dir.Partition(task) != group {
			task = r.unique("t")
		}
		begin := &v1.BeginRequest{Task: task, Step: "s", AttemptId: r.unique("a"), LeaseMs: uint32(time.Hour.Milliseconds())}
		sentBefore := false
		r.demand(healWithin, func() string {
			released := r.try(r.anyServer(), releaseCommand(stopped...), patience).GetReleaseHold().GetPartitions()
			reply := r.try(r.anyServer(), r.command(begin), patience)
			if reply.GetResult().GetBegin() != nil {
				return ""
			}
			// A late replica may bring a further hold, which fences the attempt of an earlier try.
			isFenced := reply.GetResult().GetError().GetRefusal().GetReason() == v1.Reason_REASON_FENCED
			renews := isFenced && sentBefore && slices.Contains(released, group)
			if sentBefore = !renews; renews {
				begin = begin.CloneVT()
				begin.AttemptId = r.unique("a")
			}
			return sprintf("after the release, a Begin is answered %v", reply)
		})
		r.ask(&v1.SetTaskRequest{Task: task, Budgets: map[string]int64{budgetName: 1}})
		r.written = append(r.written, task)
	}
}

func (r *rewind) changeSomething() {
	for range 1 + r.IntN(3) {
		pick(r.dice, r.revokeKey, r.lengthenBound)()
	}
	switch dir := r.readDirectory(); {
	case r.chance(0.2) && len(r.machines) < r.nodes+2*maxNewcomers:
		var join []string
		for _, m := range dir.Present() {
			join = append(join, m.PeerAddr)
		}
		r.addMachine(join...)
	case r.chance(0.8):
		member := pick(r.dice, dir.Present()...)
		r.insist(drainCommand(r.byAddr[member.PeerAddr], member.Draining))
	}
	r.sleep(pick(r.dice, r.between(0, 500*ms), 3*time.Second))
}

func (r *rewind) readDirectory() *directory.Map {
	return directory.NewMap(r.insist(wire.ReadDirectoryCommand()).Directory)
}

func (r *rewind) revokeKey() {
	name := r.unique("key")
	r.insist(&wire.Command{Kind: &wire.Command_PutKey{PutKey: &wire.StoredKey{Key: &v1.Key{Name: name}, Hash: []byte(name)}}})
	r.insist(&wire.Command{Kind: &wire.Command_RevokeKey{RevokeKey: name}})
	r.revoked = append(r.revoked, name)
}

func (r *rewind) lengthenBound() {
	name := fmt.Sprint("rewound", r.IntN(2))
	r.serial++
	r.bounds[name] = 1000 + uint32(r.serial)
	r.ask(&v1.SetProviderRequest{Name: name, LateCallBoundMs: new(r.bounds[name])})
}

// judge demands that the nodes come to one directory, which has every change and says where the replicas are.
func (r *rewind) judge() {
	var dir *directory.Map
	r.demand(healWithin, func() string {
		dir = r.readDirectory()
		if len(directory.Plan(dir.Directory, nil)) > 0 || slices.ContainsFunc(dir.Placements, (*wire.Placement).Moving) {
			return sprintf("replicas are still to move: %v\n%v", &wire.Directory{Placements: dir.Placements}, r.try(r.anyServer(), statusCommand(), 3*patience))
		}
		for _, member := range dir.Present() {
			if what := r.byAddr[member.PeerAddr].straysFrom(dir); what != "" {
				return what
			}
		}
		return ""
	})
	for _, name := range r.revoked {
		if !slices.ContainsFunc(dir.Keys, func(k *wire.StoredKey) bool { return k.Key.Name == name && k.Key.Revoked }) {
			r.fail(checkRestore, "the revocation of %s is lost", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.bounds)) {
		if settings := dir.Settings(chores.Provider{Namespace: r.namespace, Name: name}); settings.GetLateCallBoundMs() != r.bounds[name] {
			r.fail(checkRestore, "%s was given a bound of %d ms, and has %v", name, r.bounds[name], settings)
		}
	}
	for _, task := range r.written {
		if got := r.ask(&v1.GetTaskRequest{Task: task}); len(got.GetGetTask().GetBudgets()) == 0 {
			r.fail(checkDurable, "%s was given a budget after the recovery, and now reads %v", task, got)
		}
	}
}

// straysFrom says how a member differs from what a directory says of it, if it does.
func (m *machine) straysFrom(dir *directory.Map) string {
	p := m.process
	if p == nil || p.dir == nil || !p.dir.EqualVT(dir.Directory) {
		return fmt.Sprintf("%v does not have the newest directory", m)
	}
	var held, listed []uint32
	for _, l := range p.loops {
		for _, replica := range l.Replicas() {
			if !replica.InGoodStanding() || replica.Leader() == 0 {
				return fmt.Sprintf("%v takes no part in group %d", m, replica.Group())
			}
			held = append(held, replica.Group())
		}
	}
	for group := range dir.Groups() {
		if slices.Contains(dir.Replicas(group), dir.Named(m.member.Name).Id) {
			listed = append(listed, group)
		}
	}
	if slices.Sort(held); !slices.Equal(held, listed) {
		return fmt.Sprintf("%v holds the groups %v, and is listed for %v", m, held, listed)
	}
	return ""
}
