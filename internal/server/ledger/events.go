package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A page of history also ends once it has read this much from the store. Events about old
// claims cost a chunk each, and the node does nothing else meanwhile.
const historyFetchBytes = 2 << 20

// History returns a page of the task's facts as events, or else a refusal. An event's id is
// its fact's offset, which is the same on every replica. Payloads are as in an Outcome.
func (t *Task) History(r *v1.GetHistoryRequest) (*v1.GetHistoryResponse, *v1.Result) {
	t.enter()
	defer t.leave()
	if t.tomb != nil {
		return nil, t.refuseRead()
	}
	cursor := offset(r.Cursor)
	if cursor != 0 && (cursor >= t.history.End() || !slices.Contains(t.factsAround(cursor), cursor)) {
		return nil, wire.Errorf(connect.CodeInvalidArgument, "cursor %d is not from the history of %s", cursor, t.key.Name)
	}
	page, room, read := &v1.GetHistoryResponse{}, limits.MaxHistoryBytes, 0
	past := &hindsight{presenter: t.presenter()}
	for at := range t.factsBeyond(cursor, r.NewestFirst) {
		if len(page.Events) == int(r.Limit) || read == 2*limits.MaxHistoryLimit || room <= 0 || read > 0 && t.env.chunks.FetchedBytes() > historyFetchBytes {
			page.NextCursor = uint64(cursor)
			break
		}
		e := past.event(at)
		if e == nil && r.WithPrevented {
			e = past.preventedEvent(at)
		}
		if e != nil {
			page.Events = append(page.Events, e)
			room -= e.SizeVT()
		}
		cursor, read = at, read+1
	}
	return page, nil
}

// factsAround returns the offsets of the facts in the block that holds at.
func (t *factLog) factsAround(at offset) (facts []offset) {
	if heads, _ := t.headsAround(at); heads != nil {
		for _, head := range heads {
			facts = append(facts, head.At)
		}
		return facts
	}
	b := t.blockAt(at)
	for c := history.Decoder(b.Data); len(c.Buf) > 0; {
		f := fact{at: b.End() - offset(len(c.Buf))}
		f.code(&c)
		facts = append(facts, f.at)
	}
	return facts
}

// factsBeyond yields the offsets after a fact's, or before it, but never 0.
func (t *factLog) factsBeyond(at offset, backwards bool) func(yield func(offset) bool) {
	if !backwards {
		return func(yield func(offset) bool) {
			for at < t.history.End() {
				at = t.read(at, &fact{})
				if at == t.history.End() || !yield(at) {
					return
				}
			}
		}
	}
	return func(yield func(offset) bool) {
		for end := cmp.Or(at, t.history.End()); end > 0; {
			facts := t.factsAround(end - 1)
			for _, at := range slices.Backward(facts) {
				if at < end && (at == 0 || !yield(at)) {
					return
				}
			}
			end = facts[0]
		}
	}
}

