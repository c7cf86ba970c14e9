package main

import "slices"

// A bug is a few replacements of exact text in the shipping code.
type bug struct {
	name  string
	edits []edit
}

// An edit's old text must occur exactly once in its file, which is under internal/server/, and lie in a function's body.
type edit struct{ file, old, new string }

var bugs = append([]bug{
	// The disk.
	{"acknowledging before fsync", []edit{
		{"replica/unsynced.go", "r.host.AfterSync(r.oldestIsSynced)", "r.oldestIsSynced()"},
	}},
	{"a leader that counts its own unsynced copy", []edit{
		{"replica/raft.go", "r.raft.Staged(m)", "r.deliver(m.Responses)\nm.Responses = nil"},
	}},
	{"a steady leader that counts its own unsynced copy", []edit{
		{"replica/direct.go", "r.storeDirectly(entries, ack)", "r.storeDirectly(entries, ack)\nr.respond(r.raft.Acknowledge(ack))"},
	}},
	{"a steady leader that commits with a minority", []edit{
		{"replica/raftdriver/lead.go", "l.holders(s.match) > l.voters/2", "l.holders(s.match) >= l.voters/2"},
	}},
	{"a log that skips its fsync", []edit{
		{"storage/writer.go", "return w.segment.file.Sync()", "if w.offset > 0 {\nreturn nil\n}\nreturn w.segment.file.Sync()"},
	}},
	{"compacting ahead of the durable state", []edit{
		{"replica/checkpoint.go", "return min(r.durable, r.pinnedIndex())", "return min(r.saved, r.pinnedIndex())"},
	}},
	{"an applied index saved apart from its state", []edit{
		{"replica/checkpoint.go", "return r.state.Write(batch, mark) }", "_ = r.state.Write(r.state.NewBatch(), mark); return r.state.Write(batch, mark) }"},
	}},
	{"a snapshot that leaves the old state in memory", []edit{
		{"replica/snapshot.go", "r.machine.Load()\n", ""},
	}},

	// Disks that come back.
	{"an old disk voting", []edit{
		{"replica/standing/standing.go", "start.Trust == Witnessed && stored.Vouched", "stored.Vouched"},
	}},
	{"an empty disk voting", []edit{
		{"replica/standing/standing.go", "s.vouched = start.Trust == Founding ||", "s.vouched = start.Trust == Founding || s.blank ||"},
		{"replica/standing/standing.go", "return !s.blank\n", "return true\n"},
	}},
	{"voting below the floor", []edit{
		{"replica/standing/standing.go", "if Behind(candidate, floor) {", "if false && Behind(candidate, floor) {"},
	}},
	{"a witness that vouches for a replica that was waiting", []edit{
		{"replica/standing/standing.go", "start.Trust == Witnessed && stored.Vouched", "start.Trust == Witnessed"},
	}},
	{"committing before the leader's own sync during a move", []edit{
		{"replica/acks.go", "hold := accepts &&", "hold := false && accepts &&"},
	}},
	{"a leader that counts on entries that were lost", []edit{
		{"replica/acks.go", "return beat.Match > 0 &&", "return false &&"},
	}},
	{"a member's old process that is listened to", []edit{
		{"replica/standing/starts.go", "return start != 0 && start < s.startOf(from)", "return false"},
		{"replica/standing/starts.go", "superseded = s.OwnStart() != before", "superseded = false && s.OwnStart() != before"},
	}},
	{"starts that are forgotten in a restart", []edit{
		{"replica/standing/standing.go", "\ts.starts = stored.KnownStarts\n",
			"s.starts = slices.DeleteFunc(stored.KnownStarts, func(start *wire.Start) bool { return start.Member != s.self })\n"},
	}},
	{"a superseded replica that keeps its standing", []edit{
		{"replica/standing/starts.go", "\t\ts.vouched = false\n", ""},
	}},

	// Members.
	{"a Config appended without the commit index beside it", []edit{
		{"replica/lag.go", "changing = changing || e.GetType() == pb.EntryConfChangeV2", ""},
		{"replica/messages.go", "r.learnCommitted(from, in.Applied)", ""}, // which would mostly hide it
	}},
	{"a Config taken for current before its plan is settled", []edit{
		{"replica/members/placement.go", " && c.GetSettled()", ""},
	}},

	// Leaders and routing.
	{"a stale leader's read", []edit{
		{"partition/serve.go", "== ledger.Reads {\n\t\tp.read(q)", "== ledger.Reads {\n\t\tp.Read(q)"},
	}},
	{"an unknown outcome reported as a refusal", []edit{
		{"shard/router.go", "default:\n\t\tc.Fail(connect.CodeUnavailable, \"no majority of", "default:\n\t\tc.Fail(connect.CodeFailedPrecondition, \"no majority of"},
	}},
	{"an expiry by the leases of an old term", []edit{
		{"partition/partition.go", "p.lead = nil\n", "p.lead = nil\nplantedMemory.Store(p, lead)\n"},
		{"partition/partition.go", "p.waiters.tick(now)", "p.waiters.tick(now)\nfor old, ok := plantedMemory.Load(p); ok && !old.(*leadership).leases.Check(now); {\n}"},
	}},
	{"a paused leader that expires every lease", []edit{
		{"loop/clock.go", "c.Now += min(gap, longestGap)", "c.Now += gap"},
		{"shard/shard.go", "s.resumed()", "_ = s.resumed"},
	}},
	{"an answer meant for an earlier start of the node", []edit{
		{"shard/forward.go", " && a.Run == s.Run", ""},
	}},
	{"a parked call that is dropped when its leader steps down", []edit{
		{"partition/waiters.go", "w.request.Bounce()", "_ = w"},
	}},

	// A leader that runs ahead.
	{"a deposed leader that keeps what it judged", []edit{
		{"replica/fold.go", "r.dropUncommitted()\n\tr.stale = true", "r.dropUncommitted()\n\tr.stale = false"},
	}},
	{"a read that shows what is not committed", []edit{
		{"partition/serve.go", "e != nil && e.Uncommitted == 0", "e != nil"},
	}},
	{"a checkpoint of what is not committed", []edit{
		{"replica/checkpoint.go", "if len(r.proposals) == 0 {", "if true {"},
	}},
	{"a rewind beside a checkpoint that is being written", []edit{
		{"replica/fold.go", "!r.stale || r.writing ||", "!r.stale ||"},
	}},

	// Releases.
	{"a level that rises before every member knows it", []edit{
		{"directory/level.go", "; !member.Removed {", "; !member.Removed && known.level != 0 && now-known.at <= levelKnownFor {"},
		{"directory/level.go", "if all.aliveAt < all.since ||", "if all.level == math.MaxUint32 ||"},
	}},
	{"a node that goes on at a level that it does not know", []edit{
		{"shard/level.go", "return level <= s.Level", "return true"},
		{"node/control.go", "s.n.Knows(level) })\n\t\treturn\n", "s.n.Knows(level) })\n"},
	}},
	{"a follower that puts its own release's lease in a fact", []edit{
		{"ledger/follow.go", "t.folder().refold(&f, t.env.Observer)", "f.leaseMs = min(f.leaseMs, 2000)\nt.folder().refold(&f, t.env.Observer)"},
	}},

	// Restores.
	{"a held partition that begins attempts", []edit{
		{"partition/judge.go", "GetBegin() != nil && p.tasks.Env.Held:", "GetBegin() != nil && false:"},
	}},
	{"a hold that only the restored replica knows of", []edit{
		{"replica/replica.go", "r.OweHold(cause)", "_ = cause"},
	}},
	{"a hold that leaves attempts running", []edit{
		{"partition/hold.go", "left -= e.Task.FenceSome(j.unixMs, left)", ""},
	}},
	{"epochs that are issued again after a restore", []edit{
		{"ledger/hold.go", "max(s.epoch, t.floor()) + 1", "s.epoch + 1"},
	}},
	{"a cancellation that goes out during a hold", []edit{
		{"partition/events.go", "if cancels && l.committedHold", "if false && cancels && l.committedHold"},
		{"ledger/hand_out.go", "if x.env.Held {", "if false {"},
	}},

	// The protocol. The simulator's model shares these bugs, so only the outside checks see them.
	{"no epoch check", []edit{
		{"ledger/outcome.go", "case own && s.runs(a.Epoch) && (c.state == claimed ||", "case own && (c.state == claimed ||"},
		{"ledger/outcome.go", "if r.Finish && x.mayFinishWith(s, r) {", "if r.Finish && s.runs(a.Epoch) && x.mayFinishWith(s, r) {"},
	}},
	{"ABSENT voiding at once", []edit{
		{"ledger/settle.go", "is == inDoubt && s.PastBound &&", "is == inDoubt &&"},
	}},
	{"a late-call bound that is cut short", []edit{
		{"chores/duty.go", "return d.since + d.link.bound", "return d.since + d.link.bound/2"},
	}},
	{"finishing with a claim in doubt", []edit{
		{"ledger/attempt.go", "return s.pending == 0 && len(t.stillOwed(s)) == 0", "return len(t.stillOwed(s)) == 0"},
	}},
	{"no gate", []edit{
		{"ledger/claim.go", "return gate.Shut()", "_, _ = resolved, ownResolved\nreturn false"},
	}},
	{"slots that must match rather than overlap", []edit{
		{"ledger/claim.go", "if len(v.others) > 0 {\n\t\treturn claimOverlaps", "if slices.ContainsFunc(v.others, func(c *claim) bool { return c.slot == v.slot }) {\nreturn claimOverlaps"},
	}},
	{"a budget that forgets reservations", []edit{
		{"ledger/budgets/budgets.go", "total := a.Reserved\n", "var total Sum\n"},
	}},
	{"a close that leaves attempts running", []edit{
		{"ledger/closing.go", "return t.closure != nil && t.live.Len() > 0", "return false"},
	}},
	{"a close that skips an effect", []edit{
		{"ledger/closing.go", "t.closure.cursor = t.lastEffect", "t.closure.cursor = max(t.lastEffect, 1) - 1"},
	}},
	{"a close that cancels the oldest effect first", []edit{
		{"ledger/unwind.go", "next = c\n\t\t\t\tbreak\n\t\t\t}", "next = c\n}\nif next != nil {\ncontinue\n}"},
	}},
	{"a tombstone with a claim still open", []edit{
		{"ledger/tombstone.go", " || t.active.count > 0", ""},
	}},
	{"a tombstone that is lost when it leaves memory", []edit{
		{"ledger/tombstone.go", "w.Put(taskstore.ChunkKey(t.key, 0), c.Buf)", "w.Delete(taskstore.ChunkKey(t.key, 0))"},
	}},
}, slices.Concat(shardBugs, damageBugs, ruleBugs, tourBugs, stepBugs, recoveryBugs)...)
