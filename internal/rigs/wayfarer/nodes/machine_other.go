//go:build !linux

package nodes

import "errors"

// ReserveCPUs needs Linux.
func ReserveCPUs(int, int) ([][]int, error) { return nil, errors.New("pinning needs Linux") }

// InMemory can tell only on Linux.
func InMemory(string) bool { return false }

func useCPUs([]int, bool) error { return nil }

// Touch does something only on Linux.
func Touch([]byte) {}

// GrowFileTable does something only on Linux.
func GrowFileTable(int) {}
