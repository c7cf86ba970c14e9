package partition

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

// waiter is a poll for chores that its provider's queue has yet to answer.
type waiter struct {
	timer
	request  *call.Request
	abandon  func() // takes it out of that queue
	released bool
	// comeBackMs is 0, unless the poll may not wait. An empty answer would bring the next one at once, so it gets this time to retry.
	comeBackMs uint32
}

// A worker whose poll may not wait stays away for as long as it would have waited, up to the first of these.
// It is the second if there are chores, which the provider's limit holds back for now.
const longestAbsenceMs, absenceBesideChoresMs = 20_000, 1000

func (l *leadership) hold(w *waiter, until time.Duration) {
	l.timeouts.add(w, until)
	w.request.Park(func() {
		l.release(w)
		w.abandon()
	})
}

func (l *leadership) release(w *waiter) {
	w.released = true
	l.timeouts.remove(w)
}

func (l *leadership) bouncePolls() {
	for len(l.timeouts) > 0 {
		w := l.timeouts[0]
		l.release(w)
		w.request.Bounce()
	}
}

// answerPoll first asks the partition of a cancellation whether that may go out, and gives the worker its claim as it is now.
// If it may not, the queue takes the chore back at its timeout, as from a worker that died.
func (l *leadership) answerPoll(w *waiter, batch *v1.PollChoresResponse) {
	answer := func() {
		l.release(w)
		w.request.Answer(&wire.Reply{Result: &v1.Result{Response: &v1.Result_PollChores{PollChores: batch}}})
	}
	if len(batch.Chores) == 0 && w.comeBackMs > 0 {
		l.release(w)
		w.request.Answer(&wire.Reply{Result: wire.Failed(&v1.Error{
			Code:    uint32(connect.CodeResourceExhausted),
			Message: "there is no chore to hand out, and a node has no room for more polls that wait",
			Refusal: &v1.Refusal{RetryAfterMs: w.comeBackMs},
		})})
		return
	}
	if len(batch.Chores) == 0 || batch.Chores[0].Kind != v1.ChoreKind_CHORE_KIND_CANCEL {
		answer()
		return
	}
	chore := batch.Chores[0] // A cancellation is a batch of its own.
	l.sendFor(chore.Claim.Task, chores.HandOut(w.request.Command.Namespace, chore.Claim), func(reply *wire.Reply) {
		if w.released {
			return
		}
		now := reply.GetResult().GetSettle().GetClaims()
		if len(now) == 1 && now[0].Part.GetFailedCancels() == chore.Claim.Part.GetFailedCancels() {
			chore.Claim = now[0].CloneVT()
		} else {
			batch.Chores = nil
		}
		answer()
	})
}

// sendFor takes a command to the partition of a task or an account.
func (p *Partition) sendFor(name string, command *wire.Command, done func(*wire.Reply)) {
	routes := p.host.Routes()
	p.host.SendTo(routes[v1.FindRoute(routes, name)].Partition, command, done)
}
