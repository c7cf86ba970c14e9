package chores

import "testing"

// Grants count as proof of a provider's capacity.
func TestACallThatIsHeardOfTwiceIsOneGrant(t *testing.T) {
	c := newCalls(0)
	c.began(0, "token", 0)
	c.began(0, "token", 0)
	if c.grants != 1 {
		t.Errorf("%v grants", c.grants)
	}
}
