package admission

import "time"

const meterPeriod = 100 * time.Millisecond

// A meter tells how often something has happened of late.
type meter struct {
	periodEndsAt time.Duration
	count        int    // in this period
	earlier      [2]int // in the two before it
}

func (m *meter) advance(now time.Duration) {
	if now >= m.periodEndsAt {
		m.periodEndsAt = now + meterPeriod
		m.count, m.earlier = 0, [2]int{m.count, m.earlier[0]}
	}
}

// perS takes the busier period, so that one pause does not pass for calm.
func (m *meter) perS() int { return max(m.earlier[0], m.earlier[1]) * int(time.Second/meterPeriod) }
