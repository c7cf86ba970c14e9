package ledger_test

import (
	"fmt"
	"strings"
	"testing"
)

// Each story is a payroll's attempts, parted by "|". An attempt asks for a payee, is declined "!payee", or keeps "=payee".
func TestALoopThatGoesPastAnEffectAndKeepsItLateListsIt(t *testing.T) {
	t.Parallel()
	for story, listed := range map[string]int{
		"ann | bob =ann":                    1,
		"ann | bob | =ann":                  1,
		"ann | bob | ann =bob":              1,
		"ann | bob | bob | ann | =ann":      1,
		"ann | bob | =ann =bob":             2,
		"ann | !bob =ann | bob =ann":        1,
		"ann !bob | bob cat =ann":           1,
		"ann !bob | cat | bob ann =cat":     1,
		"ann | =ann bob":                    0,
		"ann | =ann bob | =ann =bob":        0,
		"ann | ann bob | =ann =bob":         0,
		"ann | bob ann":                     0,
		"ann | bob ann | =ann =bob":         0,
		"ann | bob | ann bob | =ann =bob":   0,
		"ann | !bob =ann":                   0,
		"ann !bob cat | bob =ann =cat":      0,
		"ann !bob | !bob | bob | =ann =bob": 0,
	} {
		r := newReplica(t, nil)
		s, made := newScript(r), map[string]string{}
		for i, calls := range strings.Split(story, "|") {
			s.play("begin pay a%d takeover", i)
			attempt := fmt.Sprintf("pay/%d", i+1)
			for _, call := range strings.Fields(calls) {
				payee := strings.TrimLeft(call, "!=")
				id := fmt.Sprint(payee, i)
				if call[0] == '=' {
					s.play("adopt %s %s", attempt, made[payee])
					continue
				}
				s.play("claim %s %s payout subject=%s in-loop if=refuse", attempt, id, payee)
				if call[0] == '!' {
					s.play("fail %s %s declined", attempt, id)
				} else if made[payee] == "" {
					made[payee] = id
					s.play("commit %s %s", attempt, id)
				}
				r.reopen()
			}
		}
		if list := s.line([]string{"listed"}); strings.Count(list, "left_out") != listed {
			t.Errorf("%s: the task lists %q", story, list)
		}
	}
}

func TestADeclinedChangeOfALeftOutEffectIsNotListedBesideIt(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	for _, line := range []string{
		"begin pay a", "claim pay/1 A seat subject=ann in-loop", "commit pay/1 A",
		"begin pay b takeover", "claim pay/2 B seat subject=bob in-loop", "commit pay/2 B", "adopt pay/2 A",
		"claim pay/2 C seat subject=ann request=window amends=A", "fail pay/2 C declined",
	} {
		s.play("%s", line)
	}
	if list := s.line([]string{"listed"}); strings.Count(list, "left_out") != 1 {
		t.Errorf("the task lists %q", list)
	}
}
