package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

var twinSeed = flag.Uint64("twin-seed", 1, "the first seed of the reconciled trips")

// A tripCall is one call of a trip. Neighbours with one step's name are made by that step.
type tripCall struct {
	step string
	client.Effect
}

func planTrip(r *rand.Rand) (calls []tripCall) {
	step, checkOut, cancelOnLoss := "s0", int64(4), r.IntN(3) == 0
	payment, needs := &client.Intent{Kind: "payment"}, []*client.Need{client.NeedIntent(&client.Intent{Kind: "lodging"})}
	stay := func() *client.Intent { return &client.Intent{Kind: "lodging", Span: &v1.Span{From: 1, To: checkOut}} }
	plan := func(e client.Effect) {
		e.Currency = "usd"
		calls = append(calls, tripCall{step, e})
	}
	book := func(price int64) {
		plan(client.Effect{Intent: stay(), Purpose: client.Book, Amount: price, Request: fmt.Append(nil, "room-", price), IfDiffers: client.Replace})
	}
	pay := func() {
		price := func(b client.Basis) ([]byte, int64, error) {
			total, err := b.Total()
			return []byte("card"), total, err
		}
		plan(client.Effect{Intent: payment, Purpose: client.Charge, Price: price, Needs: needs, CancelOnLoss: cancelOnLoss, IfDiffers: client.Replace})
	}
	book(300)
	pay()
	for n := range int64(1 + r.IntN(3)) {
		step = fmt.Sprint("s", n+1)
		switch r.IntN(4) {
		case 0:
			plan(client.Effect{Intent: payment, Purpose: client.Refund, Key: step, Amount: 20})
		case 1:
			book(500 + 200*n)
			step += "-pay"
			pay()
		case 2:
			book(500 + 200*n)
			pay()
		default:
			checkOut++
			plan(client.Effect{Intent: stay(), Purpose: client.Add, Key: step, Amount: 45})
			if cancelOnLoss {
				pay()
			} else {
				plan(client.Effect{Intent: payment, Purpose: client.Add, Key: step, Amount: 45, Needs: needs})
			}
		}
	}
	return calls
}

// An agency runs trips at a hotel and a bank.
type agency struct {
	*site
	hotel, bank *shop
}

func (a agency) serve() (stop func()) {
	ctx, cancel := context.WithCancel(a.t.Context())
	var serving sync.WaitGroup
	for _, s := range []*shop{a.hotel, a.bank} {
		must(a.t, a.ledger.SetProvider(ctx, s.provider()))
		serving.Go(func() { _ = a.ledger.Serve(ctx, s.provider()) }) // It ends with its context.
	}
	return func() { cancel(); serving.Wait() }
}

var errWorkerGone = errors.New("the worker has gone")

// run delivers a trip's steps, and stops after so many calls.
func (a agency) run(task string, calls []tripCall, stopAt int) (err error) {
	for first := 0; first < min(len(calls), stopAt) && err == nil; first++ {
		step := calls[first].step
		if first > 0 && calls[first-1].step == step {
			continue
		}
		leaves := first+1 < len(calls) && calls[first+1].step == step+"-pay"
		_, err = a.ledger.Run(a.t.Context(), client.Step{Task: task, Name: step, Lease: time.Minute, LeaveUnfounded: leaves}, func(ctx context.Context, at *client.Attempt) ([]byte, error) {
			for i := first; i < len(calls) && calls[i].step == step; i++ {
				if i == stopAt {
					return nil, errWorkerGone
				}
				if err := a.perform(ctx, at, task, calls[i]); err != nil {
					return nil, err
				}
			}
			return nil, nil
		})
		if errors.Is(err, client.ErrUndone) {
			err = nil
		}
	}
	if errors.Is(err, errWorkerGone) {
		return nil
	}
	return err
}

