package reconcile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/encoding/prototext"

	v1 "intentledger/api/intentledger/v1"
)

// Each case has the ledger's calls, a line of "=", and a statement. Calls from the millisecond 1,000 on are after the statement's end.
func TestVerdicts(t *testing.T) {
	enums := strings.NewReplacer("state:", "state:CLAIM_STATE_", "purpose:", "purpose:PURPOSE_")
	datadriven.RunTest(t, "testdata/verdicts.txt", func(t *testing.T, d *datadriven.TestData) string {
		calls, file, _ := strings.Cut(d.Input, "=\n")
		format := Format{Skip: []string{"payout"}}
		if d.HasArg("decimals") {
			format.Decimals = map[string]int{"": 2, "jpy": 0}
		}
		s, err := Read([]byte(file), format)
		if err != nil {
			return err.Error()
		}
		o := Options{Until: time.UnixMilli(1000)}
		if d.HasArg("bar") { // Calls from before the millisecond 100 are then before the statement's start.
			o = Options{Since: time.UnixMilli(100), BarBefore: time.UnixMilli(1000)}
		}
		c := newComparison(s, o)
		c.holds.routes = []*v1.Route{{Partition: 1}}
		c.holds.note(1, d.HasArg("held"))
		for text := range strings.Lines(calls) {
			one := &v1.ProviderCall{}
			if err := prototext.Unmarshal([]byte(enums.Replace(text)), one); err != nil {
				t.Fatal(err)
			}
			c.take(one)
		}
		c.judge()
		said := fmt.Sprintln(c.Matched, "match")
		for _, f := range c.Findings {
			if f.Line != nil {
				said += fmt.Sprint(f.Line.Number, " ")
			}
			said += strings.TrimSuffix(fmt.Sprintf("%s: %s [%s]", strings.TrimSpace(string(f.Verdict)+" "+f.Call.GetToken()), f.Why, f.Fix), " []") + "\n"
		}
		return said
	})
}
