package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A load is a run of test/promises, whose clients fight over slots at random nodes and record all
// that they send and get.
type load struct {
	process *exec.Cmd
	output  bytes.Buffer
}

// countOfAnswers matches a line such as "    1396 Commit ok". About 200 of them come before the violations.
var countOfAnswers = regexp.MustCompile(`(?m)^ +\d+ .*\n`)

func startLoad(t *testing.T, addrs []string) *load {
	binary := filepath.Join(t.TempDir(), "promises")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../promises").CombinedOutput(); err != nil {
		t.Fatalf("build test/promises: %v\n%s", err, out)
	}
	record := filepath.Join(t.ArtifactDir(), "record.jsonl") // go test -artifacts keeps it.
	l := &load{process: exec.CommandContext(t.Context(), binary, "-addr", strings.Join(addrs, ","), "-duration", "8m", "-history", record)}
	l.process.Env = []string{} // A developer's own INTENTLEDGER_KEY is not for this cluster.
	l.process.Stdout, l.process.Stderr = &l.output, &l.output
	must(t, l.process.Start())
	return l
}

// audit ends the load, which then reads every task again and checks its record against the promises.
func (l *load) audit(t *testing.T) {
	must(t, l.process.Process.Signal(os.Interrupt))
	if err := l.process.Wait(); err != nil {
		t.Fatalf("the audit failed: %v\n%.8000s", err, countOfAnswers.ReplaceAll(l.output.Bytes(), nil))
	}
	t.Logf("%s", regexp.MustCompile(`\d+ (Commit ok|events,.*)`).FindAll(l.output.Bytes(), -1))
}