func (a agency) perform(ctx context.Context, at *client.Attempt, task string, c tripCall) error {
	if c.Intent.Kind == "payment" {
		return a.bank.perform(ctx, at, task, c.step, c.Effect)
	}
	for _, l := range a.hotel.linesOf(task) {
		if c.Purpose == client.Add && l.Purpose == client.Book {
			c.Of = l.token
		}
	}
	return a.hotel.perform(ctx, at, task, c.step, c.Effect)
}

func (a agency) open(task string) []*v1.Claim {
	return read(a.t, a.api.Ledger.GetTask, &v1.GetTaskRequest{Task: task}).Open
}

// outcome has a trip's calls at both providers, and what the ledger says stands. It waits for cancellations, and checks the ledger's sum.
func (a agency) outcome(task string) string {
	until(a.t, "the cancellations of "+task, func() bool {
		return !slices.ContainsFunc(a.open(task), func(c *v1.Claim) bool { return c.State == v1.ClaimState_CLAIM_STATE_CANCELLING })
	})
	var said, stands []string
	var paid int64
	for _, l := range slices.Concat(a.hotel.linesOf(task), a.bank.linesOf(task)) {
		said, paid = append(said, fmt.Sprint(l.purpose(), " ", l.Amount)), paid+l.moved()
	}
	a.wantPaid(task, paid)
	for _, c := range read(a.t, a.api.Ledger.GetStanding, &v1.GetStandingRequest{Task: task}).Effects {
		stands = append(stands, fmt.Sprintf("%s of %d until %d", c.Claim.Intent.Kind, c.Claim.Amount, c.Claim.Intent.Span.GetTo()))
	}
	slices.Sort(stands)
	return fmt.Sprintf("%s; %s; listed: %t", strings.Join(said, ", "), strings.Join(stands, ", "), len(a.open(task)) > 0)
}

// A lostTrip is backed up after some calls, and its cluster is lost after more. Its twin stops there too, but before the backup.
type lostTrip struct {
	task, twin       string
	calls            []tripCall
	backupAt, lossAt int
}

// rest is what the queue still delivers: the step that was under way at the loss, and the later ones.
func (l lostTrip) rest() []tripCall {
	return l.calls[slices.IndexFunc(l.calls, func(c tripCall) bool { return c.step == l.calls[l.lossAt-1].step }):]
}

func lostTrips(seed uint64, plans int) (trips []lostTrip) {
	r := rand.New(rand.NewPCG(seed, 0))
	for plan := range plans {
		calls := planTrip(r)
		for at := range calls {
			trips = append(trips, lostTrip{fmt.Sprintf("trip-%d-%d", plan, at), fmt.Sprintf("twin-%d-%d", plan, at), calls, at, at + 1 + r.IntN(len(calls)-at)})
		}
	}
	return trips
}

func eachTrip(t *testing.T, trips []lostTrip, do func(lostTrip) error) {
	var all sync.WaitGroup
	for _, trip := range trips {
		all.Go(func() {
			if err := do(trip); err != nil {
				t.Errorf("%s: %v", trip.task, err)
			}
		})
	}
	all.Wait()
}

// Each statement is applied twice. After the release, and again after the remaining steps, a trip must be as its twin is.
func TestAReconciledTripEqualsItsTwin(t *testing.T) {
	t.Parallel()
	for _, order := range [][]string{{"hotel", "bank"}, {"bank", "hotel"}} {
		t.Run(order[0]+" first", func(t *testing.T) {
			t.Parallel()
			checkTwins(t, order, *twinSeed, nil, func(s *site) func() *site {
				dir := t.TempDir()
				s.backUp(dir)
				return func() *site { return restore(t, dir, localcluster.Options{Nodes: 3}) }
			})
		})
	}
}

