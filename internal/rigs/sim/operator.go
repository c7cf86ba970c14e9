package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// What an operator may do at a bad time. None of it is needed for the cluster to heal.

// maxNewcomers bounds the nodes that join in one run.
const maxNewcomers = 3

// addNode gives it every member to join through, because any of them may be removed meanwhile.
func (a *actor) addNode(*machine) {
	var join []string
	for _, m := range a.history.dir.Present() {
		join = append(join, m.PeerAddr)
	}
	if len(a.machines) < a.nodes+maxNewcomers {
		a.addMachine(join...)
	}
}

func drainCommand(m *machine, undo bool) *wire.Command {
	return &wire.Command{Kind: &wire.Command_Drain{Drain: &v1.DrainRequest{Node: m.member.Name, Undo: undo}}}
}

func removeCommand(m *machine) *wire.Command {
	return &wire.Command{Kind: &wire.Command_Remove{Remove: &v1.RemoveRequest{Node: m.member.Name}}}
}

// drainNode ends in a change of mind, or in the node's removal. A removed node keeps running.
func (a *actor) drainNode(m *machine) {
	if len(a.history.dir.Present()) <= a.replicas {
		a.addNode(m)
	}
	a.employ("operator", func(a *actor) {
		until := func(command *wire.Command) {
			for !a.healed && a.insist(command).Result.GetError() != nil {
				a.sleep(a.around(400 * ms))
			}
		}
		until(drainCommand(m, false))
		if a.chance(0.7) {
			a.sleep(a.between(0, 2*time.Second))
			a.insist(drainCommand(m, true))
		} else {
			former := m.copyDisk()
			if until(removeCommand(m)); a.rejoins {
				a.bringBack(m, former)
			}
		}
	})
}

// bringBack starts a removed node on an empty disk, and later on one from before its removal.
func (a *actor) bringBack(m *machine, former *backup) {
	if a.sleep(a.between(0, time.Second)); a.healed || !a.history.removed(m) {
		return
	}
	anyEnd(m)
	m.wipe()
	m.start()
	if a.sleep(a.between(0, 3*time.Second)); a.mayLoseData(m) {
		anyEnd(m)
		m.backup = former
		m.restore()
		a.forAWhile(m.start)
	}
}

// vouchNeedlessly speaks for a disk that has in fact lost nothing, which must do no harm beyond a hold.
func (a *actor) vouchNeedlessly(m *machine) {
	m.cutPower()
	m.start()
	a.sleep(a.between(0, 4*(a.netTime+a.diskTime)))
	if m.process != nil && !slices.ContainsFunc(a.machines, func(m *machine) bool { return m.suspect }) {
		// Past the network, because a late copy might meet a disk that has lost something.
		m.process.submit(vouchCommand(m, true), func(*wire.Reply) {})
		a.releaseHolds()
	}
}

func vouchCommand(m *machine, accept bool) *wire.Command {
	return &wire.Command{Kind: &wire.Command_Vouch{Vouch: &v1.VouchRequest{Node: m.member.Name, AcceptDataLoss: accept}}}
}

// present reports whether the newest directory counts the machine as a member.
func (h *history) present(m *machine) bool { return h.dir.Named(m.member.Name) != nil }

func (h *history) removed(m *machine) bool {
	return !h.present(m) && slices.ContainsFunc(h.dir.Members, func(was *v1.Member) bool { return was.Name == m.member.Name })
}
