package main

// firstSeedWithStays is where the simulator's seeds with accounts begin.
const firstSeedWithStays = 9_000_000_000

// accountBugs are the mistakes that journal/accounts.md planted in the design's model, and some that only the code can have.
var accountBugs = []bug{
	{"accounts: a row is freed on a timer", []edit{
		{"accounts/book.go", "\treply.Open = make(", `for _, line := range slices.Sorted(maps.Keys(b.rows)) {
			if r := b.rows[line]; b.host.Now()-r.since > remindAfter/2 {
				r.count = b.recountLine(parseLine(line), r.count, count{all: r.all - r.asked})
				b.table.Put(b.countKey(familyRow, line), encode(r.code))
			}
		}
		reply.Open = make(`},
	}},
	{"accounts: a yes before its commit", []edit{
		{"partition/judge.go", "v.reply = p.desk.Judge(command.GetAccountMail())", "v.request.Answer(p.desk.Judge(command.GetAccountMail()))\nv.request.Owner = nil"},
		{"call/call.go", "if q.state == Answered {", "if q.state == Answered && q.Owner == nil {\nreturn\n} else if q.state == Answered {"},
	}},
	{"accounts: no reminder", []edit{
		{"accounts/accounts.go", "d.book.remind(now)", ""},
	}},
	{"accounts: a serial that is forgotten with the rows", []edit{
		{"accounts/book.go", "mail.Number <= from.number;", "mail.Number <= from.number && len(b.rows) > 0;"},
	}},
	{"accounts: an old yes counts for a new ask", []edit{
		{"accounts/petition.go", "if a.sentIn != sent {", "if a.state == unasked {"},
	}},
	{"accounts: a statement leaves out an uncommitted grant", []edit{
		{"accounts/teller.go", "l.held, l.changedIn = after, t.judged+1", `if after > before && !l.out && !l.queued && t.reported && !t.host.Held() {
			l.route.queue = append(l.route.queue, l)
			t.send(l.route)
		}
		l.held, l.changedIn = after, t.judged+1`},
		{"accounts/petition.go", "\t\tp.teller.want(a.line, soon)\n", ""},
		{"accounts/teller.go", "s.Kept = plus(s.Kept, a.Amount)", ""},
	}},
	{"accounts: a grant on the first yes", []edit{
		{"accounts/petition.go", "func (p *Petition) advance() {", `func (p *Petition) advance() {
			if p.first(func(a *ask) bool { return a.state == granted }) >= 0 {
				p.No, p.ready = nil, true
				p.tell(true)
				return
			}`},
	}},
	{"accounts: a change is told before its commit", []edit{
		{"accounts/teller.go", "case l.changedIn > t.landed:", "case false:"},
		{"accounts/teller.go", "if l.changedIn > t.landed {", "if false {"},
	}},
	{"accounts: an earlier leader's statement is taken", []edit{
		{"accounts/book.go", "mail.Leadership < from.leadership || ", ""},
	}},
	{"accounts: a restore with no recount", []edit{
		{"partition/hold.go", "p.desk.release(r.Recount)", ""},
	}},
	{"accounts: a yes during a recount", []edit{
		{"accounts/book.go", "if recounting {", "if false {"},
	}},
	{"accounts: a tombstone forgets what it holds", []edit{
		{"ledger/closing.go", "\t\t\tx.shrink()\n", "x.releaseAccounts()\nx.shrink()\n"},
	}},
	{"accounts: told changes while the row may be closed", []edit{
		{"accounts/teller.go", "(l.rowOpen || t.host.Held())", "t.reported"},
	}},
	{"accounts: a new leader forgets an untold change", []edit{
		{"accounts/accounts.go", "d.teller.loadLines()", ""},
	}},
	{"accounts: a replacement keeps no reserve", []edit{
		{"ledger/reserves.go", "t.addToPosition(placeOf(r), r.Extra-old.GetExtra())", "t.addToPosition(placeOf(r), 0)"},
	}},
}

// rareAccountBugs need an order of events that the simulator seldom draws. The tests of package accounts must catch them.
var rareAccountBugs = []bug{
	{"accounts: an ask within the old row is not checked", []edit{
		{"accounts/book.go", "if no != nil {", "if no != nil && (r == nil || counted.all+ask.Amount > r.all) {"},
	}},
	{"accounts: a yes outlives a recount", []edit{
		{"accounts/recount.go", "d.petitions.voidAll()", ""},
	}},
}
