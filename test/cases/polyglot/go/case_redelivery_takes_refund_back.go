package main

// A job books and pays as in sdk.md, and is killed before it finishes. Support refunds 80. The job is then
// delivered again, with the same choices.
// Right: a refund that was told "done" stays with the customer, or the trip is listed.
func init() {
	cases["redelivery_takes_refund_back"] = func() {
		a := openAgency()
		refundAndRedeliver := func(trip, die string) (refund, again told) {
			refund = deliver(job{Trip: trip, Step: "ticket-1", Do: "refund 80", Charge: bookHarbour(a, trip, die)})
			return refund, deliver(job{Trip: trip, Step: "request-1", Do: "book", Hotel: "Harbour"})
		}
		calm := named("calm")
		plain, _ := refundAndRedeliver(calm, "")
		control(plain.OK && a.books(calm).are(300, 220), "with no crash: %v; %v", plain, a.books(calm))

		trip := named("crashed")
		refund, again := refundAndRedeliver(trip, "before finish")
		b := a.books(trip)
		verdict(b.are(300, 220) || !refund.OK && b.are(300, 300), trip, "%v; the refund was %v, and the redelivery %v", b, refund, again)
	}
}
