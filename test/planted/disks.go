package main

var fullDiskScenes = suite{"internal/rigs/sim", "TestADiskThatStays"}

// fullDiskBugs show only once a disk has stayed full for longer than a seed's faults last.
var fullDiskBugs = []bug{
	{"full disk: a follower keeps all that it cannot sync", []edit{
		{"replica/replica.go", "awaitsSync(m) && !r.logHasRoom()", "false"},
	}},
	{"full disk: its node's memory still stops new tasks", []edit{
		{"shard/flow.go", "storing < len(ids) && storing > len(members)/2", "false"},
	}},
	{"full disk: its node is given replicas", []edit{
		{"directory/fitness.go", "m.host.Health(member.Id).TakesReplicas()", "true"},
	}},
	{"full disk: its node never counts as lost", []edit{
		{"directory/fitness.go", "!m.host.Health(s.Member).CanStore()", "false"},
	}},
}
