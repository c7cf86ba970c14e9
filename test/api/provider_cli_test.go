package api

import "testing"

func TestABoundOfZeroIsRefused(t *testing.T) {
	s := newShell(t)
	for _, zero := range []string{"0", "0s", "0ms"} {
		s.want(2, "would free a slot on the first ABSENT", "provider set hotels --addr 127.0.0.1:1 --late-call-bound %s", zero)
	}
}
