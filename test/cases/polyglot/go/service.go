package main

// The Go side of a travel service, in the manner of sdk.md. All three providers are fencing ones.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/client/sendonce"
)

// job is a message on the service's queue.
type job struct {
	Trip, Step, Do string
	Hotel          string
	Charge         string // The token of the charge, as support's screen showed it.
	// Die says when the worker is killed: "before finish", or once a shop has acted, as in "after hotels".
	Die string
}

var (
	prices  = map[string]int64{"TP101": 200, "Harbour": 300, "Station": 450}
	stay    = client.Nights(time.Date(2030, 5, 3, 0, 0, 0, 0, time.UTC), time.Date(2030, 5, 6, 0, 0, 0, 0, time.UTC))
	api     = &http.Client{Transport: sendonce.NewTransport(nil)}
	actions = map[string]func(*work) (string, error){
		"book": (*work).book, "fly": (*work).fly, "add a night": (*work).addNight, "refund 80": (*work).refund, "cancel": (*work).cancel,
	}
)

func connect() *client.Client {
	ledger, err := client.New(client.Options{Addrs: addrs})
	must(err)
	return ledger
}

// post returns nil for a barred reference.
func post(ctx context.Context, path string, o order) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+agencyAddr+path, bytes.NewReader(encode(o)))
	must(err)
	res, err := api.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	var receipt *sale
	if err := json.NewDecoder(res.Body).Decode(&receipt); err != nil || receipt == nil {
		return nil, err
	}
	return encode(receipt), nil
}

// idOf is the same in every receipt of an amended effect.
func idOf(c *client.Claim) int {
	var receipt sale
	must(json.Unmarshal(c.Receipt, &receipt))
	return receipt.ID
}

func serve(ledger *client.Client) {
	for _, shop := range []string{"air", "hotels", "cards"} {
		p := client.Provider{
			Name: named(shop),
			Check: checks.Fencing(func(ctx context.Context, c *client.Claim) ([]byte, bool, error) {
				receipt, err := post(ctx, "/findOrBar", order{Reference: c.Token})
				return receipt, receipt != nil, err
			}),
			Cancel: checks.Cancel(func(ctx context.Context, c *client.Claim) (int64, error) {
				_, err := post(ctx, "/cancel", order{sale: sale{ID: idOf(c)}})
				return 0, err
			}),
		}
		must(ledger.SetProvider(context.Background(), p))
		go ledger.Serve(context.Background(), p)
	}
}

type work struct {
	job
	ctx     context.Context
	ledger  *client.Client
	attempt *client.Attempt
}

func handle(ledger *client.Client, j job) told {
	ctx, stop := context.WithTimeout(context.Background(), 60*time.Second)
	defer stop()
	result, err := ledger.Run(ctx, client.Step{Task: j.Trip, Name: j.Step}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		result, err := actions[j.Do](&work{j, ctx, ledger, a})
		if err == nil && j.Die == "before finish" {
			die()
		}
		return []byte(result), err
	})
	if err != nil {
		return told{Text: err.Error()}
	}
	return told{true, string(result)}
}

// perform makes an effect by one request to the agency.
func (w *work) perform(e client.Effect, path string, s sale) (client.Performed, error) {
	s.Trip = w.Trip
	e.Provider, e.Request = named(s.Shop), encode(s)
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		token, err := g.ReadToken()
		if err != nil {
			return nil, err
		}
		receipt, err := post(ctx, path, order{token, s})
		if w.Die == "after "+s.Shop {
			die()
		}
		if err == nil && receipt == nil {
			err = client.Declined(errors.New("barred"))
		}
		return receipt, err
	}
	return w.attempt.Perform(w.ctx, e)
}

func standing(ctx context.Context, ledger *client.Client, trip, kind string) (*client.Claim, error) {
	all, err := ledger.Standing(ctx, trip)
	if err != nil {
		return nil, err
	}
	for _, effect := range all.Effects {
		if effect.Claim.Intent.Kind == kind {
			return effect.Claim, nil
		}
	}
	return nil, fmt.Errorf("no %s stands", kind)
}