// Before the copy that lacks some calls, the ledger goes through an outage, a switch and a move that loses nothing, in any order.
func TestAReconciledTripEqualsItsTwinAfterAChainOfMoves(t *testing.T) {
	t.Parallel()
	copies := []ledgerCopy{copyByBackup, copyBySalvage, copyByPromotion}
	for i, name := range []string{"a restore", "a salvage", "a promotion"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seed := *twinSeed + 1 + uint64(i)
			moves := []func(*site) *site{
				func(s *site) *site {
					s.onAll((*localcluster.Node).Kill)
					s.onAll((*localcluster.Node).Start)
					must(t, s.WaitServing(t.Context()))
					return s
				},
				func(s *site) *site {
					second := standbyOf(s, oneNode, oneReplica...)
					second.standby("switch", s, "--max-pause", "1m").want(0)
					s.Stop()
					return second
				},
				func(s *site) *site {
					next := copies[(i+1)%len(copies)](s)()
					s.Stop()
					next.releaseHold()
					return next
				},
			}
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(moves), reflect.Swapper(moves))
			checkTwins(t, []string{"hotel", "bank"}, seed, moves, copies[i])
		})
	}
}

// A ledgerCopy copies a ledger of one node as it is now. Its result starts a held successor from that copy.
type ledgerCopy func(*site) (successor func() *site)

var oneReplica = []string{"--replicas", "1"}

func copyByBackup(s *site) func() *site {
	dir := s.t.TempDir()
	s.backUp(dir)
	return func() *site { return restore(s.t, dir, oneNode, oneReplica...) }
}

func copyBySalvage(s *site) func() *site {
	dir, done := salvage(s.t, s.coldCopy())
	done.want(0)
	return func() *site { return restore(s.t, dir, oneNode, oneReplica...) }
}

func copyByPromotion(s *site) func() *site {
	second := standbyOf(s, oneNode, oneReplica...)
	follow := second.standby("follow", s)
	second.awaitCopy()
	follow.kill()
	return func() *site {
		s.onAll((*localcluster.Node).Kill)
		second.start("standby promote", "--accept-data-loss").want(0)
		return second
	}
}

func checkTwins(t *testing.T, order []string, seed uint64, moves []func(*site) *site, copyLedger ledgerCopy) {
	shops, trips := map[string]*shop{"hotel": {name: "hotel"}, "bank": {name: "bank"}}, lostTrips(seed, 30)
	a := agency{newSite(t, localcluster.Options{Nodes: 1}), shops["hotel"], shops["bank"]}
	stop := a.serve()
	eachTrip(t, trips, func(l lostTrip) error {
		return errors.Join(a.run(l.twin, l.calls, l.lossAt), a.run(l.task, l.calls, l.backupAt))
	})
	for _, move := range moves {
		stop()
		a.site = move(a.site)
		stop = a.serve()
	}
	successor := copyLedger(a.site)
	eachTrip(t, trips, func(l lostTrip) error { return a.run(l.task, l.calls, l.lossAt) })
	wantTwins := func(when string) {
		for _, l := range trips {
			if got, want := a.outcome(l.task), a.outcome(l.twin); got != want {
				t.Errorf("%s %s, which was lost after %d calls, has\n%s, and its twin\n%s", when, l.task, l.lossAt, got, want)
			}
		}
	}
	wantTwins("at the loss")
	stop()

	a.site = successor()
	for i, name := range slices.Repeat(order, 2) {
		r := a.reconcile(shops[name].statement(), "--provider", name, "--apply")
		if i == 0 && name == "bank" { // A charge waits for its room.
			r.want(1, "none stands that matches")
		} else {
			r.want(0)
		}
	}
	a.releaseHold()
	defer a.serve()()
	if order[0] == "bank" { // Against the manual's order, a new charge may rest on an old room. Its trip is then left to a person.
		trips = slices.DeleteFunc(trips, func(l lostTrip) bool {
			same, unlisted := strings.CutSuffix(a.outcome(l.twin), "listed: false")
			return unlisted && a.outcome(l.task) == same+"listed: true"
		})
	}
	wantTwins("after the release")
	eachTrip(t, trips, func(l lostTrip) error {
		return errors.Join(a.run(l.twin, l.rest(), math.MaxInt), a.run(l.task, l.rest(), math.MaxInt))
	})
	wantTwins("in the end")
}
