package mcpproxy

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"intentledger/client"
)

// The ledger judges whether a call comes too late, or rests on something that has changed. For that it
// must know what the model has seen and done, which only this process can say. A proxy that has
// forgotten it asks the model to confirm even its own changes.

// maxRemembered bounds the tasks that a session remembers.
const maxRemembered = 10_000

// session is what this proxy's model knows, by task.
type session struct {
	id    string
	mu    sync.Mutex
	tasks map[string]*knowledge
}

type knowledge struct {
	views     []*string       // The ledger's views as of the model's last calls. None: whatever the next call finds.
	changed   map[string]bool // The tokens of the effects that the model asked to cancel, or that went with those.
	shown     map[string]bool // Those of the effects that it was given, or was told had changed.
	given     map[string]bool // Those of the effects that its calls got as asked.
	offered   map[string]bool // The keep_as_is tokens that it was given.
	confirmed map[uint64]bool // The events of failed calls, from any session, that it has confirmed.
	settings  bool            // The task has been sent the file's settings.
	failed    []failedCall    // The calls that it has neither made good nor confirmed that it knows of, oldest first.
}

func (s *session) update(task string, change func(*knowledge)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tasks[task] == nil {
		if s.tasks == nil || len(s.tasks) == maxRemembered {
			s.tasks = map[string]*knowledge{}
		}
		s.tasks[task] = &knowledge{
			changed: map[string]bool{}, shown: map[string]bool{}, given: map[string]bool{},
			offered: map[string]bool{}, confirmed: map[uint64]bool{},
		}
	}
	change(s.tasks[task])
}

// resume returns the views for a call, and a function that saves its own view in their place. Those
// that overlapping calls have saved meanwhile stay, since its own lacks their work.
func (s *session) resume(task string) (joined string, save func(string)) {
	var texts []string
	resumed := map[*string]bool{}
	s.update(task, func(k *knowledge) {
		for _, view := range k.views {
			texts, resumed[view] = append(texts, *view), true
		}
	})
	return strings.Join(texts, ","), func(next string) {
		s.update(task, func(k *knowledge) {
			k.views = append(slices.DeleteFunc(k.views, func(view *string) bool { return resumed[view] }), &next)
		})
	}
}

// noteShown is for effects that the model has been told to check its call against. It then also knows
// what has come of its failed calls for such effects.
func (s *session) noteShown(task string, effects ...*client.Claim) {
	s.update(task, func(k *knowledge) {
		for _, effect := range effects {
			k.shown[effect.Token] = true
			k.failed = slices.DeleteFunc(k.failed, func(f failedCall) bool { return isAbout(effect, f.intent) })
			for i, f := range k.failed {
				k.failed[i].unread = where(f.unread, func(c *client.Claim) bool { return c.Token != effect.Token })
			}
		}
	})
}

// knows reports whether the model has seen or changed each effect. It may not have read a refusal yet.
func (s *session) knows(task string, effects ...*client.Claim) (all bool) {
	s.update(task, func(k *knowledge) {
		all = !slices.ContainsFunc(effects, func(c *client.Claim) bool {
			isUnread := func(f failedCall) bool { return hasToken(f.unread, c.Token) }
			return !k.changed[c.Token] && (!k.shown[c.Token] || slices.ContainsFunc(k.failed, isUnread))
		})
	})
	return all
}

// noteGiven is for an effect that a call got in the slot that it asked for.
func (s *session) noteGiven(task string, effect *client.Claim) {
	s.update(task, func(k *knowledge) { k.shown[effect.Token], k.given[effect.Token] = true, true })
}

func (s *session) wasGiven(task string, effect *client.Claim) (given bool) {
	s.update(task, func(k *knowledge) { given = k.given[effect.Token] })
	return given
}

func (s *session) noteSettings(task string) {
	s.update(task, func(k *knowledge) { k.settings = true })
}

func (s *session) hasSettings(task string) (has bool) {
	s.update(task, func(k *knowledge) { has = k.settings })
	return has
}

func (s *session) noteOffered(task, token string) {
	s.update(task, func(k *knowledge) { k.offered[token] = true })
}

func (s *session) hasOffered(task, token string) (offered bool) {
	s.update(task, func(k *knowledge) { offered = k.offered[token] })
	return offered
}

func (s *session) noteConfirmed(task string, events []uint64) {
	s.update(task, func(k *knowledge) {
		for _, id := range events {
			k.confirmed[id] = true
		}
	})
}

func (s *session) unconfirmed(task string, events []uint64) []uint64 {
	s.update(task, func(k *knowledge) {
		events = slices.DeleteFunc(events, func(id uint64) bool { return k.confirmed[id] })
	})
	return events
}

func (s *session) noteChanges(task string, effects ...*client.Claim) {
	s.update(task, func(k *knowledge) {
		for _, effect := range effects {
			k.changed[effect.Token] = true
		}
	})
}

// madeChanges reports whether the model itself asked for the change of each effect.
func (s *session) madeChanges(task string, effects ...*client.Claim) (all bool) {
	s.update(task, func(k *knowledge) {
		all = !slices.ContainsFunc(effects, func(c *client.Claim) bool { return !k.changed[c.Token] })
	})
	return all
}

// maxReopens bounds how often one call reopens its step. Other proxies may be reopening it too.
const maxReopens = 3

// A beginning starts an attempt, as client.Begin does.
type beginning func(context.Context, client.Step) (*client.Attempt, error)

// attempt does work in an attempt at a step. If the ledger says that the step is undone, and mayReopen
// agrees, it reopens the step and does the work again.
func (p *Proxy) attempt(ctx context.Context, step client.Step, begin beginning, mayReopen func(*client.Undone) bool, work func(*client.Attempt) error) error {
	select {
	case <-p.providersSet: // Until then, the cluster may have weaker settings than the file.
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	step = p.timed(step)
	view, save := p.session.resume(step.Task)
	step.Resumes = view
	for reopens := 0; ; reopens++ {
		a, err := begin(ctx, step)
		if err == nil {
			err = work(a)
			// The agent need not wait for this write. The next attempt at the step does, in the ledger.
			p.releases.Go(func() { _ = a.Release(context.WithoutCancel(ctx)) })
		}
		undone, isUndone := errors.AsType[*client.Undone](err)
		// A step that has finished is an SDK's. Reopening it would have that SDK's next redelivery do its work again.
		if isUndone && reopens < maxReopens && !undone.Finished && mayReopen(undone) {
			step.Reopen = undone
			continue
		}
		p.session.noteShown(step.Task, shownAsStale(err)...)
		if a != nil {
			save(a.LedgerView())
		}
		return err
	}
}

// shownAsStale returns the changes that a STALE refusal shows. The session's view then includes them.
func shownAsStale(err error) []*client.Claim {
	if stale, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrStale) {
		return slices.Concat(stale.Claims, stale.Standing)
	}
	return nil
}

func (p *Proxy) timed(s client.Step) client.Step {
	s.Lease, s.Patience, s.StandsAlone = p.config.Lease.Duration, p.config.Wait.Duration, true
	s.Deadline = client.NoDeadline // The file's wait and timeout bound a call, and may come to more than the default hour.
	return s
}
