package firm

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"intentledger/client"
	"intentledger/internal/audit"
	"intentledger/internal/wayfarer/dice"
	"intentledger/internal/wayfarer/plan"
	"intentledger/internal/wayfarer/provider"
)

// request makes a call's arguments: about a dozen bytes that say what is ordered, then
// random ones. The same choice gives the same bytes.
func (f *Firm) request(task uint32, w plan.Want) []byte {
	var room [6 * binary.MaxVarintLen64]byte
	b := room[:0]
	for _, n := range [...]int64{int64(task), w.Intent.First, w.Intent.Nights, w.Amount, int64(w.ResultBytes), int64(w.Provider)} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	d := dice.Dice(f.w.Seed).Fork(forRequests, xxhash.Sum64(b))
	return d.Pad(b, w.RequestBytes)
}

// place sends a request to a provider, which reads the order from it and from nothing else.
func (f *Firm) place(index int, token string, request []byte, zombie bool, luck dice.Dice) (provider.Effect, time.Duration, error) {
	var fields [5]int64
	rest := request
	for i := range fields {
		n, size := binary.Uvarint(rest)
		if size <= 0 {
			return provider.Effect{}, 0, fmt.Errorf("%w: no stub sent the %d bytes journaled under %s", provider.ErrInvalid, len(request), token)
		}
		fields[i], rest = int64(n), rest[size:]
	}
	task, intent, amount := uint32(fields[0]), audit.Intent{First: fields[1], Nights: fields[2]}, fields[3]
	return f.providers[index].Place(provider.Order{Token: token, Account: task, ResultBytes: int(fields[4]), Acted: func(e provider.Effect) {
		f.audit.Record(task, audit.Event{
			What: audit.Booked, At: f.Now(), Token: audit.TokenOf(token), Provider: index, Booking: uint64(e.ID),
			Intent: intent, Amount: amount, Zombie: zombie, Sum: sum(f.names[index], intent, amount, request, e.Receipt),
		})
	}}, luck)
}

// sum hashes what a provider and a read must agree on.
func sum(provider string, intent audit.Intent, amount int64, request, receipt []byte) uint64 {
	return uint64(dice.Dice(xxhash.Sum64String(provider)).Fork(
		uint64(intent.First), uint64(intent.Nights), uint64(amount), xxhash.Sum64(request), xxhash.Sum64(receipt)))
}

// intentMessage gives all plain names one kind, so that the drift guard has work to do.
func intentMessage(i audit.Intent) *client.Intent {
	if i.Nights > 0 {
		return &client.Intent{Kind: "lodging", Span: &client.Span{From: i.First, To: i.First + i.Nights}}
	}
	return &client.Intent{Kind: "item", Subject: strconv.FormatInt(i.First, 10)}
}

func intentOf(m *client.Intent) audit.Intent {
	if span := m.GetSpan(); span != nil {
		return audit.Intent{First: span.From, Nights: span.To - span.From}
	}
	number, _ := strconv.ParseInt(m.GetSubject(), 10, 64) // No planned name is 0.
	return audit.Intent{First: number}
}

func stateOf(c *client.Claim) audit.State { return audit.State(c.GetState()) }
