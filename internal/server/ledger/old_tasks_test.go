package ledger_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"intentledger/internal/server/ledger"
)

// storedTask opens a task that an earlier release stored in testdata/old. Each file says how it was made.
func storedTask(tb testing.TB, name string, tuning *ledger.Tuning) *script {
	text, err := os.ReadFile("testdata/old/" + name + ".txt")
	if err != nil {
		tb.Fatal(err)
	}
	r, tokens := newReplica(tb, tuning), map[string]string{}
	for line := range strings.Lines(string(text)) {
		switch fields := strings.Fields(line); fields[0] {
		case "claim":
			tokens[fields[1]] = fields[2]
		case "record":
			var key, value []byte
			if _, err := fmt.Sscanf(line, "record %x %x", &key, &value); err != nil {
				tb.Fatal(err)
			}
			r.store.records.Set(string(key), value)
		}
	}
	r.Task = ledger.Open(r.env, key)
	s := newScript(r)
	for id, token := range tokens {
		s.tokens[id], s.ids[token] = token, id
	}
	return s
}
