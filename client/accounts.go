package client

import (
	"context"
	"errors"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// Account is a limit that many tasks share, with what is Used of it in one period.
type Account = v1.Account

// SlotHolder is a task that holds an exclusive slot, and the span that it holds.
type SlotHolder = v1.SlotHolder

// How often a limit starts again. A week begins on Monday.
const (
	Daily   = v1.Period_PERIOD_DAY
	Weekly  = v1.Period_PERIOD_WEEK
	Monthly = v1.Period_PERIOD_MONTH
)

// AccountSettings describe a limit. Only Limit can be changed later.
type AccountSettings struct {
	Limit    int64 // In minor units.
	Currency string
	Period   v1.Period // By default the limit is for all time.
	TimeZone string    // Such as "Europe/Lisbon". By default UTC.
}

// SetAccount opens an account, or changes its limit. It needs an operator's key. It is ErrConflict if somebody else
// changes the limit at the same time.
func (c *Client) SetAccount(ctx context.Context, name string, s AccountSettings) (*Account, error) {
	current, err := c.Account(ctx, name, time.Time{})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	req := &v1.SetAccountRequest{Name: name, Limit: s.Limit, Currency: s.Currency, Period: s.Period, TimeZone: s.TimeZone, Version: current.GetVersion()}
	var res *v1.SetAccountResponse
	err = c.review(ctx, name, func(ctx context.Context, review ledgerv1connect.ReviewClient) (err error) {
		res, err = review.SetAccount(ctx, req)
		return err
	})
	return res.GetAccount(), err
}

// Account reads one in the period of a time. The zero time means now.
func (c *Client) Account(ctx context.Context, name string, at time.Time) (*Account, error) {
	req := &v1.GetAccountRequest{Name: name}
	if !at.IsZero() {
		req.AtMs = at.UnixMilli()
	}
	var res *v1.GetAccountResponse
	err := c.review(ctx, name, func(ctx context.Context, review ledgerv1connect.ReviewClient) (err error) {
		res, err = review.GetAccount(ctx, req)
		return err
	})
	return res.GetAccount(), err
}

// Holders lists up to 1,000 tasks whose exclusive slots overlap an intent.
func (c *Client) Holders(ctx context.Context, intent *Intent) ([]*SlotHolder, error) {
	req := &v1.GetSlotsRequest{Kind: intent.GetKind(), Subject: intent.GetSubject()}
	if span := intent.GetSpan(); span != nil {
		req.From, req.To = &span.From, &span.To
	}
	var res *v1.GetSlotsResponse
	err := c.review(ctx, req.Subject, func(ctx context.Context, review ledgerv1connect.ReviewClient) (err error) {
		res, err = review.GetSlots(ctx, req)
		return err
	})
	return res.GetHolders(), err
}
