package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// auditStatement demands that the calls which the ledger lists for the till are those that the till has made, each once.
func (a *actor) auditStatement() {
	unlisted := maps.Clone(a.till.calls)
	maps.DeleteFunc(unlisted, func(_ string, call *tillCall) bool { return call.payment == nil })
	for _, refund := range a.till.byHand {
		unlisted[refund.key] = &tillCall{payment: refund}
	}
	for _, route := range a.history.dir.Routes {
		query := &wire.CallsQuery{Request: &v1.ListCallsRequest{Provider: tillName, IdField: "id"}}
		for more := true; more; {
			command := a.command(&v1.GetTaskRequest{Task: tillName})
			command.Kind = &wire.Command_Backup{Backup: &wire.Backup{Partition: route.Partition, Kind: &wire.Backup_Calls{Calls: query.CloneVT()}}}
			page := a.insist(command).GetBackup().GetCalls()
			for _, c := range page.GetCalls() {
				call := cmp.Or(unlisted[c.Token], unlisted[c.Id])
				delete(unlisted, c.Token)
				delete(unlisted, c.Id)
				if call == nil && c.State != v1.ClaimState_CLAIM_STATE_VOID || call != nil && !call.isListedAs(c) {
					a.fail(checkMoney, "the ledger lists the call %v, and the till has %+v", c, call)
				}
				a.count("bill: a call is listed")
			}
			query.From, _ = wire.ParseCallsCursor(page.GetNextCursor())
			more = page.GetNextCursor() != ""
			a.sleep(time.Duration(page.GetRestUs()) * time.Microsecond)
		}
	}
	if len(unlisted) > 0 {
		a.fail(checkMoney, "the ledger does not list the till's calls %v", slices.Sorted(maps.Keys(unlisted)))
	}
}

func (call *tillCall) isListedAs(c *v1.ProviderCall) bool {
	sameAmount := call.purpose == v1.Purpose_PURPOSE_RELEASE || max(c.GetAmount(), -c.GetAmount()) == call.amount
	return c.State != v1.ClaimState_CLAIM_STATE_VOID && c.Purpose == call.purpose && sameAmount && c.Ended == call.failed
}
