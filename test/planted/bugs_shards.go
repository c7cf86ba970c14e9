package main

// shardBugs are faults in how a node's loops share its log, its directory and its calls.
var shardBugs = []bug{
	{"shards: a write that is out is taken for durable", []edit{
		{"storage/log.go", "\tif l.out != nil {\n\t\tdone--\n\t}\n", ""},
	}},
	{"shards: an answer goes to the first shard", []edit{
		{"shard/forward.go", "return int(id % Most)", "return 1"},
	}},
	{"relays: no follower passes a call on", []edit{
		{"shard/forward.go", "if f.RelayMs > 0 {", "if false {"},
	}},
}
