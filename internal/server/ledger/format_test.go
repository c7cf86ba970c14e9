package ledger_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/history"
)

var newFixture = flag.String("new-fixture", "", "write the records of fixtureScript to this new file")

// fixtureScript made testdata/format1.hex, which must never be regenerated. It has every kind
// of fact and record of an open task, before and after a summary.
const fixtureScript = `set gate=step card:1000
begin done a rank=2
decide done/1 hotel ritz
claim done/1 A room subject=ann span=-3:6 request=ritz budget=card amount=100
commit done/1 A receipt=r1 amount=110 finish result=booked
begin left a
claim left/1 B seat decide=seat:aisle
commit left/1 B
claim left/1 C car
claim left/1 D meal span=0:5000
expire left/1
finding C ABSENT past-bound
commit left/1 D receipt=zombie
begin live a
claim live/1 E boat
commit live/1 E
claim live/1 F bike
cancel live/1 D seq=4
summarize
finding D CANCELLED amount=5 manual
begin left b
adopt left/2 B seq=1
commit live/1 F finish`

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

func runFixtureScript(tb testing.TB, lines string) *script {
	s := newScript(newReplica(tb, nil))
	s.env.Level = release.FirstLevel // As when the fixtures were written.
	defer func() { s.env.Level = release.Level }()
	for line := range strings.Lines(lines) {
		if line == "summarize\n" {
			s.env.Tuning = eager
			s.flush()
			s.env.Tuning = nil
		} else {
			s.line(strings.Fields(line))
		}
	}
	s.flush()
	return s
}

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
		return append(ledger.TaskPrefix(key), rest...)
	}
	return old
}

// tokensInFormat1 gives each name the token that the fixture has for the same claim. The two
// formats' tokens differ only in their last six characters.
func tokensInFormat1(old *ledger.Task, tokens map[string]string) map[string]string {
	page, _ := old.History(&v1.GetHistoryRequest{Limit: ledger.MaxHistoryLimit})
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

func writeFixture(tb testing.TB, s *script, path string) {
	var text []byte
	s.store.records.Scan(func(key string, value []byte) bool {
		text = fmt.Appendln(text, hex.EncodeToString([]byte(key)), hex.EncodeToString(value))
		return true
	})
	if err := os.WriteFile(path, text, 0o644); err != nil {
		tb.Fatal(err)
	}
}

func TestTheFirstFormatStillOpens(t *testing.T) {
	fresh := runFixtureScript(t, fixtureScript)
	if *newFixture != "" {
		writeFixture(t, fresh, *newFixture)
	}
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
	if err := readAll(r, nil); err == nil || !strings.Contains(err.Error(), "format is 3") {
		t.Fatal(err)
	}
}

// FuzzRecords replaces one record. The task may then read as anything, or panic with
// ErrCorrupt, but must not hang, run out of memory or panic in any other way.
func FuzzRecords(f *testing.F) {
	intact := loadFixture(f, "format1.hex")
	tokens := tokensInFormat1(ledger.Open(intact.env, key), runFixtureScript(f, fixtureScript).tokens)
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

// These made testdata/closed1.hex and testdata/tombstone1.hex, which must never be regenerated either.
const (
	closedScript = `begin s a
claim s/1 A room
commit s/1 A
claim s/1 B seat
commit s/1 B
close cancel retention=9
summarize
finding B KEPT`
	tombstoneScript = closedScript + "\nfinding A CANCELLED\nupkeep later=9"
)

func TestClosedTasksOfTheFirstFormatStillOpen(t *testing.T) {
	for name, lines := range map[string]string{"closed1.hex": closedScript, "tombstone1.hex": tombstoneScript} {
		fresh := runFixtureScript(t, lines)
		if *newFixture != "" {
			writeFixture(t, fresh, *newFixture+"."+name)
		}
		old := ledger.Open(loadFixture(t, name).env, key)
		if !old.Closed() || !old.Describe().EqualVT(fresh.Describe()) || toldHistory(old) != toldHistory(fresh.Task) {
			t.Errorf("%s: got %v, want %v", name, old.Describe(), fresh.Describe())
		}
	}
}

var tokenTail = regexp.MustCompile(`\b([A-Z2-7]{14})[A-Z2-7]{6}\b`)

// toldHistory is every event, without the part of tokens in which the formats differ.
func toldHistory(t *ledger.Task) string {
	page, refusal := t.History(&v1.GetHistoryRequest{Limit: ledger.MaxHistoryLimit})
	return tokenTail.ReplaceAllString(fmt.Sprint(page, refusal), "$1")
}