// event is nil for a fact that is only bookkeeping.
func (t *hindsight) event(at offset) *v1.Event {
	var f fact
	t.readWhole(at, &f)
	if f.cause == causeNoted && (!f.isCarried() && !t.changesOpenTotal(&f) || t.env.Level < wire.StatedLevel) {
		return nil
	}
	e := &v1.Event{Id: uint64(at), AtMs: t.bornMs + f.ms, Payload: f.payload, Manual: f.manual, Actor: f.actor, KeyId: t.keyOf(&f), Note: f.note}
	if f.attempt != 0 {
		var began fact
		t.readKind(f.attempt, factBegan, &began)
		e.Step, e.Epoch = began.name, began.epoch
	}
	switch f.kind {
	case factSet:
		e.Kind = v1.EventKind_EVENT_KIND_SET
		e.Settings, e.Text = t.showSettings(&f)
		e.Payload = nil
	case factBegan:
		e.Kind, e.Step, e.Epoch, e.LeaseMs, e.Rank = v1.EventKind_EVENT_KIND_BEGAN, f.name, f.epoch, f.leaseMs, f.number
		e.Text, e.Payload = fmt.Sprintf("began, with a lease of %d ms", f.leaseMs), nil
	case factEnded:
		e.Kind, e.Cause, e.Text = v1.EventKind_EVENT_KIND_ENDED, v1.Cause(f.cause), causeWords[f.cause]
		if f.cause == causeFenced {
			e.Text, e.Payload = e.Text+string(f.payload), nil
		}
	case factNoted:
		return t.showRefusal(&f, e)
	case factTurn:
		return t.showTurnFact(&f, e)
	case factRelated:
		return t.showRelation(&f, e)
	case factDecided:
		e.Kind, e.Key, e.Text = v1.EventKind_EVENT_KIND_DECIDED, f.name, "decided "+f.name
	case factGranted:
		c := t.claimAsOf(at)
		e.Kind, e.Claim = v1.EventKind_EVENT_KIND_GRANTED, t.showAt(c, f.at)
		e.Text = fmt.Sprintf("was granted %s: %s at %s", c.tokenText(), c.what(), c.provider) + c.statedInWords()
		if e.Claim.TraceId != "" {
			e.Text += ", in trace " + e.Claim.TraceId
		}
	case factMoved:
		t.showMove(&f, e)
	case factAccounted:
		c := t.claimOfFact(&f)
		e.Kind, e.Claim = v1.EventKind_EVENT_KIND_ACCOUNTED, t.showAt(c, f.at)
		e.Text = fmt.Sprintf("kept %s, which epoch %d had claimed", c.tokenText(), c.epoch)
	case factClosed:
		e.Kind, e.Text = v1.EventKind_EVENT_KIND_CLOSED, fmt.Sprintf("closed by %s, %s%s", f.actor, closingWords(f.cancel), noteWords(f.note))
	default:
		return nil
	}
	return e
}

var refusalWords = map[v1.Reason]string{
	v1.Reason_REASON_DIFFERS:  "it asked for something other than the",
	v1.Reason_REASON_DRIFT:    "it had yet to repeat, keep or cancel the",
	v1.Reason_REASON_CONFLICT: "its call did not fit the",
}

// showRefusal is nil for any other note.
func (t *hindsight) showRefusal(f *fact, e *v1.Event) *v1.Event {
	var note wire.Note
	decodeNote(f, &note)
	call := note.GetCall()
	if call.GetKind() != wire.CallNote_KIND_REFUSED || call.Refused == 0 {
		return nil
	}
	e.Kind, e.Payload = v1.EventKind_EVENT_KIND_REFUSED, nil
	e.Text = "was refused as " + strings.TrimPrefix(call.Refused.String(), "REASON_")
	if call.Base != 0 {
		c := t.claimAt(offset(call.Base))
		e.Text += fmt.Sprintf(", since %s %s at %s (%s)", refusalWords[call.Refused], c.what(), c.provider, c.tokenText())
	}
	return e
}

// The causes below causeFinding have the numbers of v1.Cause.
var causeWords = map[cause]string{
	causeFinished:      "finished the step",
	causeReleased:      "released the step unfinished",
	causeExpired:       "lost its lease",
	causeTakenOver:     "was taken over",
	causeCommit:        "committed",
	causeFail:          "reported a failed call",
	causeAdopt:         "adopted",
	causeCancel:        "asked for a cancellation",
	causeRefusedCommit: "was refused a commit",
	causeClosed:        "was fenced by the close",
	causeHeld:          "was fenced by a restore",
	causeImported:      "imported an effect",
	causeReport:        "a report came",
	causeBaseLost:      "an effect that it needs has gone",
	causeRebased:       "kept it on a new base",
	causeSucceeded:     "its successor takes its place",
	causeFenced:        "was fenced by ",
	causeReleasedHold:  "the whole hold was released",
	causeNeedsGrew:     "an effect was added to those that it needs, or one has another amount",
}

