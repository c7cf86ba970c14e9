//go:build !linux

package storage

// birthTime is 0, since a copy on these systems can be given the original's.
func birthTime(string) (int64, error) { return 0, nil }
