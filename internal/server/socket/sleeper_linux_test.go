package socket

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// A nap that held up a collection would hang this test.
func TestANapHoldsUpNoCollection(t *testing.T) {
	s, err := NewSleeper()
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const wakes = 2000
	var work atomic.Bool
	taken := make(chan struct{})
	go func() {
		for range wakes {
			for !work.Swap(false) {
				s.Nap(time.Hour, work.Load)
			}
			taken <- struct{}{}
		}
	}()
	for i := range wakes {
		if i%200 == 0 {
			runtime.GC()
		}
		work.Store(true)
		s.Wake()
		<-taken
	}
}
