package ledger

import (
	"bytes"
	"slices"
	"testing"

	"intentledger/internal/server/wire"
)

// These test the parts of a task by themselves. The scenarios test the rulebook, and storage_test.go the archivist.

func TestAFactLogReadsBackWhatItWroteInEitherDirection(t *testing.T) {
	log := &factLog{env: &Env{Tuning: &Tuning{ChunkBytes: 64}}}
	log.write(&fact{kind: factBorn, number: formatVersion})
	var written []offset
	for size := range 100 { // Some are larger than a block.
		f := fact{kind: factNoted, ms: int64(size), payload: bytes.Repeat([]byte{byte(size)}, size)}
		log.write(&f)
		written = append(written, f.at)
	}
	for size, at := range written {
		if got := log.payload(at); !bytes.Equal(got, bytes.Repeat([]byte{byte(size)}, size)) {
			t.Fatalf("the fact at %d has the payload %x", at, got)
		}
	}
	after, before := slices.Collect(log.factsBeyond(written[40], false)), slices.Collect(log.factsBeyond(written[40], true))
	slices.Reverse(before)
	if !slices.Equal(after, written[41:]) || !slices.Equal(before[len(before)-40:], written[:40]) {
		t.Errorf("round %d lie %v and %v", written[40], before, after)
	}
}

// oneEffect returns a task in which a step has been granted a claim against a budget, by facts alone.
func oneEffect() (*Task, *step, *claim) {
	task := New(&Env{}, Key{Name: "trip"})
	task.enter()
	x, s := task.callAt(1000), task.newStep("book")
	x.record(&fact{kind: factBegan, name: "book", epoch: 1}, s, nil)
	granted := terms{token: token{1}, fence: 1, slot: slot{kind: "room", spanned: true, from: 1, to: 3}, provider: "hotel", budget: "card"}
	x.record(&fact{kind: factGranted, attempt: s.began, terms: granted, status: status{amount: 70}, payload: []byte("request")}, s, nil)
	return task, s, s.claims[0].resident
}

func TestTheFolderKeepsSlotsAndBudgetsTrueThroughAnyMove(t *testing.T) {
	for to := inDoubt; to <= amended; to++ { // The core would allow few of these.
		task, _, c := oneEffect()
		moved := fact{kind: factMoved, claim: c.at, cause: causeNoted, status: status{state: to, amount: 70}}
		task.write(&moved)
		task.folder().fold(&moved, nil, c, nil)
		holders := task.holders(&slot{kind: "room", spanned: true, from: 2, to: 9})
		reserved := task.budgets.Open("card").Reserved.Shown()
		if len(holders) != count(to.holds()) || reserved != 70*int64(count(to.holds())) || task.active.unresolved != count(to.unresolved()) {
			t.Errorf("once it is %v, %d hold its slot, %d is reserved and %d are unresolved", to, len(holders), reserved, task.active.unresolved)
		}
	}
}

func TestThePresenterLeavesPayloadsOutOnceTheyNoLongerFit(t *testing.T) {
	task, _, c := oneEffect()
	shown := task.presenter().showList([]*claim{c, c, c}, 2, len("request"))
	if len(shown) != 2 || string(shown[0].Request) != "request" || shown[1].Request != nil || shown[1].Intent.Span.GetTo() != 3 {
		t.Errorf("it shows %v", shown)
	}
}

func TestAViewShowsNothingOfAnotherHistory(t *testing.T) {
	task, s, c := oneEffect()
	rules := task.rulebook()
	text := rules.viewText(rules.with(view{position: s.began}, c.at, c.at, s.began))
	if got := rules.viewOf(s, text); got.position != s.began || !slices.Equal(got.known, []offset{c.at}) {
		t.Errorf("%q reads as %v", text, got)
	}
	task.env.Floor = 1 << 40
	if got := rules.viewOf(s, text); got.has(s.began) || got.has(c.at) {
		t.Errorf("after a hold %q reads as %v", text, got)
	}
}

func TestTheChangeLogOrdersOvertakingStepsWhateverTheOrderOfTheirChanges(t *testing.T) {
	task, _, _ := oneEffect()
	byStep := func(at, claim, order offset) {
		task.folder().addChange(&change{at: at, claim: claim, by: wire.Change_CHANGE_BY_STEP, attempt: order, order: order})
	}
	byStep(100, 1, 30)
	byStep(101, 2, 10)
	byStep(102, 3, 20)
	byStep(103, 1, 15) // It follows the first, to the same effect.
	var orders []offset
	for _, ch := range task.changeLog.overtaking {
		orders = append(orders, ch.order)
	}
	if !slices.Equal(orders, []offset{10, 15, 20}) {
		t.Errorf("the orders are %v", orders)
	}
}
