//go:build known

package pace

import (
	"testing"
	"time"
)

func TestKnownVF9AJobRestsForStallsThatItDoesNotCause(t *testing.T) {
	if share := shareOfTime(1, stallsNowAndThen(331, 4*time.Millisecond)); share < 0.75 {
		t.Errorf("the job takes %.2f of the time", share)
	}
}
