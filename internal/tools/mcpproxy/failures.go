package mcpproxy

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// Some hosts wait for each answer, and then send a turn's next call whatever that answer was. The proxy
// cannot tell such a call from one whose model has read the failure. So a session remembers its failed
// calls, and refuses what follows until they are made good, or the model cites the latest with despite.

// maxFailures bounds the failed calls that a task remembers.
const maxFailures = 64

// A wish is what a call asks for.
type wish struct {
	tool      string
	arguments [sha256.Size]byte // Their digest, without the proxy's own.
	intent    *client.Intent    // For a cancel, or a tool that does not exist, the kind is the tool's name.
	needs     []*client.Need
	changes   bool // It cancels or amends an effect.
	aimed     bool // The intent is the slot of the effect that it makes or amends.
}

// wishOf reads a call as far as it can without the ledger.
func (c *Config) wishOf(name string, args object) wish {
	own := object{}
	for key, value := range args {
		if key != inAdditionTo && key != despite && key != keepAsIs {
			own[key] = value
		}
	}
	w := wish{tool: name, intent: &client.Intent{Kind: name}, changes: true}
	if t := c.Tools[name]; t != nil {
		own = t.withToken(own, nil)
		w.intent.Kind, w.changes, w.aimed = t.Kind, t.Amends != nil, t.Amends == nil
		if _, e, err := t.effect(own); err == nil {
			w.intent, w.needs = e.Intent, e.Needs
		} else {
			w.intent = t.readableIntent(own)
		}
	}
	w.arguments = sha256.Sum256(jsondoc.Encode(own))
	return w
}

// readableIntent is for a call with bad arguments. It has the subject, or failing that the dates.
func (t *tool) readableIntent(args object) *client.Intent {
	call, days := rules.Scope{rules.FromArgs: args}, t.Slot
	subject, unnamed := t.Subject.Fill(call)
	days.Subject = nil
	if intent, err := days.Intent(call); unnamed != nil && err == nil {
		return intent
	}
	return &client.Intent{Kind: t.Kind, Subject: subject}
}

func (w wish) repeats(earlier wish) bool {
	return w.tool == earlier.tool && w.arguments == earlier.arguments
}

// retries reports whether a call is another try at an earlier one: the same call, or one for exactly
// its slot. A change is tried again only by its own tool.
func (w wish) retries(earlier wish) bool {
	inItsSlot := w.aimed && earlier.aimed && sameSlot(w.intent, earlier.intent)
	return w.repeats(earlier) || inItsSlot && (!earlier.changes || w.tool == earlier.tool)
}

func sameSlot(a, b *client.Intent) bool {
	return rules.SameName(a.Kind, b.Kind) && rules.SameName(a.Subject, b.Subject) && a.Span.EqualVT(b.Span)
}

// A failedCall did not get exactly what it asked for.
type failedCall struct {
	wish
	pending  bool            // Its provider has yet to confirm it.
	blocked  bool            // An effect that stands was in its way, so the model has been told that it may cancel that.
	held     bool            // The proxy held it back, to be repeated or confirmed.
	withheld bool            // It was held back in the line, and the model was told to repeat it if it is still right.
	unread   []*client.Claim // The changes that its refusal showed, until the model is known to have read that.

	// Set by noteFailure.
	token  string
	behind []failedCall // If it was held, the failures that came before it.
}

// stops reports whether a call for this intent must be confirmed. Another try at the same kind need not
// be, nor a call for what the failed one lacked. One that needs the failed one is judged by its needs.
func (f failedCall) stops(e *client.Effect) bool {
	return !rules.SameName(f.intent.Kind, e.Intent.Kind) && !isNeeded(e.Intent, f.needs) && !isNeeded(f.intent, e.Needs)
}

func isNeeded(intent *client.Intent, needs []*client.Need) bool {
	return slices.ContainsFunc(needs, func(need *client.Need) bool { return sameTopic(intent, need.Intent) })
}

// sameTopic reports whether two intents may be of one kind and subject. It only decides whether the model
// is asked to confirm a call. Which slots overlap is for the ledger to say.
func sameTopic(a, b *client.Intent) bool {
	anySubject := naming.Normalize(a.Subject) == "" || naming.Normalize(b.Subject) == ""
	return rules.SameName(a.Kind, b.Kind) && (anySubject || rules.SameName(a.Subject, b.Subject))
}

// noteFailure puts a failure in the place of those that it tried again. A call that was held back has tried nothing.
func (s *session) noteFailure(task string, f failedCall) {
	s.dropFailures(task, func(old failedCall) bool { return f.retries(old.wish) && (old.held || !f.held) })
	f.token = rand.Text()[:len(tokenStandIn)]
	if f.held {
		for _, earlier := range s.failures(task) {
			earlier.behind = nil
			f.behind = append(f.behind, earlier)
		}
	}
	s.update(task, func(k *knowledge) { k.failed = append(k.failed[max(len(k.failed)-maxFailures, 0):], f) })
}

// noteSuccess makes good the failures that a call tried again. If it changed the only effect that its
// tool could name, those include the tool's calls that are not known to have named any.
func (s *session) noteSuccess(task string, got wish, onlyChoice bool) {
	s.dropFailures(task, func(f failedCall) bool { return got.retries(f.wish) || onlyChoice && f.tool == got.tool && !f.aimed })
}

func (s *session) dropFailures(task string, match func(failedCall) bool) {
	s.update(task, func(k *knowledge) { k.failed = slices.DeleteFunc(k.failed, match) })
}

// noteRetry is for a call that is about to be judged. No turn tries one thing twice, so if the call
// answers a refusal, the model has read that. The repeat of a withheld call also answers the failures before it.
func (s *session) noteRetry(task string, w wish) {
	failures := s.failures(task)
	for i, f := range failures {
		if w.retries(f.wish) {
			s.noteShown(task, f.unread...)
		}
		if f.withheld && w.repeats(f.wish) {
			s.forgetFailures(task, failures[:i+1])
		}
	}
}

// forgetFailures is for those that the model is known to have read.
func (s *session) forgetFailures(task string, read []failedCall) {
	for _, name := range []string{"", task} {
		s.dropFailures(name, func(f failedCall) bool {
			return slices.ContainsFunc(read, func(known failedCall) bool { return known.token == f.token })
		})
	}
}

// failures returns the task's, oldest first. One whose arguments named no task is every task's.
func (s *session) failures(task string) (all []failedCall) {
	for _, name := range slices.Compact([]string{"", task}) {
		s.update(name, func(k *knowledge) { all = append(all, k.failed...) })
	}
	return all
}

// refuseAfterFailure is nil if no failure stops a call, or the call has cited the latest that does. A call
// that was held back does not stop another try at one that it was behind.
func (s *session) refuseAfterFailure(task, cited string, intent *client.Intent, stops func(failedCall) bool) *mcp.CallToolResult {
	failures := s.failures(task)
	triesAgain := func(earlier failedCall) bool {
		anotherGuests := rules.SameName(earlier.intent.Kind, intent.Kind) && !sameTopic(earlier.intent, intent)
		return !stops(earlier) && !anotherGuests
	}
	for _, f := range slices.Backward(failures) {
		if !stops(f) || slices.ContainsFunc(f.behind, triesAgain) {
			continue
		}
		if cited != f.token {
			return notDone("an earlier call of %q did not go as asked, so this one was not sent. Read that call's answer, and put it right first if you can. Only if this call is right even so, call again with %q: %q.",
				jsondoc.Clip(f.tool), despite, f.token)
		}
		s.forgetFailures(task, failures)
		break
	}
	return nil
}
