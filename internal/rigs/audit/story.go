package audit

import (
	"fmt"
	"slices"
	"time"
)

// A story longer than this is cut down to the steps that matter, then to its end.
const storyLines = 120

func clock(t time.Duration) string { return fmt.Sprintf("%.6fs", t.Seconds()) }

func tokens(list []Entry) (names []string) {
	for _, e := range list[:min(len(list), 10)] {
		names = append(names, e.Token.String())
	}
	if len(list) > len(names) {
		names = append(names, fmt.Sprintf("and %d more", len(list)-len(names)))
	}
	return names
}

func (j *judge) name(b *booking) string {
	return fmt.Sprintf("%s (%s at %s, %s)", b.claim.token, b.intent, j.opt.Providers[b.provider].Name, clock(b.at))
}

// Events returns what is recorded of a task, or nothing once it is sealed or closed.
func (a *Auditor) Events(number uint32) (events []Event) {
	s := a.lock(number)
	defer s.Unlock()
	if t := s.open[number]; t != nil {
		for e := range t.diary.events() {
			events = append(events, *e)
		}
	}
	return events
}

func (j *judge) story(steps ...Step) []string {
	total := 0
	for range j.task.diary.events() {
		total++
	}
	var lines []string
	shown := map[uint64]bool{} // bookings
	for e := range j.task.diary.events() {
		matters := e.What != read && e.What < Booked && slices.Contains(steps, e.Step) || e.What == Undone && shown[e.Booking]
		if c := j.claims[e.Token]; c != nil && slices.Contains(steps, c.step) {
			matters, shown[e.Booking] = true, true
		}
		if matters || total <= storyLines {
			lines = append(lines, fmt.Sprintf("%12s  %s", clock(e.At), j.opt.describe(e)))
		}
	}
	if lines = lines[max(0, len(lines)-storyLines):]; len(lines) < total {
		lines = append(lines, fmt.Sprintf("(and %d more events in the task)", total-len(lines)))
	}
	return lines
}

// terms says what is special about a booking.
func (e *Event) terms() (text string) {
	if e.Follows.Amends {
		text = fmt.Sprintf(", amending %s from %d", e.Follows.Base, e.Follows.Was)
	} else if e.Follows != (Follows{}) {
		text = fmt.Sprintf(", to swap %s", e.Follows.Base)
	}
	if e.Pending {
		text += ", pending"
	}
	return text
}

func (o *Options) describe(e *Event) string {
	who, provider := fmt.Sprintf("%s epoch %d", e.Step, e.Epoch), o.Providers[e.Provider].Name
	answer := e.Outcome.String()
	if e.State != NoState {
		answer += ", " + e.State.String()
	}
	if e.Seq > 0 {
		answer += fmt.Sprintf(" (place %d)", e.Seq)
	}
	switch e.What {
	case Due:
		return fmt.Sprintf("%s is due", e.Step)
	case Crashed, Paused, Woke:
		return fmt.Sprintf("%s %s", who, e.What)
	case Wanted:
		return fmt.Sprintf("%s wants %s at %s", who, e.Intent, provider)
	case Relied:
		return fmt.Sprintf("%s is done, and counts on %s", e.Step, e.Intent)
	case Parked:
		return fmt.Sprintf("%s parked behind %s", who, e.Token)
	case Unfounded:
		return who + " is told that the charge is unfounded"
	case Inherited, Saw:
		if e.Epoch == 0 {
			who = "a worker"
		}
		return fmt.Sprintf("%s %s %s: %s", who, e.What, e.Token, e.State)
	case read:
		return fmt.Sprintf("a read begun at %s lists %d", clock(e.Since), e.Seq)
	case Booked:
		return fmt.Sprintf("%s books %s for %d under %s, as id %d%s", provider, e.Intent, e.Amount, e.Token, e.Booking, e.terms())
	case Confirmed, Failed:
		return fmt.Sprintf("%s says that id %d, under %s, is %s", provider, e.Booking, e.Token, e.What)
	case Undone:
		return fmt.Sprintf("%s cancels id %d", provider, e.Booking)
	case Missed:
		return fmt.Sprintf("%s is checked, and shows nothing under %s", provider, e.Token)
	case Called:
		return fmt.Sprintf("%s called %s under %s: %s", who, provider, e.Token, answer)
	case Claim:
		if e.Outcome == OK {
			return fmt.Sprintf("%s is granted %s at %s as %s", who, e.Intent, provider, e.Token)
		}
	}
	what := e.What.String()
	if e.Token != (Token{}) {
		what += " " + e.Token.String()
	}
	return fmt.Sprintf("%s %s, sent at %s: %s", who, what, clock(e.Since), answer)
}
