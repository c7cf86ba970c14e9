//go:build amd64 || arm64

package prefetch

// lines loads each cache line of a range. Go offers no such instruction outside its runtime.
func lines(start, size uintptr)
