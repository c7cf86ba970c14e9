package frontend

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
	ledgerlimits "intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

func (v reviewService) SetAccount(ctx context.Context, r *v1.SetAccountRequest) (*v1.SetAccountResponse, error) {
	ctx = context.WithoutCancel(ctx) // A caller who hangs up must not keep the change out of the audit log.
	change := &wire.Review{Kind: &wire.Review_SetAccount{SetAccount: r}}
	if refused := ledger.PrepareReview(change); refused != nil {
		return nil, connectError(refused)
	}
	if err := v.auditAhead(ctx, r); err != nil {
		return nil, err
	}
	reply, err := v.ask(ctx, change)
	if err != nil {
		return nil, err
	}
	// If this fails, so does the request. Its retry changes nothing more, and records the change.
	if err := v.s.audit(ctx, auditOfLimit(requestOf(ctx).who.ledgerNamespace(), reply.Account)...); err != nil {
		return nil, err
	}
	return &v1.SetAccountResponse{Account: reply.Account.Account}, nil
}

// auditAhead records a request that may change a limit. The account and the log are in different groups, and this node may fail between them.
func (v reviewService) auditAhead(ctx context.Context, r *v1.SetAccountRequest) error {
	found, err := v.GetAccount(ctx, &v1.GetAccountRequest{Name: r.Name})
	change := fmt.Sprintf(limitCreated, r.Limit, r.Currency)
	switch now := found.GetAccount(); {
	case connect.CodeOf(err) == connect.CodeNotFound:
	case err != nil:
		return err
	case r.Version < now.Version, r.Version == now.Version && r.Limit == now.Limit, r.Currency != now.Currency, r.Period != now.Period, r.TimeZone != now.TimeZone:
		return nil // It can change nothing, whatever comes between.
	default:
		change = fmt.Sprintf(limitChanged, now.Limit, r.Limit)
	}
	who := requestOf(ctx).who
	return v.s.audit(ctx, &v1.AuditRecord{
		AtMs: v.s.host.Time().UnixMilli(), Actor: who.key.Name, Namespace: who.ledgerNamespace(),
		Kind: v1.AuditKind_AUDIT_KIND_LIMIT, Subject: r.Name, Change: directory.AskedFor(change),
	})
}

const limitCreated, limitChanged = "created with limit %d %s", "limit from %d to %d"

// auditOfLimit words an account's latest changes, oldest first. The audit log skips those that it has.
func auditOfLimit(namespace string, found *v1.GetAccountResponse) (records []*v1.AuditRecord) {
	for i, c := range slices.Backward(found.Changes) {
		change := fmt.Sprintf(limitCreated, c.Limit, found.Account.Currency)
		if i+1 < len(found.Changes) {
			change = fmt.Sprintf(limitChanged, found.Changes[i+1].Limit, c.Limit)
		} else if found.Account.Version > uint64(len(found.Changes)) {
			continue
		}
		records = append(records, &v1.AuditRecord{
			AtMs: c.AtMs, Actor: c.Actor, Namespace: namespace, Kind: v1.AuditKind_AUDIT_KIND_LIMIT, Subject: found.Account.Name, Change: change,
		})
	}
	return records
}

func (v reviewService) GetAccount(ctx context.Context, r *v1.GetAccountRequest) (*v1.GetAccountResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Account{Account: r}})
	return reply.GetAccount(), err
}

func (v reviewService) ListAccounts(ctx context.Context, r *v1.ListAccountsRequest) (*v1.ListAccountsResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Accounts{Accounts: r}})
	return reply.GetAccounts(), err
}

func (v reviewService) GetSlots(ctx context.Context, r *v1.GetSlotsRequest) (*v1.GetSlotsResponse, error) {
	reply, err := v.ask(ctx, &wire.Review{Kind: &wire.Review_Slots{Slots: r}})
	return reply.GetSlots(), err
}

// checkAccounts refuses a person's import that names an unknown account, or one in another currency. The
// import itself asks no account. An observer's call has been made, and nobody is there to correct it.
func (v reviewService) checkAccounts(ctx context.Context, r *v1.ImportRequest) error {
	if r.Observed || len(r.Accounts) > ledgerlimits.MaxAccounts {
		return nil
	}
	for _, name := range r.Accounts {
		found, err := v.GetAccount(ctx, &v1.GetAccountRequest{Name: name})
		if err != nil {
			return err
		}
		if currency := strings.TrimSpace(r.Terms.GetCurrency()); currency != "" && !strings.EqualFold(currency, found.Account.Currency) {
			return connect.Errorf(connect.CodeInvalidArgument, "account %s is in %s, and cannot count an amount in %.32s", name, found.Account.Currency, currency)
		}
	}
	return nil
}
