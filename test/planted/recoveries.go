package main

// recoveryBugs show only when a recovery has taken the directory back.
var recoveryBugs = []bug{
	{"a directory that issues its numbers again", []edit{
		{"directory/recovery.go", "return len(m.newCauses(d)) > 0 || len(m.unmergedCopies(d)) > 0", "return false"},
	}},
	{"a recovery that keeps only the directory's own keys", []edit{
		{"directory/merge.go", "\t\td.mergeKey(key)\n", "_ = key\n"},
	}},
	{"a group that cannot tell the directory where it is", []edit{
		{"directory/directory.go", "\t\trelist(d.Directory, kind.Relist)\n", ""},
	}},
}
