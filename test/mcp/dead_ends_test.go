package mcp

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestACallThatCannotSucceedIsToldSo(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"a decline beside null structured content": declineBesideNull,
		"a cancel in a closed task":                cancelInClosedTask,
	})
}

func declineBesideNull(w *world, c *cards) {
	w.set("tools.harbour_book.declined", `[{"path": "status", "equals": "sold_out"}]`)
	w.answeredWith(`"result": {"content": [{"type": "text", "text": "{\"id\": \"B0\", \"status\": \"sold_out\"}"}], "structuredContent": null}`, false)
	a := w.start()
	a.expect(harbour("Palace"), `ok: .*sold_out`)
	a.expect(summit("Alpine"), "ok")
	w.holds("Alpine")
	c.hold(w, 0)
}

func cancelInClosedTask(w *world, _ *cards) {
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	_, err := w.ledger().CloseTask(w.Context(), w.firstEffect().Task, client.Closing{})
	w.must(err)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), "error: Not done")
	w.holds("Quayside")
}

// Each call has more than a pipe holds.
func TestTheTimeoutEndsACallToAnUpstreamThatHasStoppedReading(t *testing.T) {
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	pidFile := filepath.Join(w.TempDir(), "pid")
	w.set("upstream", fmt.Sprintf(`{"command": ["sh", "-c", "echo $$ >\"$1\"; exec \"$0\" be-the-upstream", %q, %q]}`, os.Args[0], pidFile))
	w.set("timeout", `"2s"`)
	w.set("wait", `"1s"`)
	a := w.start()
	text, _ := os.ReadFile(pidFile)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	w.must(err)
	w.must(syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { w.must(syscall.Kill(pid, syscall.SIGCONT)) }()

	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	scan := strings.Repeat("x", 200_000)
	if answer := a.call(ctx, harbour(scan)); !strings.HasPrefix(answer, "error: Not done") {
		t.Errorf("the booking was answered with %.200q", answer)
	}
	if answer := a.call(ctx, tool("search_hotels", object{"city": scan})); ctx.Err() != nil {
		t.Errorf("the search was answered with %.200q", answer)
	}
}
