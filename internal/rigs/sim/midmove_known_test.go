//go:build known

package sim

import "testing"

func TestKnownI43ADirectoryThatWasMovingToANodeThatIsGoneElects(t *testing.T) {
	play(t, set(4, 1, 1), func(s scene) {
		s.afterwards(func(r *rewind) {
			r.copyAmidMoveAndRemove(joint, "leaver", "joiner").retired = true
			r.recoverUnaided()
		})
	})
}
