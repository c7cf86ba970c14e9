package overlay

// WithoutCore lets every fact past the ledger's core. A planted bug goes with it, since the core would
// otherwise refuse the bug's facts before the judge that is being tried could see them.
var WithoutCore = Edit{File: "internal/server/ledger/fold.go", Old: "v := x.check(f, s, c); v != nil {", New: "v := x.check(f, s, c); false {"}
