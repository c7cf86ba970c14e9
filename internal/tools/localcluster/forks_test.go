package localcluster

import (
	"os/exec"
	"sync"
	"testing"
)

func TestPortsCanBeTakenAgainWhileOtherProgramsStart(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	base := 0
	for range 100 {
		at, held, err := ReservePorts(base, 2)
		if err != nil {
			t.Fatal(err)
		}
		base = at
		closeAll(held)
	}
}
