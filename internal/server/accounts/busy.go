package accounts

// Busy reports whether a request or some mail may be waiting for a Tick.
func (d *Desk) Busy() bool { return len(d.petitions.open)+len(d.teller.touched)+len(d.teller.busy) > 0 }
