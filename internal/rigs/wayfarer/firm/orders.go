package firm

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/plan"
	"intentledger/internal/rigs/wayfarer/provider"
)

// order is what a call asks of a provider.
type order struct {
	plan.Want
	follows audit.Follows
	purpose client.Purpose // 0 unless it is a call of a payment
}

// request makes a call's arguments: about a dozen bytes that say what is ordered, then
// random ones. The same choice gives the same bytes.
func (f *Firm) request(s *step, w *order) []byte {
	var room [6 * binary.MaxVarintLen64]byte
	b := room[:0]
	for _, n := range [...]int64{int64(s.trip.task.number), w.Intent.First, w.Intent.Nights, w.Amount, int64(w.ResultBytes), int64(w.Provider)} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	if f.wholeTrips {
		ref, _ := binary.Append(nil, binary.LittleEndian, reference{s.id, w.follows}) // It fails only for a type of no fixed size.
		b = append(append(b, ref...), byte(w.purpose))
	}
	d := dice.Dice(f.w.Seed).Fork(forRequests, xxhash.Sum64(b))
	return d.Pad(b, w.RequestBytes)
}

// reference is the rest of a request, in a workload with whole trips. A webhook quotes the step.
type reference struct {
	Step    audit.Step
	Follows audit.Follows
}

// received is a call as its provider reads it.
type received struct {
	provider.Order
	reference
	intent  audit.Intent
	amount  int64
	Purpose client.Purpose
	money   audit.Money
}

// receive reads the order from a request and from nothing else.
func (f *Firm) receive(token string, request []byte) (*received, error) {
	unreadable := func() error {
		return fmt.Errorf("%w: no stub sent the %d bytes journaled under %s", provider.ErrInvalid, len(request), token)
	}
	var fields [6]int64
	rest := request
	for i := range fields {
		n, size := binary.Uvarint(rest)
		if size <= 0 {
			return nil, unreadable()
		}
		fields[i], rest = int64(n), rest[size:]
	}
	r := &received{
		Order:  provider.Order{Token: token, Account: uint32(fields[0]), ResultBytes: int(fields[4])},
		intent: audit.Intent{First: fields[1], Nights: fields[2]}, amount: fields[3],
	}
	if f.wholeTrips {
		size, err := binary.Decode(rest, binary.LittleEndian, &r.reference)
		if err != nil || size == len(rest) {
			return nil, unreadable()
		}
		r.Purpose = client.Purpose(rest[size])
	}
	return r, nil
}

// place sends a request to a provider.
func (f *Firm) place(index int, token string, request []byte, g granted, zombie bool, luck dice.Dice) (provider.Effect, time.Duration, error) {
	r, err := f.receive(token, request)
	if err != nil {
		return provider.Effect{}, 0, err
	}
	r.apply(g)
	r.Acted = func(e provider.Effect) {
		f.audit.Record(r.Account, audit.Event{
			What: audit.Booked, At: f.Now(), Token: audit.TokenOf(token), Provider: index, Booking: uint64(e.ID),
			Intent: r.intent, Amount: r.amount, Zombie: zombie, Sum: sum(f.names[index], r.intent, r.amount, request, e.Receipt),
			Pending: e.Status == provider.Pending, Follows: r.Follows, Money: r.money,
		})
	}
	// An amendment is answered at once: one that failed late would go to a person, and the firm has none.
	if f.wholeTrips && !r.Follows.Amends {
		r.Decided = func(e provider.Effect) { f.decided(r.Step, index, token, e) }
	}
	return f.providers[index].Place(r.Order, luck)
}

// undo cancels an effect at its provider, with all that it has amended. The original goes first, so
// that undoing a partial refund never raises what stands.
func (f *Firm) undo(index int, c *client.Claim) error {
	for _, earlier := range c.Amended {
		if err := f.providers[index].Cancel(provider.ReceiptID(earlier.Receipt), f.luck()); err != nil {
			return err
		}
	}
	return f.providers[index].Cancel(provider.ReceiptID(c.Receipt), f.luck())
}

// sum hashes what a provider and a read must agree on.
func sum(provider string, intent audit.Intent, amount int64, request, receipt []byte) uint64 {
	return uint64(dice.Dice(xxhash.Sum64String(provider)).Fork(
		uint64(intent.First), uint64(intent.Nights), uint64(amount), xxhash.Sum64(request), xxhash.Sum64(receipt)))
}

const chargeKind = "payment"

// intentMessage gives all plain names one kind, so that the drift guard has work to do.
func intentMessage(i audit.Intent) *client.Intent {
	if i == audit.Charge {
		return &client.Intent{Kind: chargeKind}
	}
	if i.Nights > 0 {
		return &client.Intent{Kind: "lodging", Span: &client.Span{From: i.First, To: i.First + i.Nights}}
	}
	return &client.Intent{Kind: "item", Subject: strconv.FormatInt(i.First, 10)}
}

func intentOf(m *client.Intent) audit.Intent {
	if m.GetKind() == chargeKind {
		return audit.Charge
	}
	if span := m.GetSpan(); span != nil {
		return audit.Intent{First: span.From, Nights: span.To - span.From}
	}
	name, _, _ := strings.Cut(m.GetSubject(), travellerMark)
	number, _ := strconv.ParseInt(name, 10, 64) // No planned name is 0.
	return audit.Intent{First: number}
}

func stateOf(c *client.Claim) audit.State { return audit.State(c.GetState()) }
