package main

// damageBugs are in the ways that replicas mend each other.
var damageBugs = []bug{
	{"mending from a peer that is behind", []edit{
		{"mend/assembly.go", "recent := page.Index >= a.recentIndex", "recent := true"},
	}},
	{"mending that takes a hole for the end of a history", []edit{
		{"mend/read.go", "if errors.Is(err, storage.ErrHole) {\n\t\t\tcontinue", "if errors.Is(err, storage.ErrHole) {\n\t\t\tpiece.Last = true\ncontinue"},
	}},
	{"mending that takes a peer's hole for no records", []edit{
		{"mend/read.go", "page.Readable = ToWire(readable)", "if page.Readable = ToWire(readable); page.Next == nil {\npage.Readable = request.Keys\n}"},
	}},
	{"mended records whose mark forgets that they are ahead", []edit{
		{"replica/checkpoint.go", "config.AheadUntil, config.AheadTerm = r.ahead.Index, r.ahead.Term", "config.AheadUntil = 0"},
	}},
	{"a damaged leader that offers a snapshot", []edit{
		{"replica/snapshot.go", "r.saved < r.config.Index || r.Damaged()", "r.saved < r.config.Index"},
	}},
	{"a damaged entry dropped on the word of one peer", []edit{
		{"replica/refetch/search.go", "superseded := absent && reply.Report.Last.GetTerm() > s.log.Last().Term", "superseded := absent"},
	}},
}
