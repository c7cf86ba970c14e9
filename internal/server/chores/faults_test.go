package chores_test

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// Announcements are lost, repeated and late, workers die and the provider fails, and in half
// of the runs leaders and owners change too. Once that ends, every claim must be resolved.
func TestFaultsCostOnlyTime(t *testing.T) {
	const bound, timeout = 2 * time.Second, time.Second
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			settings := bounded(uint32(bound.Milliseconds()))
			settings.BatchSize, settings.MaxChecks, settings.ChoreTimeoutMs = uint32(1+seed%3), uint32(seed%5*3), 1000
			w := newWorld(t, seed, 3, settings)
			w.flaky = 0.15
			doubtedAt, heldUntil := map[string]time.Duration{}, map[string]time.Duration{}
			elections, voided := seed%2 == 0, 0

			w.workers(3, func(batch []*v1.Chore) {
				for _, chore := range batch {
					token := chore.Claim.Token
					if marks(chore).PastBound && w.now-ms < doubtedAt[token]+bound {
						t.Errorf("%s is marked %v after the doubt", chore.Id, w.now-doubtedAt[token])
					}
					if !elections && w.now < heldUntil[token] {
						t.Errorf("%s has two workers", chore.Id)
					}
					if w.chance(w.flaky) {
						heldUntil[token] = w.now + timeout
						continue
					}
					outcome := []v1.Outcome{exists, barred, absent, absent}[token[len(token)-1]%4]
					if chore.Kind == cancel {
						outcome = cancelled
					}
					if w.chance(w.flaky) {
						outcome = []v1.Outcome{unknown, throttled}[w.rng.IntN(2)]
					}
					takes := w.between(0, 300*ms)
					heldUntil[token] = w.now + takes
					w.after(takes, func() { w.settle(chore, outcome) })
				}
			})
			for range 100 {
				c := w.grant(w.rng.IntN(3), inDoubt)
				doubtedAt[c.Token] = w.now
				switch other := w.all[w.rng.IntN(len(w.all))]; {
				case other.State == found:
					w.move(other, cancelling)
				case other.State == inDoubt && w.chance(0.2):
					w.move(other, found)
				case other.State == inDoubt:
					w.await(other)
				}
				if elections && w.chance(0.05) {
					w.newOwner()
				}
				if elections && w.chance(0.1) {
					w.newLeader(c.partition)
				}
				w.run(w.between(0, 200*ms))
			}
			w.flaky = 0
			w.run(65 * time.Second)

			for _, c := range w.all {
				if c.State == inDoubt || c.State == cancelling {
					t.Errorf("%s is still %v", c.Token, c.State)
				}
				if c.watched {
					voided++
					c.watched = false
					w.tell(c)
				}
			}
			w.run(2 * time.Second)
			if queued, out, _ := w.queue.Status(); queued+out > 0 || voided == 0 {
				t.Errorf("%d queued and %d out at the end; %d were voided past the bound", queued, out, voided)
			}
		})
	}
}
