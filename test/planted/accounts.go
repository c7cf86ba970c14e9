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
}
