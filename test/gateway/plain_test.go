package gateway

import "testing"

func TestAnUnclearMailIsAssumedAndHoldsNothingUp(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "{body.to}", "if_unknown": "assume_done"}, "POST /tickets": {"subject": "{body.case}", `+keyed+`}}`)
	w.onNext(failAfterActing)
	w.expect("POST /send", `{"to": "ann"}`, `200 assumed {}`)
	w.expect("POST /send", `{"to": "ann"}`, `200 assumed {}`)
	w.expect("POST /send", `{"to": "ann", "text": "other"}`, `409 refused`)
	w.dieDuring("POST /send", `{"to": "bob"}`, true)
	w.expect("POST /tickets", `{"case": 1}`, `201 done`)
	w.expect("POST /send", `{"to": "bob"}`, `200 assumed`)
	w.onNext(answering(422, ""))
	w.expect("POST /send", `{"to": "cat"}`, `422 declined`)
	w.expectRows(3)
	w.Close()
	w.expect("POST /send", `{"to": "cat"}`, `502 refused`)
	w.expectNothingListed()
}

func TestAMailComesAfterTheRefundOfAnOutsideSale(t *testing.T) {
	w := newWorld(t, `"routes": {
		"POST /refunds": {`+keyed+`, "purpose": "refund", "subject": "{body.charge}", "key": "{body.case}", "amount": "{body.amount}", "decimals": 2, "currency": "eur",
			"outside_sale": {"id": "{body.charge}", "amount": "100"}},
		"POST /send": {"subject": "{body.case}", "after": [{"kind": "payment", "key": "{body.case}"}]}}`)
	w.expect("POST /send", `{"case": 1}`, `409 refused .*unmet`)
	w.expect("POST /refunds", `{"case": 1, "charge": "ch1", "amount": 60}`, `201 done`)
	w.expect("POST /refunds", `{"case": 2, "charge": "ch1", "amount": 40.01}`, `409 refused`)
	w.expect("POST /send", `{"case": 2}`, `409 refused .*unmet`)
	w.dieDuring("POST /refunds", `{"case": 2, "charge": "ch1", "amount": 40}`, false)
	w.expect("POST /refunds", `{"case": 2, "charge": "ch1", "amount": 40}`, `201 repeated`)
	w.expect("POST /refunds", `{"case": 1, "charge": "ch1", "amount": 60}`, `201 repeated`)
	w.expect("POST /refunds", `{"case": 1, "charge": "ch1", "amount": 50}`, `409 refused .*differs`)
	w.expect("POST /send", `{"case": 1}`, `201 done`)
	w.expect("POST /send", `{"case": 2}`, `201 done`)
	w.expectRows(4)
	w.expectNothingListed()
}
