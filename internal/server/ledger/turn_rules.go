package ledger

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/turns"
	"intentledger/internal/server/wire"
)

// A stored turn is the calls that a model asked for at once, or a question to a person. turn.go judges the calls dry.
// turn_open.go stores them, turn_order.go holds them to their order, and approval.go pauses and resumes them.
// Each asks package turns, which has the step's book of turns.

// stepTurns is the turns.Task of one step, with the rules of turns that need more of the task than that. It records nothing.
type stepTurns struct {
	rulebook
	step *step
}

func (t rulebook) turnsOf(s *step) stepTurns { return stepTurns{t, s} }

// judge holds the step's book as it is now.
func (u stepTurns) judge() turns.Judge[stepTurns] {
	return turns.Judge[stepTurns]{Book: u.step.turns, Since: u.step.order(), Task: u}
}

// turnID names the turn that was opened or paused at an offset. The floor keeps an id from before a restore from
// naming a later turn. The hash keeps one task's id from naming a turn of another, whose history may be just as long.
func (t *factLog) turnID(at offset) string { return t.turnIDAbove(t.floor(), at) }

// floorUnder returns the floor under which an attempt began. An earlier one than the present is a whole millisecond, in microseconds.
func (t *factLog) floorUnder(epoch uint64) uint64 {
	if epoch > t.floor() {
		return t.floor()
	}
	return epoch / 1000 * 1000
}

func (t *factLog) turnIDAbove(floor uint64, at offset) string {
	return fmt.Sprintf("%x-%08x", floor+uint64(at), uint32(xxhash.Sum64String(t.key.Name)))
}

// turnAt is the inverse of turnID, and 0 for any other text.
func (t *factLog) turnAt(id string) offset {
	number, _, _ := strings.Cut(id, "-")
	n, _ := strconv.ParseUint(number, 16, 64)
	if at := offset(n - t.floor()); n > t.floor() && t.turnID(at) == id {
		return at
	}
	return 0
}

// TurnFact implements turns.Task.
func (u stepTurns) TurnFact(at uint64) *wire.TurnFact {
	var f fact
	u.readKind(offset(at), factTurn, &f)
	return turns.DecodeFact(f.at, f.payload)
}

// factTurn is stored from level 5 on. Its payload is a wire.TurnFact.
const factTurn factKind = 20

func (s *step) foldTurn(f *fact) {
	if s.turns == nil {
		s.turns = &turns.Book{}
	}
	s.turns.Fold(f.at, f.attempt, f.payload)
}

// recordTurn records a fact of the step's live attempt, and returns its offset.
func (x *call) recordTurn(s *step, told *wire.TurnFact) offset {
	f := fact{kind: factTurn, attempt: s.began, payload: wire.Encode(told)}
	x.record(&f, s, nil)
	return f.at
}

// wording has a rule word its answer even if nobody waits for it, because what the rule records depends on that.
func (x *call) wording(rule func() *v1.Result) *v1.Result {
	if x.answer {
		return rule()
	}
	x.answer = true
	rule()
	x.answer = false
	return nil
}

// termsOf returns what some calls ask for. A keep that is never made leaves nothing undone, so it has none.
func (u stepTurns) termsOf(calls []*v1.TurnCall) (all []*wire.CallTerms) {
	for _, call := range calls {
		terms := &wire.CallTerms{Id: call.Id, Since: uint64(u.history.End())}
		switch r := call.Claim; {
		case r != nil:
			terms.Unmade = &v1.CallOutcome{End: v1.CallEnd_CALL_END_FAILED, Intent: r.Intent, Token: r.Follows.GetToken()}
			terms.Provider = r.Provider
			if r.Terms != nil {
				terms.Money = &v1.Terms{Purpose: r.Terms.Purpose, Currency: r.Terms.Currency, Key: r.Terms.Key, Of: r.Terms.Of}
			}
			if r.Terms != nil && r.OutsideSale != nil { // It may have no token yet.
				terms.Money.Of = fmt.Sprintf("outside %x", paymentHash(r.OutsideSale.Receipt))
			}
			if !call.Unpriced {
				terms.Amount = &r.Amount
			}
			if !call.Unpriced && u.env.Level >= wire.StatedLevel {
				terms.Request, terms.Tool = u.hashRequest(r), hashTool(r.Tool)
			}
		case call.Cancel != "":
			terms.Unmade = &v1.CallOutcome{End: v1.CallEnd_CALL_END_CANCEL_FAILED, Token: call.Cancel}
		default:
			continue
		}
		all = append(all, terms)
	}
	return all
}

// termsInWords is like "payment at bank for 300" or "the cancellation of TOKEN".
func termsInWords(terms *wire.CallTerms) string {
	if terms.Unmade == nil {
		return "on terms that are not known"
	}
	if terms.Unmade.Intent == nil {
		return "the cancellation of " + terms.Unmade.Token
	}
	asked := claim{}
	asked.slot = slotOf(terms.Unmade.Intent)
	return asked.what() + " at " + terms.Provider + amountInWords(terms)
}

// amountInWords is like " for 300 usd", and empty if the call has no amount.
func amountInWords(terms *wire.CallTerms) string {
	if terms.GetAmount() == 0 {
		return ""
	}
	return strings.TrimRight(fmt.Sprintf(" for %d %s", terms.GetAmount(), terms.Money.GetCurrency()), " ")
}

// showTurnFact is nil for a call that has only started or succeeded, which the events of its claim show.
func (t presenter) showTurnFact(f *fact, e *v1.Event) *v1.Event {
	at, told := f.at, turns.DecodeFact(f.at, f.payload)
	var happened string
	var details []string
	switch kind := told.Kind.(type) {
	case *wire.TurnFact_Opened:
		happened, details = "opened", append(allInWords(kind.Opened.Terms), failuresInWords(kind.Opened.Calls)...)
	case *wire.TurnFact_Paused:
		happened, details = "asked a person, in", allInWords(kind.Paused.Calls)
	case *wire.TurnFact_CameBack:
		return nil
	case *wire.TurnFact_Resumed:
		happened, at = "resumed", offset(kind.Resumed.Turn)
	case *wire.TurnFact_Moved:
		happened, at, details = "stopped", offset(kind.Moved.Turn), failuresInWords(kind.Moved.Calls)
		if len(details) == 0 {
			return nil
		}
	}
	e.Kind, e.Payload, e.Text = v1.EventKind_EVENT_KIND_TURN, nil, "resumed with an approval whose id is lost"
	if at != 0 {
		e.Key = t.turnIDAbove(t.floorUnder(e.Epoch), at)
		e.Text = happened + " turn " + e.Key
	}
	if len(details) > 0 {
		e.Text += ": " + strings.Join(details, "; ")
	}
	return e
}

func allInWords(calls []*wire.CallTerms) (words []string) {
	for _, terms := range calls {
		if terms.Id == "" {
			words = append(words, termsInWords(terms))
		} else if terms.Unmade != nil || terms.Wording != 0 {
			words = append(words, "call "+terms.Id+" is "+termsInWords(terms))
		}
	}
	return words
}

func failuresInWords(calls []*wire.CallProgress) (words []string) {
	for _, c := range calls {
		switch c.End {
		case turns.Failed:
			words = append(words, "call "+c.Id+" failed")
		case turns.Rejected:
			words = append(words, "a person rejected call "+c.Id)
		}
	}
	return words
}
