package accounts

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A heldPartition has tasks whose card lies in another partition, which serves.
type heldPartition struct {
	*lone
	card *lone
	sent []*wire.AccountMail
}

func newHeldPartition() *heldPartition {
	p := &heldPartition{lone: newLone(), card: newLone()}
	p.card.AccountSet("", &v1.SetAccountRequest{Name: "card", Limit: 1000, Version: 1})
	p.Desk = NewDesk(p.Kept, p, 1)
	return p
}

func (p *heldPartition) Partition() uint32   { return 2 }
func (p *heldPartition) Held() bool          { return true }
func (p *heldPartition) AwaitsRelease() bool { return true }

func (p *heldPartition) Send(_ uint32, mail *wire.AccountMail, done func(*wire.AccountMailReply)) {
	p.sent = append(p.sent, mail)
	p.mail = append(p.mail, func() {
		if p.card.down {
			done(nil)
		} else {
			done(p.card.Judge(mail).AccountMail)
		}
	})
}

func (p *heldPartition) moves(before, after int64) {
	p.PositionMoved(task(1), ledger.Place{Account: "card"}, before, after)
	p.run(2 * time.Second)
}

func (p *heldPartition) wantUsed(t *testing.T, want int64) {
	t.Helper()
	if used := p.card.Account("", "card", 0).Used; used != want {
		t.Fatalf("the card counts %d, and not %d", used, want)
	}
}

func (p *heldPartition) recountCard(number uint64) {
	p.card.Recount(number)
	for range 3 { // Its report waits for a checkpoint.
		p.card.run(time.Second)
	}
}

func TestAHeldPartitionOnlyRaisesItsAccounts(t *testing.T) {
	p := newHeldPartition()
	p.moves(0, 900)
	p.wantUsed(t, 900)
	p.moves(900, 800)
	p.wantUsed(t, 900)
	p.moves(800, 950)
	p.wantUsed(t, 950)
	for _, late := range p.sent {
		p.card.Judge(late)
	}
	p.wantUsed(t, 950)
	if len(p.sent) != 2 {
		t.Errorf("two raises took %d mails", len(p.sent))
	}
}

func TestARaiseOutlivesItsLeader(t *testing.T) {
	p := newHeldPartition()
	p.card.down = true
	p.moves(0, 900)
	p.card.down, p.Desk = false, NewDesk(p.Kept, p, 2)
	p.run(2 * time.Second)
	p.wantUsed(t, 900)
}

func TestARaiseCountsOnlyUntilTheNextRecount(t *testing.T) {
	p := newHeldPartition()
	p.recountCard(1) // The held partition has forgotten this one.
	p.moves(0, 900)
	p.wantUsed(t, 900)
	p.recountCard(2)
	for _, late := range p.sent {
		p.card.Judge(late)
	}
	p.wantUsed(t, 0)
}
