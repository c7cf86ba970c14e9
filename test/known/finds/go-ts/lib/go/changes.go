package main

import (
	"context"
	"errors"
	"os"
	"strconv"
	"syscall"
	"time"

	"intentledger/client"
)

func die() {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	time.Sleep(time.Minute)
}

// effect is a call that the provider's books show with the given fields.
func effect(kind string, amount int64, f fields) client.Effect {
	request := asJSON(f)
	return client.Effect{Intent: &client.Intent{Kind: kind}, Provider: "inn", Amount: amount, Request: request,
		Call: func(ctx context.Context, g *client.Grant) ([]byte, error) {
			token, err := g.ReadToken()
			if err != nil {
				return nil, err
			}
			return act(ctx, token, "tool", request)
		}}
}

func step(ledger *client.Client, name string, work func(context.Context, *client.Attempt) (string, error)) {
	result, err := ledger.Run(context.Background(), client.Step{Task: "trip-go", Name: name, Lease: time.Second}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		text, err := work(ctx, a)
		return []byte(text), err
	})
	say(name, fields{"result": string(result), "error": err})
}

func book(ledger *client.Client, e client.Effect) {
	step(ledger, "book", func(ctx context.Context, a *client.Attempt) (string, error) {
		_, err := a.Perform(ctx, e)
		return "booked", err
	})
}

func init() {
	// bag adds a bag to the flight that stands, for a quoted total of 340. Its arguments: the actual total, and "dies" or "lives".
	workers["bag"] = func(args []string) {
		ledger := connect()
		book(ledger, effect("flight", 300, fields{"what": "flight", "sdk": "go"}))
		step(ledger, "bag", func(ctx context.Context, a *client.Attempt) (string, error) {
			bag := effect("flight", 340, fields{"what": "bag", "sdk": "go"})
			send := bag.Call
			bag.Amends = must(ledger.Standing(ctx, "trip-go")).Effects[0].Claim.Token
			bag.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
				must(0, g.Charged(must(strconv.ParseInt(args[0], 10, 64))))
				return send(ctx, g)
			}
			_, err := a.Perform(ctx, bag)
			if args[1] == "dies" {
				die()
			}
			return "one bag added", err
		})
	}

	// move replaces the Harbour by the Station, which is sold out. With "dies" it is killed as it is about to call.
	workers["move"] = func(args []string) {
		ledger := connect()
		if args[0] == "book" {
			book(ledger, effect("lodging", 300, fields{"what": "Harbour", "sdk": "go"}))
			return
		}
		step(ledger, "move", func(ctx context.Context, a *client.Attempt) (string, error) {
			room := effect("lodging", 450, fields{"what": "Station", "sdk": "go"})
			room.IfDiffers = client.Replace
			room.Call = func(context.Context, *client.Grant) ([]byte, error) {
				if args[0] == "dies" {
					die()
				}
				return nil, client.Declined(errors.New("sold out"))
			}
			_, err := a.Perform(ctx, room)
			say("performed", fields{"error": err, "briefing": a.Briefing()})
			if _, gone := errors.AsType[*client.NotReplaced](err); !gone && errors.Is(err, client.ErrNotPerformed) {
				return "the Station is sold out, so you keep your room", nil
			}
			return "moved", err
		})
	}

	// both books a hotel and pays its price, in parallel. The booking's guard takes the given ms. With "dies" it is killed before it pays.
	workers["both"] = func(args []string) {
		step(connect(), "both", func(ctx context.Context, a *client.Attempt) (string, error) {
			price := map[string]int64{"Harbour": 300, "Station": 450}[args[0]]
			room, pay := effect("lodging", price, fields{"what": args[0], "sdk": "go"}), effect("payment", price, fields{"what": "charge", "amount": price, "sdk": "go"})
			pay.Needs = []*client.Need{client.NeedIntent(room.Intent)}
			if args[1] == "dies" {
				must(a.Perform(ctx, room))
				die()
			}
			room.Before = func(context.Context) error {
				time.Sleep(time.Duration(must(strconv.Atoi(args[1]))) * time.Millisecond)
				return nil
			}
			errs := make(chan error)
			for _, e := range []client.Effect{room, pay} {
				go func() {
					_, err := a.Perform(ctx, e)
					errs <- err
				}()
			}
			return "booked and paid", errors.Join(<-errs, <-errs)
		})
	}

	// seats books two seats in a batch, and upgrades one by an amendment.
	workers["seats"] = func(args []string) {
		step(connect(), "seats", func(ctx context.Context, a *client.Attempt) (string, error) {
			var seats []client.Effect
			for _, who := range []string{"ann", "bob"} {
				seat := effect("seat", 100, fields{"what": who, "sdk": "go"})
				seat.Intent.Subject = who
				seats = append(seats, seat)
			}
			first, err := bookSeats(ctx, a, seats, args[0] == "batch")
			if err != nil {
				return "", err
			}
			upgrade := effect("seat", 150, fields{"what": "upgrade", "sdk": "go"})
			upgrade.Intent.Subject, upgrade.Amends = "ann", first
			if _, err = a.Perform(ctx, upgrade); args[1] == "dies" {
				die()
			}
			return "seated", err
		})
	}
}

// bookSeats returns the token of the first.
func bookSeats(ctx context.Context, a *client.Attempt, seats []client.Effect, batch bool) (string, error) {
	if !batch {
		first, err := a.Perform(ctx, seats[0])
		_, other := a.Perform(ctx, seats[1])
		return first.GetToken(), errors.Join(err, other)
	}
	for i := range seats {
		seats[i].Call = nil
	}
	results, err := a.PerformAll(ctx, client.Batch{Effects: seats, Call: func(ctx context.Context, items []*client.Item) error {
		for _, item := range items {
			item.Done(must(act(ctx, must(item.ReadToken()), "tool", item.Effect.Request)))
		}
		return nil
	}})
	if err != nil {
		return "", err
	}
	return results[0].GetToken(), nil
}
