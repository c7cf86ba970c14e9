package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// Each letter of a story is one thing that happens:
//
//	t  the Tracker ticks, and any announcement is answered
//	s  it ticks, and the Queue gets the announcement, whose answer is on its way
//	a  that answer arrives
//	x  that answer is lost
//	c  the cancellation begins
//	u  a close makes it unwanted
//	p  a worker polls
//	q  the Queue is replaced
//	j  the ledger judges the note, and leaves the claim CANCELLING
func TestAnUnwantedCancellationIsDroppedOnlyIfNoWorkerCanHaveHadIt(t *testing.T) {
	for story, dropped := range map[string]bool{
		"tcu": true, "tctu": true, "tcsua": true, "tctutp": true,
		"ctu":    false, // An earlier leader began it.
		"tctpu":  false,
		"tctptu": false,
		"tctup":  false, // The worker comes before the withdrawal.
		"tcspua": false,
		"tcsxu":  false,
		"tcsux":  false,
		"tctusx": false,
		"tctpqu": false,
		"tctutj": false,
	} {
		n := newNotebook(t, &v1.SetProviderRequest{})
		newQueue := func(term uint64) *chores.Queue {
			return chores.NewQueue(term, n.now, func() *v1.SetProviderRequest { return &v1.SetProviderRequest{} }, n.UnixMs)
		}
		queue, task := newQueue(1), ledger.Key{Namespace: "ns", Name: "trip"}
		var sent *wire.Command
		var ack *wire.AnnouncementAck
		answer := func(ack *wire.AnnouncementAck) {
			if sent != nil {
				n.tracker.Answered(n.now, sent, ack)
			}
			sent = nil
		}
		polled := 0
		tell := func(story string) {
			for _, letter := range story {
				switch letter {
				case 't', 's':
					n.now += 2 * time.Second
					queue.Tick(n.now)
					for _, sent = range n.tracker.Flush(n.now) {
						ack = queue.Announce(n.now, sent.GetAnnouncement())
					}
					if letter == 't' {
						answer(ack)
					}
				case 'a':
					answer(ack)
				case 'x':
					answer(nil)
				case 'c', 'u':
					n.tracker.Moved(n.now, 0, task, ledger.ClaimView{Token: "room", Provider: "p", State: cancelling, Unwanted: letter == 'u'})
				case 'p':
					queue.Poll(n.now, 0, &v1.PollChoresRequest{}, func(r *v1.PollChoresResponse) { polled += len(r.Chores) })
				case 'q':
					queue = newQueue(2)
				case 'j':
					n.tracker.DropJudged(n.now, task, "room")
				}
			}
		}
		tell(story + "ttt")
		notes := n.notesIn(time.Second)
		if got := len(notes) == 1 && notes[0].NeverHandedOut; got != dropped || dropped && polled > 0 {
			t.Errorf("%s: workers have had %d chores, and the notes are %v", story, polled, notes)
		}
		polled = 0
		tell("tpttttttttttttttttttttttttttttttttttttp") // That outlasts a chore's timeout.
		if dropped != (polled == 0) {
			t.Errorf("%s: afterwards workers get %d chores", story, polled)
		}
	}
}
