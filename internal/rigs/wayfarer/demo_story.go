package wayfarer

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/workload"
)

// tellStory picks the shortest trip that the ledger saved from a crash in the middle of a change, and
// that was charged wrongly without it.
func tellStory(out io.Writer, w *workload.Workload, without, with map[string][]audit.Event) error {
	tasks := slices.Sorted(maps.Keys(with))
	slices.SortStableFunc(tasks, func(a, b string) int { return len(with[a]) - len(with[b]) })
	for _, task := range tasks {
		bookedWithout, chargedWithout := balance(without[task])
		if chargedWithout == 0 || bookedWithout == chargedWithout || !adoptsAChange(with[task]) {
			continue
		}
		fmt.Fprintf(out, "\nOne trip from that run, %s:\n", task)
		n := narrator{w: w, booked: map[audit.Token]audit.Event{}, adopted: map[audit.Token]bool{}}
		for _, e := range with[task] {
			if text := n.tell(e); text != "" {
				fmt.Fprintf(out, "  %6.3f s  %s\n", e.At.Seconds(), text)
			}
		}
		booked, charged := balance(with[task])
		fmt.Fprintf(out, "Its rooms cost $%d, and it was charged $%d: the right total.\n", booked, charged)
		fmt.Fprintf(out, "Without the ledger, the same trip ended with rooms for $%d, and was charged $%d.\n", bookedWithout, chargedWithout)
		return nil
	}
	return errors.New("no retry in this run adopted the change that its predecessor had made")
}

func balance(events []audit.Event) (booked, charged int64) {
	return audit.Balance(func(yield func(*audit.Event) bool) {
		for i := range events {
			if !yield(&events[i]) {
				return
			}
		}
	})
}

// adoptsAChange is true if an attempt crashed as it changed a booking, and a later one adopted the change.
func adoptsAChange(events []audit.Event) bool {
	has := func(match func(audit.Event) bool) bool { return slices.ContainsFunc(events, match) }
	return has(func(change audit.Event) bool {
		isChange := change.What == audit.Booked && change.Follows != audit.Follows{} && change.Intent != audit.Charge
		return isChange && has(func(adopt audit.Event) bool {
			adopted := adopt.What == audit.Adopt && adopt.Outcome == audit.OK && adopt.Token == change.Token
			return adopted && has(func(crash audit.Event) bool { return crash.What == audit.Crashed && crash.Step == adopt.Step })
		})
	})
}

// narrator puts a trip's events into words, in order.
type narrator struct {
	w       *workload.Workload
	booked  map[audit.Token]audit.Event
	adopted map[audit.Token]bool
}

// tell is empty for an event that the story can do without.
func (n *narrator) tell(e audit.Event) string {
	switch {
	case e.What == audit.Booked:
		n.booked[e.Token] = e
		return n.tellBooking(e)
	case e.What == audit.Undone:
		return n.tellCancellation(e)
	case e.What == audit.Crashed:
		return "the agent crashed"
	case e.What == audit.Paused:
		return "the agent froze"
	case e.What == audit.Adopt && e.Outcome == audit.OK && e.State == audit.Committed && !n.adopted[e.Token]:
		n.adopted[e.Token] = true
		return fmt.Sprintf("its retry was shown what %s had done, and adopted it", n.provider(n.booked[e.Token]))
	case e.What == audit.Unfounded:
		return "the ledger would not let the step finish: the charge was for a booking that had changed"
	}
	return ""
}

func (n *narrator) provider(e audit.Event) string { return n.w.Providers[e.Provider].Name }

func (n *narrator) tellBooking(e audit.Event) string {
	switch {
	case e.Follows.Amends:
		return fmt.Sprintf("%s changed %s from $%d to $%d", n.provider(e), e.Intent, e.Follows.Was, e.Amount)
	case e.Intent == audit.Charge:
		return fmt.Sprintf("the trip was charged $%d, through %s", e.Amount, n.provider(e))
	case e.Follows != audit.Follows{}:
		return fmt.Sprintf("the traveller changed rooms: %s booked %s for $%d", n.provider(e), e.Intent, e.Amount)
	}
	return fmt.Sprintf("%s booked %s for $%d", n.provider(e), e.Intent, e.Amount)
}

func (n *narrator) tellCancellation(e audit.Event) string {
	for _, b := range n.booked {
		if b.Provider == e.Provider && b.Booking == e.Booking && !b.Follows.Amends {
			return fmt.Sprintf("%s cancelled %s ($%d)", n.provider(b), b.Intent, b.Amount)
		}
	}
	return ""
}
