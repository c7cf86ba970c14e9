package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestALoopOfThousandsMakesGoodItsDeclinedItems(t *testing.T) {
	t.Parallel()
	const items = 3000
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	run := func(declines bool) error {
		_, err := tr.client.Run(within(t, 5*time.Minute), tr.step("mail"), func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			for n := range items {
				mail := tr.mail("news", client.Keep)
				if mail.Intent.Subject, mail.InLoop = fmt.Sprint(n), true; declines && n%10 == 0 {
					mail.Call = soldOut
				}
				if _, err := a.Perform(ctx, mail); err != nil && !errors.Is(err, client.ErrNotPerformed) {
					return nil, err
				}
			}
			return nil, nil
		})
		return err
	}
	wantErr(t, run(true), client.ErrUnmet)
	must(t, run(false))
	equal(t, "mails", tr.a.called(), items)
}
