//go:build !linux

package nodes

import "errors"

// ReserveCPUs needs Linux.
func ReserveCPUs(int, int) ([][]int, error) { return nil, errors.New("pinning needs Linux") }

// InMemory can tell only on Linux.
func InMemory(string) bool { return false }
