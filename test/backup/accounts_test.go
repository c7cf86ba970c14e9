package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"intentledger/client"
)

func TestAccountsAreCountedAgainInARestoredCluster(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	old.start("account set", "card", "--limit", "1000", "--currency", "usd").want(0)
	old.start("account require", "--account", "card", "--exclusive", "--provider", "hotel").want(0)
	book := func(s *site, task, guest string, amount int64) error {
		_, err := s.ledger.Run(t.Context(), client.Step{Task: task, Name: "book"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			_, err := a.Perform(ctx, client.Effect{
				Intent: &client.Intent{Kind: "lodging", Subject: guest, Span: &client.Span{From: 22_037, To: 22_040}}, Provider: "hotel", Request: []byte("room"), Amount: amount,
				Call: func(context.Context, *client.Grant) ([]byte, error) { return []byte(task), nil },
			})
			return nil, err
		})
		return err
	}
	for _, task := range names("trip", 8) {
		must(t, book(old, task, task, 100))
	}
	erased := names("trip", 8)[0]
	old.shrink(erased)
	old.backUp(dir)

	fresh := restore(t, dir, oneNode, "--partitions", "7", "--replicas", "1")
	fresh.start("import", "--task", "lost", "--kind", "lodging", "--subject", "bo", "--provider", "hotel", "--amount", "150").want(0)
	fresh.releaseHold()
	if err, ok := errors.AsType[*client.Error](book(fresh, "rival", erased, 10)); !ok || err.Holder.GetTask() != erased {
		t.Errorf("the slot of a tombstone: %v", err)
	}
	if err := book(fresh, "dear", "cy", 51); !errors.Is(err, client.ErrOverBudget) {
		t.Errorf("51 more than 950 of 1000: %v", err)
	}
	must(t, book(fresh, "cheap", "cy", 50))
	if card, err := fresh.ledger.Account(t.Context(), "card", time.Time{}); card.GetUsed() != 1000 {
		t.Errorf("the card is %v, %v", card, err)
	}
}
