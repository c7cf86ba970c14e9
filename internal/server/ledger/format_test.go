package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/taskstore"
)

// testdata/format1.hex, closed1.hex and tombstone1.hex must never be regenerated. The first release made them from the
// commands of open.txt, closed.txt and tombstone.txt in testdata/old, which have the same tasks in format 2.

const fixtureQuestions = `get
list
replay
begin done b
begin left a
begin left b
adopt left/2 B
finish left/2
begin new a
claim new/1 X room subject=ann span=-3:6
claim new/1 X room span=5:7
claim new/1 X boat
claim new/1 X meal span=1:2 budget=card amount=891
cancel new/1 A
commit live/1 E
finding C EXISTS
get`

func loadFixture(tb testing.TB, name string) *replica {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		tb.Fatal(err)
	}
	r := newReplica(tb, nil)
	for line := range strings.Lines(string(text)) {
		var key, value []byte
		if _, err := fmt.Sscanf(line, "%x %x", &key, &value); err != nil {
			tb.Fatal(err)
		}
		r.store.records.Set(string(keyInFormat2(key)), value)
	}
	return r
}

// keyInFormat2 does to the fixtures' one task what the migration does.
func keyInFormat2(old []byte) []byte {
	if rest, ok := bytes.CutPrefix(old, []byte("t\x02ns\x04trip")); ok {
		return append(taskstore.TaskPrefix(key), rest...)
	}
	return old
}

// tokensInFormat1 gives each name the token that the fixture has for the same claim. The two
// formats' tokens differ only in their last six characters.
func tokensInFormat1(old *ledger.Task, tokens map[string]string) map[string]string {
	page, _ := old.History(&v1.GetHistoryRequest{Limit: limits.MaxHistoryLimit})
	stored := map[string]string{}
	for name, token := range tokens {
		for _, e := range page.Events {
			if strings.HasPrefix(e.Claim.GetToken(), token[:14]) {
				stored[name] = e.Claim.Token
			}
		}
	}
	return stored
}

func TestTheFirstFormatStillOpens(t *testing.T) {
	fresh := storedTask(t, "open", nil)
	old := newScript(loadFixture(t, "format1.hex"))
	old.Task = ledger.Open(old.env, key)
	old.tokens = tokensInFormat1(old.Task, fresh.tokens)
	for name, token := range old.tokens {
		old.ids[token] = name
	}
	for line := range strings.Lines(fixtureQuestions) {
		if got, want := old.line(strings.Fields(line)), fresh.line(strings.Fields(line)); got != want {
			t.Errorf("%sgot  %s\nwant %s", line, got, want)
		}
	}
}

func TestASummaryOfTheFirstFormatDoesNotHideTheFirstSettings(t *testing.T) {
	old := newScript(loadFixture(t, "format1.hex"))
	old.Task = ledger.Open(old.env, key)
	old.play("set version=1 gate=step card:2000")
	if got := old.play("set gate=step card:1000"); got != "version 2" {
		t.Errorf("a retried job's first settings are answered %s", got)
	}
	if got := old.play("set gate=step card:3000"); !strings.HasPrefix(got, "CONFLICT") {
		t.Errorf("other settings are answered %s", got)
	}
}

// readAll returns the ErrCorrupt that reading the whole task raises, if any.
func readAll(r *replica, tokens map[string]string) (err error) {
	defer func() {
		if p := recover(); p != nil {
			if err, _ = p.(error); !errors.Is(err, history.ErrCorrupt) {
				panic(p)
			}
		}
	}()
	r.Task = ledger.Open(r.env, key)
	r.getTask()
	r.list(0, 0)
	r.replay()
	r.Digest()
	for _, token := range tokens {
		r.Claim(token)
	}
	r.Blocked(command(r.tb, claimRequest(strings.Fields("claim left/2 X room wait"))))
	return nil
}

func TestALaterFormatIsRefused(t *testing.T) {
	r := newReplica(t, nil)
	r.begin("s", "a")
	r.flush()
	_, chunk, _ := r.store.records.Min()
	chunk[7]++ // After the kind and six bytes of time.
	if err := readAll(r, nil); err == nil || !strings.Contains(err.Error(), "format is 4") {
		t.Fatal(err)
	}
}

// FuzzRecords replaces one record. The task may then read as anything, or panic with
// ErrCorrupt, but must not hang, run out of memory or panic in any other way.
func FuzzRecords(f *testing.F) {
	intact := loadFixture(f, "format1.hex")
	tokens := tokensInFormat1(ledger.Open(intact.env, key), storedTask(f, "open", nil).tokens)
	keys, values := intact.store.records.KeyValues()
	for i, value := range values {
		f.Add(uint(i), value)
		f.Add(uint(i), value[:len(value)/2])
		for at := range value {
			damaged := []byte(string(value))
			damaged[at] ^= 1 << (at % 8)
			f.Add(uint(i), damaged)
		}
	}
	f.Fuzz(func(t *testing.T, which uint, value []byte) {
		r := newReplica(t, nil)
		for i, key := range keys {
			r.store.records.Set(key, values[i])
		}
		r.store.records.Set(keys[which%uint(len(keys))], value)
		_ = readAll(r, tokens)
	})
}

func TestClosedTasksOfTheFirstFormatStillOpen(t *testing.T) {
	for _, name := range []string{"closed", "tombstone"} {
		fresh := storedTask(t, name, nil)
		old := ledger.Open(loadFixture(t, name+"1.hex").env, key)
		if !old.Closed() || !old.Describe().EqualVT(fresh.Describe()) || toldHistory(old) != toldHistory(fresh.Task) {
			t.Errorf("%s: got %v, want %v", name, old.Describe(), fresh.Describe())
		}
	}
}

var tokenTail = regexp.MustCompile(`\b([A-Z2-7]{14})[A-Z2-7]{6}\b`)

// toldHistory is every event, without the part of tokens in which the formats differ.
func toldHistory(t *ledger.Task) string {
	page, refusal := t.History(&v1.GetHistoryRequest{Limit: limits.MaxHistoryLimit})
	return tokenTail.ReplaceAllString(fmt.Sprint(page, refusal), "$1")
}
