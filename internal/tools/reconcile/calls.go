package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/backup"
)

// Options say which calls of which ledger a statement is about.
type Options struct {
	backup.Options
	Provider string
	IDField  string // See ListCallsRequest.
	// A call is missed on the statement only if it was made in this time. A zero bound is none.
	Since, Until time.Time
	// A call that was claimed from Since until this time, is in doubt and has no line, was never made.
	BarBefore time.Time
	AsTyped   bool // See backup.CheckDoubts.
}

func (o Options) covers(unixMs int64) bool {
	at := time.UnixMilli(unixMs)
	return !at.Before(o.Since) && (o.Until.IsZero() || at.Before(o.Until))
}

// ask repeats a request while the cluster is unavailable, up to the timeout.
func ask[Request, Response any](ctx context.Context, o Options, method func(context.Context, Request) (Response, error), r Request) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	err = apiclient.Retry(ctx, func() (err error) {
		response, err = method(ctx, r)
		return err
	})
	return response, err
}

// partitionsAtOnce are read side by side.
const partitionsAtOnce = 16

// listCalls gives take each page of the provider's calls, one at a time. It returns the partitions that it has read.
func listCalls(ctx context.Context, o Options, take func(partition uint32, page *v1.ListCallsResponse)) ([]*v1.Route, error) {
	set, err := ask(ctx, o, o.Client.Review.ListProviders, &v1.ListProvidersRequest{})
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(set.Providers, func(p *v1.SetProviderRequest) bool { return p.Name == o.Provider }) {
		return nil, fmt.Errorf("this namespace has no provider %q; intentledger provider list shows those that it has", o.Provider)
	}
	routes, err := ask(ctx, o, o.Client.Stream.GetRoutes, &v1.GetRoutesRequest{})
	if err != nil {
		return nil, err
	}
	var turn sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionsAtOnce)
	for _, route := range routes.Routes {
		group.Go(func() error {
			r := &v1.ListCallsRequest{Provider: o.Provider, Partition: route.Partition, IdField: o.IDField}
			for more := true; more; more = len(r.Cursor) > 0 {
				page, err := ask(ctx, o, o.Client.Review.ListCalls, r)
				if err != nil {
					return err
				}
				turn.Lock()
				take(route.Partition, page)
				turn.Unlock()
				o.Progress.Rows.Add(int64(len(page.Calls)))
				r.Cursor = page.NextCursor
				time.Sleep(time.Duration(page.RestUs) * time.Microsecond)
			}
			return nil
		})
	}
	return routes.Routes, group.Wait()
}

// A call is one of the ledger's, with the lines that are about it.
type call struct {
	*v1.ProviderCall
	lines []*Line
}

const (
	claimed   = v1.ClaimState_CLAIM_STATE_CLAIMED
	inDoubt   = v1.ClaimState_CLAIM_STATE_IN_DOUBT
	void      = v1.ClaimState_CLAIM_STATE_VOID
	found     = v1.ClaimState_CLAIM_STATE_FOUND
	duplicate = v1.ClaimState_CLAIM_STATE_DUPLICATE
)

// isOpen reports whether the ledger has yet to hear that the call was made.
func (c *call) isOpen() bool { return c.State == claimed || c.State == inDoubt }

// wasMade reports whether the call had an effect that its provider has not taken back by itself.
func (c *call) wasMade() bool { return !c.isOpen() && c.State != void && !c.Ended }

// movesNoMoney is true for the calls that many statements leave out.
func (c *call) movesNoMoney() bool {
	return c.Purpose == purposeHold || c.Purpose == purposeRelease || c.Sale != "" && c.GetAmount() == 0
}

// awaitsID is true for a follow-up that was recorded from a pending line with no id. Its token stands in for that.
func (c *call) awaitsID() bool {
	return c.Pending && c.Sale != "" && c.Id == c.Token && c.ReceiptForm != v1.ReceiptForm_RECEIPT_FORM_OBJECT
}

func (c *call) saleIsCancelled() bool { return c.Returned != nil }

func (c *call) sale() string { return cmp.Or(c.Sale, c.Token) }

// hasAmount is true for a line that has none.
func (c *call) hasAmount(l *Line) bool {
	return l.Amount == nil || c.Amount != nil && *c.Amount == *l.Amount || c.Total != nil && *c.Total == *l.Amount
}

// isOfSort reports whether a call moves money as a line does: both hold, release, give back or take it.
func (c *call) isOfSort(l *Line) bool {
	switch {
	case l.purpose == purposeCancel:
		return false
	case l.purpose == purposeRelease, c.Purpose == purposeRelease:
		return l.purpose == c.Purpose || l.purpose == noPurpose && l.Token == c.Token
	case l.purpose != noPurpose && c.Purpose != noPurpose && (l.purpose == purposeHold) != (c.Purpose == purposeHold):
		return false
	case l.purpose == noPurpose && l.status == made && c.Purpose == purposeHold: // Such a line has taken money.
		return false
	case c.Sale == "" && (l.purpose == purposeAdd && c.Purpose != noPurpose || l.purpose == purposeRefund):
		return false
	case l.purpose == purposeAdd && (c.Sale == "" && !c.hasAmount(l) || c.Purpose == purposeCapture):
		return false
	case l.purpose == purposeRefund:
		return c.GetAmount() < 0
	}
	return l.Amount == nil || l.givesBack() == (c.GetAmount() < 0) || c.Total != nil && !l.givesBack()
}

func (l *Line) givesBack() bool {
	return l.Amount != nil && *l.Amount < 0 || l.Amount == nil && l.purpose == purposeRefund
}

// tookEffect is false for a line that a later one may overtake.
func (l *Line) tookEffect() bool { return l.status == made || l.status == cancelled }
