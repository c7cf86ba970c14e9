package sim

import (
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// office is the people and services that keep the firm running.
type office struct {
	closed    bool
	releasing bool // an operator watches for holds
}

func statusCommand() *wire.Command {
	return &wire.Command{Kind: &wire.Command_Status{Status: &v1.StatusRequest{}}}
}

func (w *world) initCommand() *wire.Command {
	request := &v1.InitRequest{Partitions: uint32(w.partitions), Replicas: uint32(w.replicas), Predecessors: w.predecessors, Restore: strings.Join(w.predecessors, "")}
	if len(w.predecessors) > 0 {
		request.PredecessorPartitions = []uint32{uint32(len(w.pair.firstLogs.dir.Placements) - 1)}
	}
	return &wire.Command{Kind: &wire.Command_Init{Init: request}}
}

// createCluster does what an operator does: start the nodes, see that they have met, and init.
func (a *actor) createCluster() {
	a.startNodes()
	a.initNodes()
}

func (a *actor) startNodes() {
	for range a.nodes {
		a.addMachine(nodeName(0), nodeName(a.nodes-1))
	}
}

func (a *actor) initNodes() {
	first := pick(a.dice, a.machines...)
	if a.roughStart {
		a.peerWeather, a.clientWeather = weather{0.1, 0.1, 0.05}, weather{0.1, 0.1, 0.05}
	}
	a.sleep(600 * ms)
	a.demand(healWithin, func() string {
		if len(a.try(first, statusCommand(), patience).GetStatus().GetNodes()) < a.nodes {
			return "the nodes have not met"
		}
		return ""
	})
	if a.roughStart {
		// A founder that is killed before it has stored anything is as one that lost its disk.
		m := pick(a.dice, a.machines...)
		a.after(a.between(0, 10*(a.diskTime+a.netTime)), func() {
			if a.history.dir != nil {
				a.count("fault: a founder crashes")
				anyEnd(m)
				m.suspect = true
				a.forAWhile(m.start)
			}
		})
	}
	a.demand(healWithin, func() string {
		reply := a.try(first, a.initCommand(), patience)
		if reply.GetInit() == nil && reply.GetResult().GetError().GetCode() != uint32(connect.CodeAlreadyExists) || a.history.dir == nil {
			return sprintf("init gets %v", reply)
		}
		return ""
	})
	a.sleep(10 * (a.diskTime + a.netTime))
	a.peerWeather, a.clientWeather = weather{}, weather{}
	// So is one that had not yet heard of the cluster, if it crashes now.
	a.demand(healWithin, func() string {
		if slices.ContainsFunc(a.machines, func(m *machine) bool { return !m.suspect && !a.history.member(m.process) }) {
			return "a founder has not joined"
		}
		return ""
	})
}

func (w *world) openOffice() {
	for _, p := range w.providers {
		w.employ("admin", func(a *actor) {
			if a.chance(0.1) {
				a.sleep(a.between(0, a.length/2))
			}
			version := a.do(p.settings).GetSetProvider().GetVersion()
			if p.kind == lookup && a.chance(0.3) {
				a.resendOldSettings(p, version)
			}
		})
		for range 1 + w.IntN(5)/4 {
			w.spawn("worker "+p.settings.Name, func(a *actor) { a.work(p) })
		}
	}
	w.spawn("renewer", (*actor).renew)
	w.employ("admin", (*actor).administer)
}

// administer keeps the directory changing, and checks that no change is lost or read stale.
func (a *actor) administer() {
	var want []*wire.StoredKey
	before := &wire.Directory{Cluster: a.history.cluster}
	for {
		a.sleep(a.around(min(a.length/6, time.Second)))
		switch {
		case a.healed:
		case len(want) > 0 && a.chance(0.3):
			stored := pick(a.dice, want...)
			key := stored.Key
			a.insist(&wire.Command{Kind: &wire.Command_RevokeKey{RevokeKey: key.Name}})
			key.Revoked, key.Suspended, stored.Doubted = true, false, false
		case a.chance(0.3):
			a.try(pick(a.dice, a.machines...), statusCommand(), 3*patience)
		default:
			key := &wire.StoredKey{Key: &v1.Key{Name: a.unique("k")}, Hash: []byte{1}}
			a.insist(&wire.Command{Kind: &wire.Command_PutKey{PutKey: key}})
			want = append(want, key)
		}
		last := a.healed
		got := a.insist(&wire.Command{Kind: &wire.Command_ReadDirectory{ReadDirectory: &wire.ReadDirectory{}}}).Directory
		a.expectSuspensions(want, before, got)
		if before = got; !slices.EqualFunc(got.GetKeys(), want, (*wire.StoredKey).EqualVT) {
			a.fail(checkLinearizable, "the directory reads %v, though these keys were acknowledged: %v", got, &wire.Directory{Keys: want})
		}
		if last {
			return
		}
	}
}

// expectSuspensions takes two reads in turn. A recovery from a loss between them suspends every key that was there before.
// Whether it suspends a newer one depends on their order. Nothing else suspends a key.
func (w *world) expectSuspensions(want []*wire.StoredKey, before, now *wire.Directory) {
	if !w.recoveredBetween(before, now) {
		return
	}
	served := now.GetCluster() == before.GetCluster() && standby.WhyIdle(before) == "" && standby.WhyIdle(now) == ""
	for i, k := range want[:min(len(want), len(now.GetKeys()))] {
		if must := served && i < len(before.GetKeys()); !k.Key.Revoked && (must || now.Keys[i].Key.Suspended) {
			k.Key.Suspended, k.Doubted = true, true
		}
	}
}

// recoveredBetween goes by the first cluster's log for what befell it between a read and a switch.
func (w *world) recoveredBetween(before, now *wire.Directory) bool {
	if now.GetCluster() == before.GetCluster() {
		return len(now.GetCauses()) > len(before.GetCauses())
	}
	return len(now.GetCauses()) > 0 || len(w.pair.firstLogs.dir.Causes) > len(before.GetCauses())
}
