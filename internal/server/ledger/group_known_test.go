//go:build known

package ledger_test

import (
	"strings"
	"testing"
)

// A batch is declined a suite. Its step takes the Inn, cancels that, and dies. Its retry must not be granted the suite.
func TestKnownTB9ARetryIsNotGrantedTheItemThatItsBatchWasDeclined(t *testing.T) {
	const room = " room subject=cy for=book cur=usd amount=200 if=refuse request="
	s := newScript(newReplica(t, nil))
	var answers []string
	for _, line := range []string{
		"begin s a", "group s/1 A" + room + "suite", "fail s/1 A declined", "claim s/1 I" + room + "inn", "commit s/1 I",
		"cancel s/1 I", "finding I CANCELLED", "expire s/1", "begin s b", "group s/2 B" + room + "suite",
	} {
		answers = append(answers, s.line(strings.Fields(line)))
	}
	if strings.HasPrefix(answers[len(answers)-1], "granted") {
		t.Error(strings.Join(answers, "\n"))
	}
}
