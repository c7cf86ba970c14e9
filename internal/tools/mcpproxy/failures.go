package mcpproxy

import (
	"crypto/rand"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/server/ledger"
)

// Some hosts wait for each answer, and then send a turn's next call whatever that answer was. The proxy
// cannot tell such a call from one whose model has read the failure. So a session remembers its failed
// calls, and refuses what follows until they are made good, or the model cites the latest with despite.

// maxFailures bounds the failed calls that a task remembers.
const maxFailures = 64

// A failedCall did not get exactly what it asked for.
type failedCall struct {
	tool    string
	asked   *client.Intent // For a cancel, or a tool that does not exist, the kind is the tool's name.
	needs   []*client.Need
	pending bool   // Its provider has yet to confirm it.
	blocked bool   // An effect that stands was in its way, so the model has been told that it may cancel that.
	token   string // Set by noteFailure.
}

// stops reports whether a call for this intent must be confirmed. Another try at the same kind need not
// be, nor a call for what the failed one lacked. One that needs the failed one is judged by its needs.
func (f failedCall) stops(e *client.Effect) bool {
	return !sameName(f.asked.Kind, e.Intent.Kind) && !isNeeded(e.Intent, f.needs) && !isNeeded(f.asked, e.Needs)
}

func isNeeded(intent *client.Intent, needs []*client.Need) bool {
	return slices.ContainsFunc(needs, func(need *client.Need) bool { return sameTopic(intent, need.Intent) })
}

// sameTopic reports whether two intents may be of one kind and subject. It only decides whether the model
// is asked to confirm a call. Which slots overlap is for the ledger to say.
func sameTopic(a, b *client.Intent) bool {
	anySubject := ledger.Normalize(a.Subject) == "" || ledger.Normalize(b.Subject) == ""
	return sameName(a.Kind, b.Kind) && (anySubject || sameName(a.Subject, b.Subject))
}

func sameName(a, b string) bool { return ledger.Normalize(a) == ledger.Normalize(b) }

func (s *session) noteFailure(task string, f failedCall) {
	s.noteSuccess(task, f.asked) // It takes the place of an earlier failure in its slot.
	f.token = rand.Text()[:len(tokenStandIn)]
	s.update(task, func(k *knowledge) { k.failed = append(k.failed[max(len(k.failed)-maxFailures, 0):], f) })
}

// noteSuccess makes good the failures in exactly this slot.
func (s *session) noteSuccess(task string, got *client.Intent) {
	s.update(task, func(k *knowledge) {
		k.failed = slices.DeleteFunc(k.failed, func(f failedCall) bool {
			return sameName(f.asked.Kind, got.Kind) && sameName(f.asked.Subject, got.Subject) && f.asked.Span.EqualVT(got.Span)
		})
	})
}

// failure returns the latest of the task's failures that match, or nil. One whose arguments named no task is every task's.
func (s *session) failure(task string, match func(failedCall) bool) (latest *failedCall) {
	for _, name := range []string{"", task} {
		s.update(name, func(k *knowledge) {
			for _, f := range k.failed {
				if match(f) {
					latest = &f
				}
			}
		})
	}
	return latest
}

// forgetFailures is for a model that is known to have read them, or that will before it asks again.
func (s *session) forgetFailures(task string) {
	for _, name := range []string{"", task} {
		s.update(name, func(k *knowledge) { k.failed = nil })
	}
}

// refuseAfterFailure is nil if no failure stops a call, or the call has cited the latest that does.
func (s *session) refuseAfterFailure(task, cited string, stops func(failedCall) bool) *mcp.CallToolResult {
	f := s.failure(task, stops)
	if f == nil {
		return nil
	}
	if cited == f.token {
		s.forgetFailures(task)
		return nil
	}
	return notDone("an earlier call of %q did not go as asked, so this one was not sent. Read that call's answer, and put it right first if you can. Only if this call is right even so, call again with %q: %q.",
		clip(f.tool), despite, f.token)
}
