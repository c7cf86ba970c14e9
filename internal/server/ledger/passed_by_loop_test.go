package ledger_test

import (
	"slices"
	"strings"
	"testing"
)

// A payroll pays Rene and dies. An adapter keeps that payout at the end of a retry, if its model has not.
func TestALoopThatGoesPastAnEffectAndKeepsItLateListsIt(t *testing.T) {
	t.Parallel()
	payBob := func(attempt string) []string {
		return []string{"claim " + attempt + " B payout subject=bob in-loop if=refuse", "commit " + attempt + " B"}
	}
	for name, c := range map[string]struct {
		retries []string
		listed  bool
	}{
		"kept late":                {slices.Concat(payBob("pay/2"), []string{"adopt pay/2 A"}), true},
		"kept late by a third run": {slices.Concat(payBob("pay/2"), []string{"begin pay c takeover", "adopt pay/3 A"}), true},
		"kept first":               {slices.Concat([]string{"adopt pay/2 A"}, payBob("pay/2")), false},
		"kept first, and again":    {slices.Concat([]string{"adopt pay/2 A"}, payBob("pay/2"), []string{"begin pay c takeover", "adopt pay/3 A"}), false},
		"repeated first, and kept": {slices.Concat([]string{"claim pay/2 A2 payout subject=rene in-loop if=refuse"}, payBob("pay/2"), []string{"begin pay c takeover", "adopt pay/3 A"}), false},
		"past a declined item":     {[]string{payBob("pay/2")[0], "fail pay/2 B declined", "adopt pay/2 A"}, false},
		"repeated late, then kept": {slices.Concat(payBob("pay/2"), []string{"claim pay/2 A2 payout subject=rene in-loop if=refuse", "begin pay c takeover", "adopt pay/3 A"}), false},
		"past with another kind":   {[]string{"claim pay/2 B mail subject=bob in-loop if=refuse", "commit pay/2 B", "adopt pay/2 A"}, false},
		"repeated late":            {slices.Concat(payBob("pay/2"), []string{"claim pay/2 A2 payout subject=rene in-loop if=refuse"}), false},
	} {
		s := newScript(newReplica(t, nil))
		for _, line := range append([]string{"begin pay a", "claim pay/1 A payout subject=rene in-loop if=refuse", "commit pay/1 A", "begin pay b takeover"}, c.retries...) {
			s.play("%s", line)
		}
		if listed := s.line([]string{"listed"}); strings.Contains(listed, "left_out") != c.listed {
			t.Errorf("%s: the task lists %q", name, listed)
		}
	}
}
