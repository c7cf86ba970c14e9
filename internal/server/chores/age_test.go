package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
)

func TestAChoresAgeCountsAPauseOfItsOwner(t *testing.T) {
	const pause = time.Hour
	w := small(t, &v1.SetProviderRequest{})
	var paused time.Duration
	w.queue = chores.NewQueue(w.term, w.now, func() *v1.SetProviderRequest { return w.settings }, func() int64 { return w.UnixMs() + paused.Milliseconds() })
	w.grant(0, inDoubt)
	w.run(time.Second)
	paused = pause
	if age := time.Duration(w.one().AgeMs) * ms; age < pause+time.Second || age > pause+2*time.Second {
		t.Errorf("a second and a pause of %v make an age of %v", pause, age)
	}
}
