package sim

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// A node learns within this time that a peer which it hears cannot hear it.
const cutIsKnownAfter = 4 * time.Second

func hasCutLink(seed uint64) bool { return seed%7 == 3 }

// cutLink cuts both directions between two machines.
func (w *world) cutLink(a, b *machine) (mend func()) {
	out, in := w.cut([]*machine{a}, []*machine{b}), w.cut([]*machine{b}, []*machine{a})
	return func() { out(); in() }
}

// cutLinkForGood cuts one link, perhaps in one direction only, for as long as faults strike. First
// it demands that both its ends still serve every partition.
func (a *actor) cutLinkForGood() {
	if a.roughStart { // A founder may have lost its disk, and then needs to hear all its peers.
		return
	}
	from := pick(a.dice, a.machines...)
	to := pick(a.dice, a.others(from)...)
	a.demand(healWithin, a.laggingReplica)
	a.tracef(a.name, "the link from %v to %v is cut for good", from, to)
	a.count("fault: a link is cut for good")
	if a.chance(0.5) {
		a.mendAfter(time.Hour, a.cutLink(from, to))
	} else {
		a.mendAfter(time.Hour, a.cut([]*machine{from}, []*machine{to}))
	}
	for _, home := range []*machine{from, to} {
		for _, route := range a.history.dir.Routes {
			a.demandServiceThrough(home, route.Partition)
		}
	}
}

func (a *actor) demandServiceThrough(home *machine, group uint32) {
	task := a.unique("r")
	for a.history.dir.Partition(task) != group {
		task = a.unique("r")
	}
	a.demand(2*cutIsKnownAfter, func() string {
		if reply := a.try(home, a.command(&v1.GetTaskRequest{Task: task}), patience); !definite(reply) {
			return sprintf("%v answers a read of partition %d with %v", home, group, reply)
		}
		return ""
	})
}
