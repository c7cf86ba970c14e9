package main

// firstSeedWithStandby is where the simulator's seeds with a second cluster begin.
const firstSeedWithStandby = 17_000_000_000

var standbyBugs = []bug{
	{"standby: requests that were queued pass the seal", []edit{
		{"partition/judge.go", "case p.hold.SealedFor != 0 &&", "case false &&"},
	}},
	{"standby: a sealed partition serves reads", []edit{
		{"partition/standby.go", " && p.hold.SealedFor == 0", ""},
	}},
	{"standby: a switch that was called off may still move", []edit{
		{"standby/standby.go", "!isLatest || last.GetState() != Sealing ||", "!isLatest ||"},
	}},
	{"standby: a seal is shown before it is committed", []edit{
		{"partition/standby.go", "return p.committedHold.SealedFor", "return p.nextSeal()"},
	}},
	{"standby: keys change during a switch", []edit{
		{"directory/directory.go", `why != "" && changesCatalog(c)`, `why != "" && why != standby.Switching && changesCatalog(c)`},
	}},
	{"standby: tokens are derived from the new cluster", []edit{
		{"partition/partition.go", "cluster = origin.Predecessors[0]", ""},
	}},
	{"standby: floors stay behind", []edit{
		{"partition/standby.go", ", InheritedFloors: copies.Floors()", ""},
	}},
	{"standby: accounts are not recounted", []edit{
		{"partition/standby.go", "p.desk.release(arrival.Recount)", ""},
	}},
	{"standby: a feed's reader skips the archives", []edit{
		{"partition/feed.go", "case page.Place.GetRun() == 0 && !page.Place.GetAtOpening():", "case true:"},
	}},
	{"standby: a feed starts a tick after the opening", []edit{
		{"partition/standby.go", "j.entry.Feeds = p.feeds.Open(j.entry.Feeds, p.host.Feeds(), j.unixMs)", ""},
	}},
	{"standby: a planned switch suspends the keys", []edit{
		{"directory/standby.go", "if arrival.Number == 0 {", "if true {"},
	}},
	{"standby: one from old disks opens with no hold", []edit{
		{"partition/standby.go", "if len(hold.Causes) > 0 || ", "if "},
	}},
	{"standby: a forced promotion holds nothing", []edit{
		{"standby/copies.go", "return number != 0 && ", "return "},
	}},
}
