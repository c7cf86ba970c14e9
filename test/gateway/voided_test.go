package gateway

import "testing"

// The shop deletes what it voids, so an empty list is this file's word that a debit has ended.
func TestAVoidedDebitEndsAtOnce(t *testing.T) {
	w := newWorld(t, `"late_call_bound": "1m", "pending_check": "1h", "routes": {"POST /debits": {`+amount+`"purpose": "charge", "subject": "total", "currency": "eur",
		"token": "body.reference", "pending": [{"path": "status", "equals": "processing"}],
		"check": {"request": "GET /debits?reference={token}", "exists": [{"path": "0"}], "absent": [{"status": 404}], "result": "0",
			"pending": [{"path": "0.status", "equals": "processing"}], "confirmed": [{"path": "0.status", "equals": "paid"}], "ended": [{"equals": []}]},
		"cancel": {"request": "DELETE /debits/{result.id}", "cancelled": [{"status": 204}]}}}`)
	made := w.sendTo(w.gateway, "POST /debits", `{"amount": 300, "status": "processing"}`)
	w.expect("DELETE /debits/1", ``, `204 done`)
	w.operate("report", made.header.Get("Intentledger-Token"), "--outcome", "ended")
	w.expectNothingListed()
}
