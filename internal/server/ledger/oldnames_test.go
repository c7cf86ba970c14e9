package ledger_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
)

// oldNamesScript made testdata/oldnames1.hex under format 1, which granted every claim. That file must
// never be regenerated. Each claim's request is its id.
var oldNamesScript = "" +
	"begin solo a\nclaim solo/1 A lodg\u200bing subject=traveller\u201117 span=3:6 request=A\ncommit solo/1 A\nrelease solo/1\n" +
	"begin twice a\nclaim twice/1 B flight subject=o’brien request=B\ncommit twice/1 B\n" +
	"claim twice/1 C flight subject=o'brien request=C\ncommit twice/1 C\nrelease twice/1\n" +
	"begin left a\nclaim left/1 D pay\u00adment request=D\ncommit left/1 D\nrelease left/1\n" +
	"begin right a\nclaim right/1 E payment request=E\ncommit right/1 E\nrelease right/1\n" +
	"begin blank a\nclaim blank/1 F seat subject=\u200b request=F\ncommit blank/1 F\n" +
	"claim blank/1 G \ufeff request=G\ncommit blank/1 G\nrelease blank/1\n" +
	"begin live a\nclaim live/1 H car\x00 request=H\nbegin rival a\nclaim rival/1 I car request=I\n" +
	crowd()

// crowd books one slot more often than a search of the archive returns.
func crowd() string {
	lines := "begin crowd a\n"
	for i := range limits.MaxRefusalClaims + 2 {
		lines += fmt.Sprintf("claim crowd/1 N%d meal%s request=N%[1]d\ncommit crowd/1 N%[1]d\n", i, strings.Repeat("\u200b", i))
	}
	return lines + "release crowd/1\n"
}

// An oldTask is the task of oldNamesScript twice: all in memory, and archived and reloaded before each command.
type oldTask struct {
	t                *testing.T
	steady, reloaded *script
}

func openOldTask(t *testing.T) oldTask {
	text, err := os.ReadFile("testdata/oldnames1.hex")
	if err != nil {
		t.Fatal(err)
	}
	facts, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil {
		t.Fatal(err)
	}
	open := func(tuning *ledger.Tuning) *script {
		s := newScript(newReplica(t, tuning))
		ledger.PutHistory(s.store, s.Task, facts)
		s.store.land()
		s.Task = ledger.Open(s.env, key)
		for _, e := range s.events(1000, false) {
			if e.Kind == v1.EventKind_EVENT_KIND_GRANTED {
				s.tokens[string(e.Payload)], s.ids[e.Claim.Token] = e.Claim.Token, string(e.Payload)
			}
		}
		return s
	}
	return oldTask{t, open(nil), open(eager)}
}

// expect runs a line of a scenario, and checks how its answer starts.
func (o oldTask) expect(line, want string) {
	o.t.Helper()
	o.reloaded.reopen()
	got, reloaded := o.steady.line(strings.Fields(line)), o.reloaded.line(strings.Fields(line))
	if !strings.HasPrefix(got, want) || reloaded != got {
		o.t.Errorf("%+q\ngot      %s\nreloaded %s\nwant     %s", line, got, reloaded, want)
	}
}

func TestOldSpellingsAreShownAsStored(t *testing.T) {
	o := openOldTask(t)
	o.expect("begin solo b", "epoch 2 [A")
	o.reloaded.reopen()
	for _, s := range []*script{o.steady, o.reloaded} {
		var intents []string
		for _, e := range s.list(0, 1000).Effects {
			intents = append(intents, e.Claim.Intent.Kind+"/"+e.Claim.Intent.Subject)
		}
		want := []string{"lodg\u200bing/traveller\u201017", "flight/o’brien", "flight/o'brien", "pay\u00adment/", "payment/", "seat/\u200b", "\ufeff/"}
		if len(intents) != strings.Count(oldNamesScript, "commit ") || !slices.Equal(intents[:len(want)], want) {
			t.Errorf("the effects on record are %+q", intents)
		}
		retry := claimRequest(strings.Fields("claim solo/2 X lodging subject=traveller-17 span=3:6"))
		if got := s.must(retry).GetClaim().Claim.Intent; got.Kind != "lodg\u200bing" || got.Subject != "traveller\u201017" {
			t.Errorf("a retry is shown %+q for %+q", got.Kind, got.Subject)
		}
	}
}