func (w *work) fly() (string, error) {
	_, err := w.perform(client.Effect{Intent: &client.Intent{Kind: "flight"}, Amount: 200}, "/sell", sale{Shop: "air", What: "TP101", Cents: 200})
	return "TP101", err
}

// book takes a room, and pays for it.
func (w *work) book() (string, error) {
	price := prices[w.Hotel]
	room, err := w.perform(client.Effect{Intent: &client.Intent{Kind: "lodging", Span: stay}, Purpose: client.Book, Currency: "usd", Amount: price, IfDiffers: client.Swap}, "/sell", sale{Shop: "hotels", What: w.Hotel, Cents: price})
	if err != nil {
		return "", err
	}
	payment := client.Effect{Intent: &client.Intent{Kind: "payment"}, Purpose: client.Charge, Currency: "usd", Amount: room.Amount, Needs: []*client.Need{client.NeedToken(room.Token)}, IfDiffers: client.Replace}
	_, err = w.perform(payment, "/sell", sale{Shop: "cards", What: "charge", Cents: room.Amount})
	return fmt.Sprintf("%s, paid %d", w.Hotel, room.Amount), err
}

// addNight extends the room that stands by a night of 100, and brings the charge up to its price.
func (w *work) addNight() (string, error) {
	room, err := standing(w.ctx, w.ledger, w.Trip, "lodging")
	if err != nil {
		return "", err
	}
	span := &client.Span{From: room.Intent.Span.From, To: room.Intent.Span.To + 1}
	longer := client.Effect{Intent: &client.Intent{Kind: "lodging", Span: span}, Amends: room.Token, Amount: room.Amount + 100}
	now, err := w.perform(longer, "/change", sale{Shop: "hotels", ID: idOf(room), Cents: 100})
	if err != nil {
		return "", err
	}
	charge, err := standing(w.ctx, w.ledger, w.Trip, "payment")
	if err == nil && charge.Amount != now.Amount {
		more := client.Effect{Intent: &client.Intent{Kind: "payment"}, Purpose: client.Add, Of: charge.Token, Key: w.Step, Amount: now.Amount - charge.Amount, Needs: []*client.Need{client.NeedToken(now.Token)}}
		_, err = w.perform(more, "/change", sale{Shop: "cards", ID: idOf(charge), Cents: now.Amount - charge.Amount})
	}
	return "added a night", err
}

// refund gives back 80 of the Harbour's charge of 300.
func (w *work) refund() (string, error) {
	charge, err := standing(w.ctx, w.ledger, w.Trip, "payment")
	if err == nil {
		_, err = w.perform(client.Effect{Intent: &client.Intent{Kind: "payment"}, Purpose: client.Refund, Of: w.Charge, Key: w.Step, Amount: 80}, "/change", sale{Shop: "cards", ID: idOf(charge), Cents: -80})
	}
	return "refunded 80", err
}

// cancel undoes all that stands, newest first.
func (w *work) cancel() (string, error) {
	all, err := w.ledger.Standing(w.ctx, w.Trip)
	if err != nil {
		return "", err
	}
	for _, effect := range slices.Backward(all.Effects) {
		if _, err := w.attempt.Cancel(w.ctx, effect.Claim.Token); err != nil {
			return "", err
		}
	}
	return "cancelled", nil
}

// bookHarbour sets a trip up, and returns the token of its charge.
func bookHarbour(a *agency, trip, die string) string {
	got := deliver(job{Trip: trip, Step: "request-1", Do: "book", Hotel: "Harbour", Die: die})
	control(got.OK == (die == "") && a.books(trip).are(300, 300), "the Harbour is booked and paid for: %v; %v", got, a.books(trip))
	charge, err := standing(context.Background(), connect(), trip, "payment")
	must(err)
	return charge.Token
}
