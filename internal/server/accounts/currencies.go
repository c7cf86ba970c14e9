package accounts

import (
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// askCurrencies starts a petition that only reads its limits' settings. That takes no statement, so it works during a hold or a recount.
func (d *Desk) askCurrencies(task ledger.Key, asks []ledger.Ask) *Petition {
	p := &Petition{teller: &d.teller, task: task.Clone(), since: d.host.Now(), wakeAt: d.host.Now() + patience}
	p.Asks = asks
	for i := range asks {
		asks[i].Account, asks[i].Currency = strings.Clone(asks[i].Account), strings.Clone(asks[i].Currency) // The request's memory is reused.
	}
	d.petitions.open = append(d.petitions.open, p)
	p.readCurrency(0)
	return p
}

// readCurrency goes through the asks from one on, until a limit is silent or has another currency. One that is not set has none.
func (p *Petition) readCurrency(i int) {
	p.No = &wire.AccountNo{Ask: uint32(i)}
	p.teller.host.ReadAccount(p.task.Namespace, p.Asks[i].Account, func(a *v1.Account, answered bool) {
		switch {
		case p.ready || p.ended:
			return
		case !answered:
		case a != nil && a.Currency != p.Asks[i].Currency:
			p.No.Because = wire.NoBecause_NO_BECAUSE_CURRENCY
		case i+1 < len(p.Asks):
			p.readCurrency(i + 1)
			return
		default:
			p.No = nil
		}
		p.ready = true
		p.tell(true)
	})
}
