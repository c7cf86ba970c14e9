package main

// ruleBugs are in the rules that keep the ledger from causing a wrong effect.
var ruleBugs = []bug{
	{"an unread claim that falls in doubt", []edit{
		{"ledger/attempt.go", "c.flags.has(flagUnread) &&", "false &&"},
		{"ledger/unsent.go", "return c != nil &&", "return false && c != nil &&"},
	}},
	{"a late unread that undoes a read", []edit{
		{"ledger/mark.go", "case !c.flags.has(flagRead | flagConfirmed):", "default:"},
	}},
	{"a grant that hides its provider's need of the token", []edit{
		{"partition/judge.go", "= settings.GetNeedsToken()", "= settings == nil"},
	}},
	{"a node that goes by its own wrong clock", []edit{
		{"clock/clock.go", "return (uptime + time.Duration(o)).Milliseconds()", "return wallMs"},
	}},
	{"a chore that shows an old claim as new", []edit{
		{"partition/leadership.go", "c.SearchOnly = c.SearchOnly ||", "c.ClaimedAtMs = l.UnixMs()\nc.SearchOnly = c.SearchOnly ||"},
	}},
	{"a step that stays done when its own effect is cancelled", []edit{
		{"ledger/links.go", "countsOnIt := s.done() || s.live()", "countsOnIt := s.live()"},
	}},
	{"a step that stays done when an effect it was handed is cancelled", []edit{
		{"ledger/attempt.go", "x.link(s, linkRelies, c)", "_ = c"},
	}},
	{"an effect with two successors", []edit{
		{"ledger/undone.go", "for _, at := range s.linked(linkRival) {", "for _, at := range s.linked(linkRival)[:0] {"},
	}},
	{"a bound that an old worker shortens", []edit{
		{"directory/providers.go", "asked.Version == current.Version {", "asked.Version <= current.Version {"},
	}},
	{"a new leader that starts the bound again", []edit{
		{"chores/tracker.go", "d.since = now - time.Duration(c.WaitedMs)*time.Millisecond", "d.since = now"},
	}},
	{"a leader that logs more doubt than has passed", []edit{
		{"chores/notes.go", "uint64((now - d.since).Milliseconds())", "uint64(now.Milliseconds())"},
	}},
	{"a cancellation that waits for a worker that cannot cancel", []edit{
		{"partition/workers.go", "== wire.Cancels_CANCELS_NO\n", "== wire.Cancels_CANCELS_NO && false\n"},
	}},
}
