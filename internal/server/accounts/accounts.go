// Package accounts keeps the limits and exclusive slots that tasks share. docs/accounts.md has what users see, and
// journal/accounts.md the reasons.
//
// Tasks are the record, and an account is only their sum. It lives in the partition of its name. So each partition's
// leader plays two parts: its teller speaks for its tasks, and its book keeps its accounts.
//
// A line is one task's position at one place of an account. All that a teller sends are statements of whole lines:
//
//	held  what the task's claims count for now
//	told  what the account counts for the line while it has no row. It is logged at the task's partition.
//	kept  asks that have had a yes, and are not granted yet. Only the leader knows them.
//	ask   one claim's increase
//
// The rules:
//
//  1. A statement leaves only once the held and told in it are committed. A line has one statement out at a time.
//  2. A book ignores statements whose serial is not above the last from their partition.
//  3. It counts held plus kept in place of the line's row, or of told if there is none, whatever the limit. It adds an
//     ask only if that fits.
//  4. It keeps a row while it counts an ask or kept, or held differs from told. It replies after its commit.
//  5. A teller sets told to held only while it knows that the row is open, and that no statement could close it.
//  6. It sends a statement after each change, and whenever a book reminds it of an old row. No timer frees anything.
//
// Say that a task claims 300 of a card:
//
//	statement               the card's row   its total
//	ask 300                 300              +300
//	held 300, told 300      none             +0         after the grant
//	held 220, told 300      220              -80        after a refund of 80
//	held 220, told 220      none             +0
//
// A new leader knows no asks, so its statements free them. A restore breaks rule 5, and so starts a recount (recount.go).
package accounts

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

// Host is the partition, as its Desk sees it. It calls nothing back once the desk's leadership has ended.
type Host interface {
	Now() time.Duration
	UnixMs() int64
	Partition() uint32
	Routes() []*v1.Route
	// Held reports that the partition may have lost writes. It then has no dealings with others, but for raises.go.
	Held() bool
	// AwaitsRelease reports that it is held for an operator, and is neither a standby nor being restored.
	AwaitsRelease() bool
	// Send takes mail to a partition's leader. done is never called at once, and is given nil if that failed.
	Send(to uint32, mail *wire.AccountMail, done func(*wire.AccountMailReply))
	// ReadAccount is answered like Send, and also during a hold. The account is nil if nobody has set it.
	ReadAccount(namespace, name string, done func(account *v1.Account, answered bool))
	// KeepStarts has them added to an account's settings, if the cluster's level allows that. PeriodsBegan then hears of them.
	KeepStarts(namespace, name string, starts []*wire.PeriodStart)
	// Fetch runs read beside the loop, and then done on it.
	Fetch(read, done func())
	// Unanswered hears that an account has said neither yes nor no to a claim, since it is out of reach or being counted again.
	Unanswered()
	// WantEntry has an entry judged soon, and WantCheckpoint has a checkpoint written.
	WantEntry()
	WantCheckpoint()
	Counts() *tally.AccountCounts
}

// A Desk is what one leadership of a partition knows and does about accounts.
type Desk struct {
	*Kept
	host      Host
	book      book
	teller    teller
	petitions petitions
	inbox     inbox
	reporter  reporter
	raiser    raiser
}

// NewDesk reads the store only if the partition has had to do with accounts. The leadership's number is not
// below that of any earlier one, and is above those of other replicas' earlier ones.
func NewDesk(kept *Kept, host Host, leadership uint64) *Desk {
	d := &Desk{Kept: kept, host: host}
	d.book = book{Kept: kept, host: host, rows: map[string]*row{}, limits: map[string]*limit{}}
	d.teller = teller{Kept: kept, host: host, leadership: leadership, lines: map[string]*line{}, routes: map[uint32]*route{}}
	d.petitions.teller, d.inbox.book, d.reporter = &d.teller, &d.book, reporter{Kept: kept, host: host}
	d.raiser = raiser{Kept: kept, teller: &d.teller, host: host}
	if kept.used {
		d.book.loadRows()
		d.teller.loadLines()
	}
	return d
}

// PositionMoved implements ledger.AccountListener.
func (d *Desk) PositionMoved(task ledger.Key, place ledger.Place, before, after int64) {
	d.teller.moved(lineName{task, place}, before, after)
	if d.host.AwaitsRelease() {
		d.raiser.moved(lineName{task, place}, before, after)
	}
}

// AccountSet implements ledger.AccountListener.
func (d *Desk) AccountSet(namespace string, settings *v1.SetAccountRequest) {
	d.book.set(namespace, settings)
}

// PeriodsBegan implements ledger.AccountListener.
func (d *Desk) PeriodsBegan(namespace, account string, starts []*wire.PeriodStart) {
	d.book.fixStarts(namespace, account, starts)
}

// Receive calls ready once the records that mail needs are at hand. Mails are ready in the order of their arrival.
func (d *Desk) Receive(mail *wire.AccountMail, ready func(stillLeads bool)) { d.inbox.add(mail, ready) }

// Judge takes mail that is not about a holder, as part of an entry. The reply must wait for that entry's commit.
func (d *Desk) Judge(mail *wire.AccountMail) *wire.Reply {
	if len(mail.Raises) > 0 {
		return &wire.Reply{AccountMail: d.book.takeRaises(mail)}
	}
	if mail.Report != nil && !d.host.Held() {
		d.Recount(mail.Recount)
	}
	if d.host.Held() || mail.Recount != d.recount {
		return &wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "partition %d is held, or at another recount", d.host.Partition())}
	}
	reply := &wire.AccountMailReply{}
	switch {
	case mail.Report != nil:
		d.book.takeReport(mail.From, mail.Report)
	case len(mail.Reminders) > 0:
		d.teller.remind(mail.Reminders)
	default:
		d.book.takeStatements(mail, reply)
	}
	return &wire.Reply{AccountMail: reply}
}

// EndEntry appends the records that the entry has changed. Committed must follow, once for each entry and in order.
func (d *Desk) EndEntry(list []facts.Record) []facts.Record {
	d.reporter.endEntry()
	d.raiser.endEntry()
	d.teller.endEntry()
	if !d.used && d.table.Changed() {
		d.setState(0, true)
	}
	return d.table.Log(list)
}

// Committed lets out the statements that waited for the oldest entry.
func (d *Desk) Committed() { d.teller.committed() }

// Tick does what is due.
func (d *Desk) Tick() {
	now := d.host.Now()
	d.petitions.tick(now)
	if !d.host.Held() {
		d.reporter.tick(now)
		d.teller.tick()
		d.book.remind(now)
	} else if d.host.AwaitsRelease() {
		d.raiser.tick(now)
	}
}

// LatestRecount is nil if the partition has had nothing to do with accounts.
func (d *Desk) LatestRecount() *uint64 {
	if !d.used && len(d.teller.lines) == 0 {
		return nil
	}
	return new(d.recount)
}

// Rows counts the lines that are changing at the partition's accounts.
func (d *Desk) Rows() int { return len(d.book.rows) }

// Close ends the leadership, and with it all waits.
func (d *Desk) Close() {
	d.petitions.close()
	d.inbox.close()
}

func partitionOf(host Host, name string) uint32 {
	routes := host.Routes()
	return routes[v1.FindRoute(routes, name)].Partition
}
