package peers

import (
	"testing"
	"time"
)

func TestAStrangerThatTalksButAnswersNoPingIsDeafOnceACallIsLate(t *testing.T) {
	const tick = 10 * time.Millisecond
	for _, hears := range []bool{true, false} {
		p := new(Table).Of(2)
		p.Use()
		for now := time.Second; now < time.Second+deafAfter+10*tick; now += tick {
			p.Heard(now, Health{}, false)
			if p.Tick(now, &Observer{}) && hears {
				p.Answered(now)
			}
		}
		if p.Status().Deaf == hears {
			t.Errorf("it hears: %v, and its status is %+v", hears, p.Status())
		}
	}
}