func (t *hindsight) showMove(f *fact, e *v1.Event) {
	c := t.claimAsOf(f.at)
	e.Kind, e.Cause, e.Claim = v1.EventKind_EVENT_KIND_MOVED, v1.Cause(f.cause), t.showAt(c, f.at)
	why := causeWords[f.cause]
	e.Fee = f.fee // Below 0 if a cancellation has failed.
	switch {
	case f.cause >= causeFinding:
		e.Cause, e.Outcome = v1.Cause_CAUSE_FINDING, v1.Outcome(f.cause-causeFinding)
		outcome := strings.TrimPrefix(e.Outcome.String(), "OUTCOME_")
		why = c.provider + " answered " + outcome
		if f.manual {
			why = fmt.Sprintf("%s stated %s by hand", f.actor, outcome)
		}
		if f.fee != 0 {
			why += fmt.Sprintf(", with a fee of %d", f.fee)
		}
		why += noteWords(f.note)
	case f.cause == causeAssumed:
		e.Payload, e.Actor, why = nil, c.details().assumedBy, string(f.payload)
	case f.cause == causeListed:
		e.Cause, e.Payload, why = v1.Cause_CAUSE_UNSPECIFIED, nil, string(f.payload)
	case f.isCarried():
		e.Cause, why = v1.Cause_CAUSE_UNSPECIFIED, fmt.Sprintf("its earlier part %s has changed, so its total is %d", t.claimAsOf(f.entry.part).tokenText(), c.amount)
	case f.cause == causeNoted:
		e.Cause, why = v1.Cause_CAUSE_UNSPECIFIED, fmt.Sprintf("an earlier part has changed, so its total is %d", c.amount)
	case f.cause == causeRefusedCommit:
		e.Step, e.Epoch = f.name, f.epoch
	case f.cause == causeClosed && c.state == committed:
		why = "the close kept it"
	case f.cause == causeClosed && c.state == cancelling:
		why = "the close cancels it"
	case c.state == void && c.flags.has(flagUnread) && c.failure != declined:
		why += ", with its token unread"
	case f.cause == causeFail && c.state == void:
		why = "reported a declined call"
	}
	e.Text = fmt.Sprintf("%s: %s is %v", why, c.tokenText(), c.state)
	if c.assumed() {
		e.Text += ", and assumed"
	}
	for _, shown := range flagWords {
		if (c.flags | c.storedEnds()).has(shown.flag) {
			e.Text += ", and " + shown.words
		}
	}
}

var flagWords = []struct {
	flag  flags
	words string
}{
	{flagWatched, "watched"}, {flagPending, "pending"}, {flagEnded, "ended at its provider"},
	{flagUndoFailed, "its cancellation has failed"}, {bitUnfounded, "unfounded"}, {flagDisputed, "disputed"},
	{flagWrittenOff, "written off"}, {flagUnproven, "its cancellation is unproven"}, {flagContradicted, "contradicted"},
}

var relationWords = map[relation]string{relNeeds: "needs", relReplaces: "replaces", relSwaps: "swaps", relAmends: "amends"}

// showRelation is nil for a relation that is only bookkeeping.
func (t *hindsight) showRelation(f *fact, e *v1.Event) *v1.Event {
	verb := relationWords[f.relation]
	if verb == "" {
		return nil
	}
	c := t.claimOfFact(f)
	e.Kind, e.Claim, e.Related = v1.EventKind_EVENT_KIND_RELATED, t.showAt(c, f.at), t.claimAsOf(f.other).tokenText()
	e.Text = fmt.Sprintf("%s %s %s", c.tokenText(), verb, e.Related)
	return e
}

func noteWords(note string) string {
	if note == "" {
		return ""
	}
	return " (" + note + ")"
}

func (t presenter) showSettings(f *fact) (*v1.SetTaskRequest, string) {
	s := &v1.SetTaskRequest{Task: t.key.Name, SettingsVersion: f.number, Gate: v1.Gate_GATE_TASK, Budgets: map[string]int64{}, Currencies: map[string]string{}}
	if f.stepGate {
		s.Gate = v1.Gate_GATE_STEP
	}
	words := []string{s.Gate.String()}
	for _, l := range f.limits {
		s.Budgets[l.Name] = l.Amount
		words = append(words, strings.TrimSpace(fmt.Sprintf("budget %s of %d %s", l.Name, l.Amount, l.Currency)))
		if l.Currency != "" {
			s.Currencies[l.Name] = l.Currency
		}
	}
	if due := deadlineSetBy(f); due != nil {
		s.Deadline, words = due.Deadline, append(words, deadlineWords(due))
	}
	return s, fmt.Sprintf("settings %d: %s", f.number, strings.Join(words, ", "))
}
