package ledger_test

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestTheBoundOfACallThatIsSentAfterItsFenceCountsFromThen(t *testing.T) {
	t.Parallel()
	const read = "mark s/1 A read"
	for name, c := range map[string]struct {
		after []string
		freed bool
	}{
		"no word":               {[]string{"clock 60000"}, false},
		"just after the read":   {[]string{read, "clock 59000"}, false},
		"just after its error":  {[]string{"fail s/1 A", "clock 59000"}, false},
		"a bound after it":      {[]string{read, "clock 60000"}, true},
		"a copy of the read":    {[]string{read, "clock 30000", read, "clock 30000"}, true},
		"a decline":             {[]string{"fail s/1 A declined"}, true},
		"a read, and a decline": {[]string{read, "fail s/1 A declined"}, true},
	} {
		r := newReplica(t, nil)
		r.env.Settings = func(_, _ string) *v1.SetProviderRequest {
			return &v1.SetProviderRequest{LateCallBoundMs: new(uint32(60_000))}
		}
		s := newScript(r)
		for _, line := range append([]string{"begin s a", "claim s/1 A room", "mark s/1 A started", "expire s/1", "clock 600000"}, c.after...) {
			s.line(strings.Fields(line))
			r.reopen()
		}
		if answer := s.line(strings.Fields("finding A ABSENT past-bound")); strings.Contains(answer, "VOID") != c.freed {
			t.Errorf("%s: a search that finds nothing gives %q", name, answer)
		}
	}
}
