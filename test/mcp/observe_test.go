package mcp

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

type sharedLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *sharedLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *sharedLog) await(t *testing.T, want string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		l.mu.Lock()
		text := l.text.String()
		l.mu.Unlock()
		if strings.Contains(text, want) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the log lacks %q:\n%s", want, text)
		}
	}
}

// bookTwiceObserved makes calls that protection would refuse or change, and expects each booking to go as it was written.
func bookTwiceObserved(t *testing.T, w *world) *sharedLog {
	log := new(sharedLog)
	cmd := w.command("--observe-only")
	cmd.Stderr = log
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), &mcp.CommandTransport{Command: cmd}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { session.Close() })
	a := &agent{t, session, cmd}
	a.expect(harbour("Quayside", object{"reference": "own-1"}), `ok: .*"reference":"own-1"`)
	a.expect(summit("Alpine", object{"idempotency_key": "own-2"}), `ok: .*"reference":"own-2"`)
	a.expect(harbour("Bayside", object{"reference": "own-3", "check_in": "soon"}), `ok`)
	a.expect(tool("harbour_find", object{"reference": "own-1"}), `ok: .*Quayside`)
	a.expect(tool("harbour_cancel", object{"id": "B3"}), `error: Not done: nothing can be cancelled or changed`)
	w.holds("Quayside", "Alpine", "Bayside")
	log.await(t, "PROTECTS NOTHING")
	return log
}

func TestObserveOnlyLogsWhatItWouldHaveRefused(t *testing.T) {
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	cancels := w.recordCancels(`{"reference": "{token}"}`)
	log := bookTwiceObserved(t, w)
	log.await(t, "verdict=differs")
	log.await(t, "would have refused its arguments")

	// With the mode off, a retry finds the booking, and a cancel names it by the key that it was made with.
	a := w.start()
	a.expect(harbour("Quayside"), repeated)
	a.expect(harbour("Dockside", nextStay), oneMore)
	a.expect(tool("harbour_cancel", object{"reference": "own-1"}), "ok: Cancelled")
	w.cancelledWith(cancels, `{"reference":"own-1"}`)
}

func TestObserveOnlyNeedsNoLedger(t *testing.T) {
	bookTwiceObserved(t, newWorld(t, []string{fmt.Sprint("127.0.0.1:", clustertest.FreePorts(t, 1))}))
}

func TestObserveOnlyPassesQuestionsOn(t *testing.T) {
	addrs := clustertest.Start(t, 1).Addrs()
	for name, makeItAsk := range map[string]func(*world){
		"that end their call": func(w *world) { w.runUpstreamThat("asks") },
		"within a call":       func(w *world) { w.confirmFirst("harbour_book") },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, addrs)
			makeItAsk(w)
			w.flags = []string{"--observe-only"}
			asked := w.userAccepts(atOnce())
			a := w.start()
			a.expect(harbour("Quayside", object{"reference": "own"}), `ok: .*"id":"B1"`)
			if asked.Load() != 1 {
				t.Errorf("the user was asked %d times", asked.Load())
			}
			w.awaitEffect()
			w.flags = nil
			w.start().expect(harbour("Quayside"), repeated)
		})
	}
}

// awaitEffect returns once an observed call is on record.
func (w *world) awaitEffect() {
	ledger, err := client.New(client.Options{Addrs: w.addrs})
	w.must(err)
	defer ledger.Close()
	ctx, stop := context.WithTimeout(w.Context(), time.Minute)
	defer stop()
	for effects := 0; effects == 0; time.Sleep(20 * time.Millisecond) {
		standing, err := ledger.Standing(ctx, "trip-"+w.trip)
		w.must(err)
		effects = len(standing.Effects)
	}
}