func TestAnOldSpellingMeetsItsRetries(t *testing.T) {
	for _, intent := range []string{
		"lodg\u200bing subject=traveller\u201117", "lodging subject=traveller-17", "\ufeffLodging subject=traveller\u201317",
	} {
		o := openOldTask(t)
		o.expect("begin solo b", "epoch 2 [A")
		o.expect("claim solo/2 X "+intent+" span=5:8", "CONFLICT [A")
		o.expect("claim solo/2 X lodging span=5:8", "CONFLICT [A")
		o.expect("claim solo/2 X "+intent+" span=10:12", "DRIFT [A")
		o.expect("claim solo/2 X "+intent+" span=3:6 request=A", "exists [A")
		o.expect("finish solo/2", "ok")
	}
}

func TestCancellingAnOldSpellingFreesItsSlot(t *testing.T) {
	o := openOldTask(t)
	o.expect("begin solo b", "epoch 2 [A")
	o.expect("set gate=step", "version 1")
	o.expect("cancel solo/2 A", "UNRESOLVED")
	o.expect("claim live/1 X lodging subject=traveller-17", "UNRESOLVED [A")
	o.expect("finding A CANCELLED", "ok")
	o.expect("claim solo/2 X lodging subject=traveller-17 span=3:6", "granted")
}

func TestOpenClaimsOfOneSlotAreRepeatedAndCommitted(t *testing.T) {
	o := openOldTask(t)
	o.expect("begin third a", "epoch 1")
	o.expect("claim live/1 H car\x00 request=H", "granted [H")
	o.expect("claim live/1 H boat request=H", "CONFLICT [H")
	o.expect("claim third/1 X car", "CONFLICT [H CLAIMED request=H] [I")
	o.expect("commit rival/1 I finish", "ok, finished")
	o.expect("commit live/1 H finish", "ok, finished")
	o.expect("claim third/1 X car", "exists, differs [H")
}

func TestARetryAccountsForEffectsThatNowShareASlot(t *testing.T) {
	o := openOldTask(t)
	// One claim accounts for both of its step's, and gets the one that it asked for.
	o.expect("begin twice b", "epoch 2 [B")
	o.expect("claim twice/2 X flight subject=O'Brien request=C", "exists [C")
	o.expect("finish twice/2", "ok")

	// Each step gets its own, whatever it asks for.
	o.expect("begin left b", "epoch 2 [D")
	o.expect("begin right b", "epoch 2 [E")
	o.expect("claim left/2 X payment request=E", "exists, differs [D")
	o.expect("finish left/2", "ok")
	o.expect("finish right/2", "DRIFT [E")
	o.expect("claim right/2 X payment request=D", "exists, differs [E")
	o.expect("finish right/2", "ok")

	// What a claim does not reach is listed, and can be adopted.
	o.expect("begin crowd b", "epoch 2 [N0")
	o.expect("claim crowd/2 X meal request=N33", "exists, differs [N0")
	o.expect("finish crowd/2", "DRIFT [N32")
	o.expect("adopt crowd/2 N32", "ok")
	o.expect("adopt crowd/2 N33", "ok")
	o.expect("finish crowd/2", "ok")
}

func TestOldNamesThatAreNowEmpty(t *testing.T) {
	o := openOldTask(t)
	o.expect("begin blank b", "epoch 2 [F")
	o.expect("claim live/1 X seat subject=ann", "CONFLICT [F")
	o.expect("claim blank/2 X seat subject=\u200b request=F", "exists [F")
	o.expect("finish blank/2", "DRIFT [G")
	o.expect("adopt blank/2 G", "ok")
	o.expect("finish blank/2", "ok")
}
