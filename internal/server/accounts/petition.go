package accounts

import (
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A Petition takes one request's asks to their accounts, all at once. It is ready with every yes, or with a no that stands.
//
// If only other asks are in its way, it keeps the yeses before that ask in the ledger's order, gives up the later
// ones, and tries again. So all waits go one way, they form no cycle, and some claim wins. It keeps nothing while it
// waits for a granted claim, or for an account that does not answer.
type Petition struct {
	ledger.AccountAnswer
	teller    *teller
	task      ledger.Key
	asks      []ask
	since     time.Duration
	waitUntil time.Duration // The request's own.
	deadline  time.Duration
	wakeAt    time.Duration // When it asks again, or takes its open asks for unanswered.
	pause     time.Duration
	round     int
	paused    bool
	ready     bool
	ended     bool
	onReady   func(stillLeads bool)
}

type ask struct {
	wire.AccountAsk
	petition *Petition
	line     *line
	state    askState
	sentIn   *parcel
	no       *wire.AccountNo
}

type askState uint8

const (
	unasked askState = iota
	wanted           // It is to be sent, or has been.
	granted
	refused
)

const (
	// silentAfter covers an election at an account. After it, the petition's other asks stop taking up room.
	silentAfter = time.Second
	// patience is how long a petition goes on for a request that offers no wait.
	patience                 = 2 * time.Second
	firstPause, longestPause = 5 * time.Millisecond, 250 * time.Millisecond
)

type petitions struct {
	teller *teller
	open   []*Petition
}

// Ask starts a petition. held gives what the task holds at a place. End must follow.
func (d *Desk) Ask(task ledger.Key, asks []ledger.Ask, held func(ledger.Place) int64, waitUntil time.Duration) *Petition {
	if asks[0].OfImport {
		return d.askCurrencies(task, asks)
	}
	p := &Petition{teller: &d.teller, task: task, asks: make([]ask, len(asks)), since: d.host.Now(), waitUntil: waitUntil, pause: firstPause}
	p.Asks, p.deadline = asks, max(waitUntil, d.host.Now()+patience)
	for i := range asks {
		a, asked := &p.asks[i], &asks[i]
		asked.Account, asked.Currency = strings.Clone(asked.Account), strings.Clone(asked.Currency) // The request's memory is reused.
		a.Amount, a.Currency, a.petition = asked.Amount, asked.Currency, p
		for _, freed := range asked.Freed {
			a.FreedQuarters, a.FreedAmounts = append(a.FreedQuarters, freed.Quarter), append(a.FreedAmounts, freed.Amount)
		}
		a.line = d.teller.line(lineName{task, asked.Place}, held(asked.Place))
		a.line.asks = append(a.line.asks, a)
	}
	d.petitions.open = append(d.petitions.open, p)
	p.askRest()
	return p
}

// Await has ready called once, perhaps at once, unless the petition is ended first.
func (p *Petition) Await(ready func(stillLeads bool)) {
	if p.onReady = ready; p.ready {
		p.tell(true)
	}
}

func (p *Petition) tell(stillLeads bool) {
	if ready := p.onReady; ready != nil {
		p.onReady = nil
		p.teller.host.Counts().Waits.Observe(p.teller.host.Now() - p.since)
		ready(stillLeads)
	}
}

// End forgets the asks. If their claim is granted, it must follow that in the same entry.
func (p *Petition) End() {
	p.ended, p.onReady = true, nil
	for i := range p.asks {
		a := &p.asks[i]
		p.withdraw(a)
		a.line.asks = slices.DeleteFunc(a.line.asks, func(other *ask) bool { return other == a })
		p.teller.dropIfSettled(a.line)
	}
}

func (p *Petition) withdraw(a *ask) {
	switch counted := a.Amount > 0 && (a.state == granted || a.sentIn != nil); {
	case counted && a.line.changedIn > p.teller.judged: // It has just been granted.
		p.teller.want(a.line, soon)
	case counted:
		p.teller.want(a.line, atOnce)
	}
	a.state, a.sentIn = unasked, nil
}

func (p *Petition) withdrawFrom(first int) {
	p.round++
	for i := first; i < len(p.asks); i++ {
		p.withdraw(&p.asks[i])
	}
}

// askRest sends the asks that have had no yes. The one that was last refused goes alone, as does one to an account that has been silent.
func (p *Petition) askRest() {
	alone := -1
	for i := range p.asks {
		a := &p.asks[i]
		if alone < 0 && a.state == unasked && (a.line.route.failing || p.No != nil && int(p.No.Ask) == i) {
			alone = i
		}
	}
	for i := range p.asks {
		if a := &p.asks[i]; a.state == unasked && (alone < 0 || alone == i) {
			a.state = wanted
			p.teller.want(a.line, atOnce)
		}
	}
	p.paused, p.wakeAt = false, p.teller.host.Now()+silentAfter
}

// answerAsks leaves out those that have been withdrawn since the mail left.
func answerAsks(sent *parcel, refusals []*wire.AccountNo) {
	for _, no := range refusals {
		if a := sent.asks[no.Ask]; a.sentIn == sent {
			a.state, a.no = refused, no.CloneVT()
		}
	}
	for _, a := range sent.asks {
		if a.sentIn != sent {
			continue
		}
		if a.sentIn = nil; a.state == wanted {
			a.state = granted
		}
		a.petition.advance()
	}
}

func (p *Petition) first(is func(*ask) bool) int {
	for i := range p.asks {
		if is(&p.asks[i]) {
			return i
		}
	}
	return -1
}

func (p *Petition) advance() {
	if p.first(func(a *ask) bool { return a.state == wanted || a.sentIn != nil }) >= 0 {
		return
	}
	switch i := p.first(func(a *ask) bool { return a.state == refused }); {
	case i >= 0:
		p.No = p.asks[i].no
		p.No.Ask = uint32(i)
		if p.withdrawFrom(i); p.No.Holder != nil {
			p.askHolder()
		} else {
			p.weighNo()
		}
	case p.first(func(a *ask) bool { return a.state == unasked }) >= 0:
		p.askRest()
	default:
		p.No, p.ready = nil, true
		p.tell(true)
	}
}

// askHolder finds out from the task that has the slot whether its claim is settled.
func (p *Petition) askHolder() {
	holder, round, host := p.No.Holder, p.round, p.teller.host
	theirs := lineName{ledger.Key{Namespace: p.task.Namespace, Name: holder.Task}, ledger.PlaceOfHolder(p.Asks[p.No.Ask].Account, holder)}
	host.Send(partitionOf(host, holder.Task), &wire.AccountMail{Holder: theirs.appendTo(nil)}, func(reply *wire.AccountMailReply) {
		if p.round == round && !p.ended {
			p.No.HolderState = reply.GetHolder()
			p.weighNo()
			p.teller.flush()
		}
	})
}

// weighNo ends the asking, or has it go on after a pause.
func (p *Petition) weighNo() {
	now, until, no := p.teller.host.Now(), p.deadline, p.No
	if no.Because == wire.NoBecause_NO_BECAUSE_UNSPECIFIED || no.Because == wire.NoBecause_NO_BECAUSE_RECOUNTING {
		p.teller.host.Unanswered()
	}
	holderIsGranted := no.HolderState != v1.ClaimState_CLAIM_STATE_UNSPECIFIED
	if holderIsGranted {
		until = p.waitUntil
	}
	p.ready = now >= until || !ledger.MayPass(no)
	if onlyAsksInTheWay := !holderIsGranted && (no.Holder != nil || no.Account != nil); p.ready || !onlyAsksInTheWay {
		p.withdrawFrom(0)
	}
	if p.ready {
		p.tell(true)
		return
	}
	p.paused, p.wakeAt, p.pause = true, min(now+p.pause, until), min(2*p.pause, longestPause)
}

// giveUpRound follows silence, of an account or of a slot's holder.
func (p *Petition) giveUpRound() {
	if i := p.first(func(a *ask) bool { return a.state == wanted }); i >= 0 {
		p.No, p.asks[i].line.route.failing = &wire.AccountNo{Ask: uint32(i)}, true
		if !p.teller.reported {
			p.No.Because = wire.NoBecause_NO_BECAUSE_RECOUNTING
		}
	}
	p.withdrawFrom(0)
	p.weighNo()
}

func (ps *petitions) tick(now time.Duration) {
	ps.open = slices.DeleteFunc(ps.open, func(p *Petition) bool { return p.ended })
	for _, p := range ps.open {
		switch {
		case p.ready || now < p.wakeAt:
		case p.paused:
			p.askRest()
		default:
			p.giveUpRound()
		}
	}
}

// voidAll takes every yes back. A petition that was ready no longer answers its asks, so its claim asks anew.
func (ps *petitions) voidAll() {
	for _, p := range ps.open {
		if p.withdrawFrom(0); p.ready {
			p.Asks = nil
		}
		p.paused, p.wakeAt = true, 0
	}
}

func (ps *petitions) close() {
	for _, p := range ps.open {
		p.tell(false)
	}
}
