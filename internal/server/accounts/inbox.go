package accounts

import (
	"unsafe"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// An inbox reads what mail will need beside the loop. It keeps the mail's order, or an earlier serial would come too late.
type inbox struct {
	*book
	waiting  []arrival
	fetching bool
	missing  []string
}

type arrival struct {
	mail    *wire.AccountMail
	ready   func(stillLeads bool)
	fetches int
}

// mostFetches are enough for a limit's settings, and then its total. What is lacking after them is read on the loop.
const mostFetches = 2

func (in *inbox) add(mail *wire.AccountMail, ready func(bool)) {
	if in.waiting = append(in.waiting, arrival{mail: mail, ready: ready}); !in.fetching {
		in.advance()
	}
}

func (in *inbox) advance() {
	left := in.waiting[:0]
	for _, a := range in.waiting {
		if a.fetches++; a.fetches <= mostFetches {
			in.noteMissing(a.mail)
		}
		if len(in.missing) == 0 {
			a.ready(true)
		} else {
			left = append(left, a)
		}
	}
	clear(in.waiting[len(left):])
	if in.waiting, in.fetching = left, len(left) > 0; in.fetching {
		read, done := in.table.Fetch(in.missing)
		in.missing = nil
		in.host.Fetch(read, func() {
			done()
			in.advance()
		})
	}
}

func (in *inbox) need(key []byte) (atHand bool) {
	_, atHand = in.table.AtHand(key)
	if last := len(in.missing) - 1; !atHand && (last < 0 || in.missing[last] != string(key)) {
		in.missing = append(in.missing, string(key))
	}
	return atHand
}

func (in *inbox) noteMissing(mail *wire.AccountMail) {
	for _, line := range mail.Reminders {
		in.need(in.key(toldPrefix, string(line)))
	}
	if in.need(in.sourceKey(mail.From)); in.recount > 0 {
		in.need(in.countKey(familyReports, ""))
	}
	for _, statements := range [...][]*wire.Statement{mail.Statements, mail.Report.GetLines(), mail.Raises} {
		for _, s := range statements {
			in.needAccount(parseLine(unsafe.String(unsafe.SliceData(s.Line), len(s.Line))))
		}
	}
}

func (in *inbox) needAccount(name lineName) {
	if name.IsSlot() {
		in.need(in.pageKey(name, firstPage))
		return
	}
	if key := in.settingsKey(name.task.Namespace, name.Account); in.limits[string(key)] == nil && !in.need(key) {
		return
	}
	if l := in.limit(name.task.Namespace, name.Account); l != nil {
		in.need(in.totalKey(l, name.From*ledger.QuarterMs))
	}
}

func (in *inbox) close() {
	for _, a := range in.waiting {
		a.ready(false)
	}
}
