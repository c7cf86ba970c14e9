package sim

import (
	"runtime/debug"
	"testing"
)

// A run keeps little alive, so the collector's default would cost these tests a fifth more.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}
