package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A bureau books rooms on the account "card", whose limit is 1,000.
type bureau struct {
	*client.Client
	t        *testing.T
	shell    *shell
	cluster  *localcluster.Cluster
	at       string
	fee      atomic.Int64
	onCancel atomic.Pointer[func()]
}

func newBureau(t *testing.T, nodes int) *bureau {
	return bureauAt(t, localcluster.Options{Nodes: nodes})
}

func bureauAt(t *testing.T, o localcluster.Options) *bureau {
	s, cluster := newShell(t), clustertest.StartWith(t, o)
	addrs := cluster.Addrs()
	c, err := client.New(client.Options{Addrs: addrs})
	g := &bureau{Client: c, t: t, shell: s, cluster: cluster, at: " --addr " + addrs[0]}
	g.is(err, nil)
	t.Cleanup(c.Close)
	hotel := client.Provider{Name: "hotel", CancelsAmendments: true, Cancel: func(context.Context, *client.Claim) (client.Finding, error) {
		if then := g.onCancel.Load(); then != nil {
			(*then)()
		}
		return client.Finding{Outcome: client.Cancelled, Amount: new(g.fee.Load())}, nil
	}}
	g.is(c.SetProvider(t.Context(), hotel), nil)
	go c.Serve(t.Context(), hotel) //nolint:errcheck // It ends with the test.
	_, err = c.SetAccount(t.Context(), "card", client.AccountSettings{Limit: 1000, Currency: "USD"})
	g.is(err, nil)
	return g
}

func (g *bureau) is(err, want error, advice ...string) {
	g.t.Helper()
	if !errors.Is(err, want) {
		g.t.Fatalf("got %v, want %v", err, want)
	}
	for _, words := range advice {
		if text := err.Error() + client.Advice(err); !strings.Contains(text, words) {
			g.t.Errorf("%q is not in: %s", words, text)
		}
	}
}

func room(guest string, from, to, amount int64) client.Effect {
	return client.Effect{
		Intent: &client.Intent{Kind: "lodging", Subject: guest, Span: &client.Span{From: from, To: to}}, Provider: "hotel", Request: []byte("room"),
		Purpose: client.Book, Amount: amount, Currency: "usd", Accounts: []string{"card"}, Exclusive: true,
		Call: func(context.Context, *client.Grant) ([]byte, error) { return []byte("ok"), nil },
	}
}

func with(e client.Effect, change func(*client.Effect)) client.Effect {
	change(&e)
	return e
}

var steps atomic.Int64

func (g *bureau) run(task string, work func(context.Context, *client.Attempt) error) error {
	step := client.Step{Task: task, Name: fmt.Sprint("step-", steps.Add(1)), Lease: time.Minute}
	_, err := g.Run(g.t.Context(), step, func(ctx context.Context, a *client.Attempt) ([]byte, error) { return nil, work(ctx, a) })
	return err
}

func (g *bureau) try(task string, e client.Effect, want error, advice ...string) (token string) {
	g.t.Helper()
	g.is(g.run(task, func(ctx context.Context, a *client.Attempt) error {
		done, err := a.Perform(ctx, e)
		token = done.GetToken()
		return err
	}), want, advice...)
	return token
}

func (g *bureau) awaitUsed(want int64) {
	g.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if a, err := g.Account(g.t.Context(), "card", time.Time{}); a.GetUsed() == want && a.GetAsked() == 0 && err == nil {
			return
		} else if time.Now().After(deadline) {
			g.t.Fatalf("want %d used, and have %v, %v", want, a, err)
		}
	}
}

func TestTripsAtOnceShareALimitAndTheirTravellersNights(t *testing.T) {
	g := newBureau(t, 3)
	var rooms [20]atomic.Int32
	var trips sync.WaitGroup
	for i := range 3 * len(rooms) {
		trips.Go(func() {
			err := g.run(fmt.Sprint("trip-", i), func(ctx context.Context, a *client.Attempt) error {
				_, err := a.Perform(ctx, room(fmt.Sprint("guest-", i/3), int64(i%3), 5, 100))
				return err
			})
			if err == nil && rooms[i/3].Add(1) > 1 || err != nil && !errors.Is(err, client.ErrOverBudget) && !errors.Is(err, client.ErrConflict) {
				t.Errorf("trip %d has a second room, or %v", i, err)
			}
		})
	}
	trips.Wait()
	booked := int32(0)
	for i := range rooms {
		booked += rooms[i].Load()
	}
	if g.awaitUsed(1000); booked != 10 {
		t.Errorf("%d rooms of 100 were booked with a limit of 1,000", booked)
	}
}

func TestAnAccountFollowsItsSales(t *testing.T) {
	g := newBureau(t, 1)
	g.shell.want(0, "", "feed --keep 1h %s", g.at)
	page, err := g.Feed(t.Context(), "now")
	g.is(err, nil)
	first := g.try("porto", room("ann", 3, 6, 600), nil)
	g.try("paris", room("Ann", 5, 7, 100), client.ErrConflict, "<data>porto</data>, has already arranged the same from 3 to 6")
	g.try("paris", room("ann", 6, 7, 401), client.ErrOverBudget, "600 of 1000 usd", "What is left is 400")
	g.try("paris", with(room("bo", 1, 2, 1), func(e *client.Effect) { e.Currency = "eur" }), client.ErrConflict, "is in usd")
	g.try("paris", with(room("bo", 1, 2, 1), func(e *client.Effect) { e.Accounts = []string{"card", "crad"} }), client.ErrNotFound, "crad is not set")
	g.try("paris", room("bo", 1, 2, 0), client.ErrConflict, "needs an amount")
	g.try("paris", room("", 1, 2, 1), client.ErrInvalid, "subject")
	g.try("paris", with(room("bo", 1, 2, 1), func(e *client.Effect) {
		e.Call = func(_ context.Context, grant *client.Grant) ([]byte, error) {
			return nil, client.Declined(grant.Charged(401))
		}
	}), client.ErrOverBudget)
	g.awaitUsed(600)

	followUp := func(purpose client.Purpose, amount int64) client.Effect {
		return with(room("ann", 3, 6, amount), func(e *client.Effect) { e.Purpose, e.Key, e.Accounts, e.Exclusive = purpose, "k", nil, false })
	}
	g.try("porto", followUp(client.Add, 401), client.ErrOverBudget)
	g.try("porto", followUp(client.Refund, 80), nil)
	_, err = g.Record(t.Context(), client.Outside{Of: first, Purpose: client.Refund, Key: "re_1", Amount: 20})
	g.is(err, nil)
	g.awaitUsed(500)
	g.try("paris", room("ann", 5, 7, 100), client.ErrConflict)

	old := g.try("rome", room("cy", 1, 3, 300), nil)
	swap := func(amount int64) client.Effect {
		return with(room("cy", 2, 4, amount), func(e *client.Effect) { e.Replaces, e.IfDiffers = old, client.Swap })
	}
	g.try("rome", swap(201), client.ErrOverBudget)
	g.fee.Store(30)
	g.try("rome", swap(200), nil)
	g.awaitUsed(730)
	g.try("oslo", room("cy", 1, 2, 70), nil)

	_, err = g.CloseTask(t.Context(), "rome", client.Closing{Cancel: true, Note: "ill"})
	g.is(err, nil)
	g.awaitUsed(630)
	// The feed has the same entries, so finance can add a card up.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for onCard := int64(0); onCard != 630; {
		page, err = g.Feed(ctx, page.Cursor)
		g.is(err, nil)
		for _, e := range page.Events {
			if slices.Contains(e.Accounts, "card") {
				onCard += e.Paid + e.Held
			}
		}
	}
	_, err = g.CloseTask(t.Context(), "porto", client.Closing{ReleaseAccounts: true})
	g.is(err, nil)
	g.awaitUsed(130)
	g.try("paris", room("ann", 5, 7, 100), nil)
}

func TestAReplacementKeepsItsRoomWhileItsBaseIsGone(t *testing.T) {
	g := newBureau(t, 1)
	old := g.try("porto", room("ann", 3, 6, 600), nil)
	replace := func(amount int64) client.Effect {
		return with(room("ann", 8, 9, amount), func(e *client.Effect) { e.Replaces = old })
	}
	g.onCancel.Store(new(func() { t.Error("the room was cancelled for a replacement that does not fit") }))
	g.try("porto", replace(1001), client.ErrOverBudget)
	g.onCancel.Store(nil)
	g.is(g.run("porto", func(ctx context.Context, a *client.Attempt) error {
		_, err := a.Perform(ctx, with(replace(900), func(e *client.Effect) {
			e.Call = func(context.Context, *client.Grant) ([]byte, error) { return nil, client.Declined(nil) }
		}))
		g.is(err, client.ErrNotPerformed)
		g.awaitUsed(900)
		if holders, err := g.Holders(ctx, &client.Intent{Kind: "lodging", Subject: "ann"}); len(holders) != 2 {
			t.Errorf("the old and the new nights are with %v, %v", holders, err)
		}
		_, err = g.SetAccount(ctx, "card", client.AccountSettings{Limit: 0, Currency: "usd"})
		g.is(err, nil)
		_, err = a.Perform(ctx, replace(850))
		return err
	}), nil)
	g.awaitUsed(850)
	g.try("paris", with(room("ann", 3, 6, 0), func(e *client.Effect) { e.AmountIsZero = true }), nil)
}

func TestTheLoserOfASlotWaitsForACallUnderWay(t *testing.T) {
	g := newBureau(t, 1)
	waited := make(chan error)
	g.try("porto", with(room("ann", 3, 6, 100), func(e *client.Effect) {
		e.Call = func(ctx context.Context, _ *client.Grant) ([]byte, error) {
			book := func(ctx context.Context, a *client.Attempt) ([]byte, error) {
				_, err := a.Perform(ctx, room("ann", 3, 6, 100))
				return nil, err
			}
			go func() {
				_, err := g.Run(t.Context(), client.Step{Task: "paris", Name: "patient"}, book)
				waited <- err
			}()
			_, err := g.Run(t.Context(), client.Step{Task: "rome", Name: "hasty", Patience: 300 * time.Millisecond}, book)
			g.is(err, client.ErrConflict, "its outcome is not known yet")
			return nil, client.Declined(nil)
		}
	}), client.ErrNotPerformed)
	g.is(<-waited, nil)
	g.awaitUsed(100)
}

func TestAccountsFromTheCommandLine(t *testing.T) {
	g := newBureau(t, 1)
	s := g.shell
	s.want(1, "currency is empty", "account set team --limit 5 %s", g.at)
	s.want(1, "like Europe/Lisbon", "account set team --limit 5 --currency usd --every day --zone Lisbon %s", g.at)
	s.want(0, "Asia/Kathmandu", "account set team --limit 5 --currency usd --every month --zone Asia/Kathmandu %s", g.at)
	s.want(1, "only its limit can change", "account set team --limit 5 --every day %s", g.at)
	s.want(0, "500", "account set team --limit 500 %s", g.at)
	s.want(0, "keyless set the limit to 5.", "account show team %s", g.at)
	if log := s.want(0, "limit from 5 to 500", "audit %s", g.at); strings.Count(log, "created with limit 5 usd") != 1 {
		t.Errorf("the audit log has:\n%s", log)
	}

	// February begins at 18:15 UTC in Kathmandu. A fall goes back to the latest period first.
	const old = "import --task old --kind fee --provider hotel --accounts team "
	sale := s.want(0, "Imported", old+"--amount 300 --made-at 2026-01-31T18:14:59Z %s", g.at)[len("Imported as "):][:20]
	sale = s.want(0, "Imported", old+"--amount 400 --made-at 2026-01-31T18:15:00Z --amends %s %s", sale, g.at)[len("Imported as "):][:20]
	s.eventually(0, "300   200", "account show team --on 2026-01-01 %s", g.at)
	s.eventually(0, "100   400", "account show team --on 2026-02-28 %s", g.at)
	s.want(0, "Imported", old+"--amount 250 --amends %s %s", sale, g.at)
	s.eventually(0, "250   250", "account show team --on 2026-01-01 %s", g.at)
	s.eventually(0, "0     500", "account show team --on 2026-02-28 %s", g.at)

	bare := func(guest string, amount int64) client.Effect {
		return with(room(guest, 1, 2, amount), func(e *client.Effect) { e.Accounts, e.Exclusive = nil, false })
	}
	s.want(1, "crad is not set", "account require --account crad --kind lodging %s", g.at)
	s.want(0, "ca*", "account require --account ca* --kind Lodging %s", g.at)
	g.try("porto", bare("ann", 10), client.ErrConflict, "must name an account like ca*")
	s.want(0, "No account is compulsory", "account require --account ca* --kind lodging --drop %s", g.at)
	s.want(0, "yes", "account require --account card --exclusive --provider hotel %s", g.at)
	g.try("porto", bare("ann", 1001), client.ErrOverBudget)
	g.try("porto", bare("ann", 1000), nil)
	s.want(0, "porto from 1 to 2", "account slots --kind lodging --subject Ann %s", g.at)
	if listed := s.want(0, "hotel", "provider list %s", g.at); strings.Contains(listed, "rules") {
		t.Errorf("the rules are listed as a provider:\n%s", listed)
	}

	s.want(0, "No account is over", "account list --troubled %s", g.at)
	s.want(1, "crad is not set", "import --task paris --kind fee --provider hotel --accounts crad --amount 5 %s", g.at)
	s.want(0, "Imported", "import --task paris --kind lodging --subject ann --provider hotel --amount 5 %s", g.at)
	s.eventually(1, "held by porto from 1 to 2, and by paris.", "account list --troubled %s", g.at)
	s.eventually(1, "over its limit", "account list --troubled %s", g.at)
	s.want(0, "team", "account list --prefix te %s", g.at)
}

// eventually is want for an account, which trails its tasks.
func (s *shell) eventually(code int, says, format string, args ...any) {
	s.t.Helper()
	eventually(s.t, says, func() bool {
		got, stdout, _ := s.try(format, args...)
		return got == code && strings.Contains(stdout, says)
	})
}

func TestAFollowUpCannotSlipPastAnAccountThatItNames(t *testing.T) {
	g := newBureau(t, 1)
	as := func(purpose client.Purpose, e client.Effect) client.Effect {
		if e.Purpose = purpose; purpose == client.Add || purpose == client.Refund {
			e.Key = "once"
		}
		return e
	}
	g.try("porto", with(as(client.Hold, room("bo", 1, 2, 5000)), func(e *client.Effect) { e.Accounts = nil }), nil)
	g.try("porto", as(client.Capture, room("bo", 1, 2, 5000)), client.ErrConflict, "the hold does not count against account card")

	sale := g.try("porto", room("ann", 1, 3, 200), nil)
	g.try("paris", room("ann", 3, 5, 200), nil)
	ofSale := func(e *client.Effect) { e.Of = sale }
	g.try("porto", as(client.Add, room("ann", 1, 4, 100)), client.ErrConflict, "name the sale, with of")
	g.try("porto", with(as(client.Add, room("ann", 1, 4, 100)), ofSale), client.ErrConflict, "paris")
	g.try("porto", with(as(client.Add, room("ann", 0, 3, 100)), ofSale), nil)
	g.try("rome", room("ann", 0, 1, 1), client.ErrConflict, "porto")

	// A sale from before its tools named accounts can still be refunded.
	g.try("oslo", with(room("ann", 3, 4, 5000), func(e *client.Effect) { e.Accounts, e.Exclusive = nil, false }), nil)
	g.try("oslo", as(client.Refund, room("ann", 3, 4, 100)), nil)
	g.awaitUsed(500)
}

func TestAnAdditionFreesNoNightUnlessItSaysSo(t *testing.T) {
	g := newBureau(t, 1)
	sale := g.try("porto", room("ann", 1, 3, 200), nil)
	add := func(key string, e client.Effect) client.Effect {
		e.Purpose, e.Key, e.Of = client.Add, key, sale
		return e
	}
	for _, partial := range []client.Effect{room("ann", 3, 4, 100), room("ann", 2, 3, 10), room("ann", 1, 2, -10), room("bo", 1, 3, 50)} {
		g.try("porto", add("partial", partial), client.ErrConflict, "leaves out", "releases_rest")
	}
	g.try("porto", add("longer", room("ann", 1, 4, 100)), nil)
	g.try("porto", add("longer still", room("ann", 1, 5, 100)), nil)
	g.try("porto", add("longer", room("ann", 1, 4, 100)), nil) // A repeat is handed the first call.
	g.try("paris", room("ann", 1, 2, 1), client.ErrConflict, "porto")
	g.try("paris", room("ann", 4, 5, 1), client.ErrConflict, "porto")

	g.try("porto", with(add("later", room("ann", 2, 5, -100)), func(e *client.Effect) { e.ReleasesRest = true }), nil)
	g.try("porto", room("ann", 1, 2, 7), nil)
	g.awaitUsed(307)
}

func TestASumOfYenIsNotCountedInDollars(t *testing.T) {
	g := newBureau(t, 1)
	g.try("tokyo", with(room("ann", 1, 2, 600), func(e *client.Effect) { e.Accounts, e.Currency = nil, "jpy" }), nil)
	g.try("tokyo", with(room("ann", 1, 2, 600), func(e *client.Effect) {
		e.Needs = []*client.Need{client.NeedIntent(e.Intent)}
		e.Intent, e.Purpose, e.Currency, e.Exclusive = &client.Intent{Kind: "payment"}, client.Charge, "usd", false
	}), client.ErrConflict, "jpy")
}

func TestAnotherStepRebooksALostRoomFromItsReserve(t *testing.T) {
	g := newBureau(t, 1)
	old := g.try("porto", room("ann", 3, 6, 600), nil)
	g.is(g.run("porto", func(ctx context.Context, a *client.Attempt) error {
		_, err := a.Perform(ctx, with(room("ann", 3, 6, 900), func(e *client.Effect) {
			e.Replaces, e.Call = old, func(context.Context, *client.Grant) ([]byte, error) { return nil, client.Declined(nil) }
		}))
		return err
	}), client.ErrNotPerformed)
	g.awaitUsed(900)
	g.try("porto", room("bo", 3, 6, 101), client.ErrOverBudget)
	g.try("porto", room("ann", 3, 6, 1001), client.ErrOverBudget)
	g.try("porto", with(room("ann", 3, 6, 700), func(e *client.Effect) {
		e.Call = func(context.Context, *client.Grant) ([]byte, error) {
			g.awaitUsed(900)
			return nil, nil
		}
	}), nil)
	g.awaitUsed(700)
}

func TestAStepOfOneCallAsksItsAccounts(t *testing.T) {
	g := newBureau(t, 1)
	for task, want := range []error{nil, client.ErrOverBudget} {
		_, err := g.Perform(t.Context(), client.Step{Task: fmt.Sprint(task), Name: "book"}, room(fmt.Sprint(task), 1, 2, 600))
		g.is(err, want)
	}
	g.awaitUsed(600)
}

func TestARetentionPeriodLeavesAccountsAsTheyAre(t *testing.T) {
	g := newBureau(t, 1)
	g.try("porto", room("ann", 3, 6, 600), nil)
	g.shell.want(0, "", "retention set 1s --span lodging=days --yes %s", g.at)
	g.shell.eventually(0, "tombstone", "task show porto %s", g.at)
	g.try("paris", room("ann", 5, 6, 1), client.ErrConflict)
	g.try("paris", room("bo", 5, 6, 401), client.ErrOverBudget)
	g.shell.want(0, "set the limit to 1000", "account show card %s", g.at)
}

func TestAUnitThatIsStatedAfterTheCloseLetsATaskGo(t *testing.T) {
	g := newBureau(t, 1)
	g.try("porto", room("ann", 3, 6, 600), nil)
	g.shell.want(0, "NOT erased", "task close porto --keep --retention 1s %s", g.at)
	g.try("paris", room("bo", 20_000, 20_001, 100), nil)
	g.shell.want(0, "", "task close paris --keep --retention 6s %s", g.at)
	g.shell.eventually(0, "Only a tombstone is left", "task show paris %s", g.at) // So a sweep has put porto off.
	g.shell.want(0, "ann", "task standing porto %s", g.at)
	g.shell.want(0, "", "retention set none --span lodging=days %s", g.at)
	g.shell.eventually(0, "Only a tombstone is left", "task show porto %s", g.at)
	g.shell.want(1, "only a tombstone", "task standing porto %s", g.at)
}

func TestAStatedUnitLastsUntilItIsWithdrawn(t *testing.T) {
	g := newBureau(t, 1)
	g.try("porto", room("ann", 20_000, 20_002, 600), nil)
	for _, setting := range []string{"90d --span lodging=no-time", "60d --span seats=no-time", "none"} {
		g.shell.want(0, "", "retention set %s --yes %s", setting, g.at)
		g.shell.want(0, `"lodging": no-time`, "retention show %s", g.at)
	}
	g.shell.want(0, "NOT erased", "task close porto --keep --retention 1h %s", g.at)
	g.shell.want(0, "erased. Spans of \"seats\": no-time.\n", "retention set none --span lodging=unspecified %s", g.at)
}

func TestAStatedUnitIsChangedHoweverItsKindIsSpelled(t *testing.T) {
	g := newBureau(t, 1)
	for range 2 {
		g.shell.want(0, "", "retention set none --span Seats=no-time %s", g.at)
	}
	g.shell.want(0, "", "retention set none --span SEATS=unspecified %s", g.at)
	g.shell.want(0, "is erased.\n", "retention show %s", g.at)
}

func TestOnlyAnOperatorWithTheRightChangesALimit(t *testing.T) {
	a := newAgency(t)
	treasurer, support := a.key("treasurer --role operator --allow set-limit"), a.key("support --role operator --allow set-provider --allow close")
	const set = `{"name":"card","limit":5,"currency":"usd"}`
	rules := fmt.Sprintf(`{"name":%q,"account_rules":[{"provider":"bank","account":"card"}]}`, v1.AccountRulesName)
	for _, k := range []caller{a.payer, support} {
		k.call("Review/SetAccount", set).fails("permission_denied", "")
		k.call("Ledger/SetProvider", "%s", rules).fails("permission_denied", "")
		k.call("Review/CloseTask", `{"task":"t","release_accounts":true}`).fails("permission_denied", "")
	}
	treasurer.ok("Review/SetAccount", set)
	treasurer.ok("Ledger/SetProvider", "%s", rules)
	a.payer.ok("Review/GetAccount", `{"name":"card"}`).has("changes.0.actor", "treasurer")
	a.payer.call("Ledger/Claim", `{"attempt":%s,"claim_id":"c","provider":"bank","intent":{"kind":"payment"},"amount":6,`+
		`"terms":{"purpose":"PURPOSE_CHARGE","currency":"usd"}}`, a.payer.begin("t", "pay", "a")).
		fails("failed_precondition", "card")
}

func TestAnAccountWithNoMajorityDelaysOnlyTheClaimsThatNameIt(t *testing.T) {
	g := bureauAt(t, localcluster.Options{Nodes: 5, Racks: 5, Partitions: 20})
	c := g.cluster
	var routes v1.GetRoutesResponse
	g.is(protojson.Unmarshal([]byte(callerOf(t, c, 0).ok("Stream/GetRoutes", "{}").text), &routes), nil)
	replicasOf := func(name string) []uint64 { return routes.Routes[v1.FindRoute(routes.Routes, name)].Replicas }
	lost := replicasOf("card")[:2]
	served := func(name string) string {
		for slices.Contains(replicasOf(name), lost[0]) && slices.Contains(replicasOf(name), lost[1]) {
			name += "x"
		}
		return name
	}
	team, porto := served("team"), served("porto")
	on := func(guest string, amount int64, accounts ...string) client.Effect {
		return with(room(guest, 1, 2, amount), func(e *client.Effect) { e.Accounts, e.Exclusive = accounts, false })
	}
	eachLost := func(do func(*localcluster.Node) error) {
		for _, m := range routes.Members {
			if slices.Contains(lost, m.Id) {
				g.is(do(c.Nodes[slices.Index(c.Addrs(), m.Addr)]), nil)
			}
		}
	}
	_, err := g.SetAccount(t.Context(), team, client.AccountSettings{Limit: 100, Currency: "usd"})
	g.is(err, nil)
	g.try(porto, with(on("ann", 600, "card"), func(e *client.Effect) {
		e.Call = func(context.Context, *client.Grant) ([]byte, error) {
			eachLost((*localcluster.Node).Kill)
			return nil, nil
		}
	}), nil)

	delayed := make(chan error, 1)
	go func() {
		_, err := g.Perform(t.Context(), client.Step{Task: served("paris"), Name: "book"}, on("bo", 100, "card", team))
		delayed <- err
	}()
	g.try(porto, with(on("ann", 50), func(e *client.Effect) { e.Purpose, e.Key = client.Refund, "towel" }), nil)
	g.try(porto, on("cy", 5000), nil)
	g.try(porto, on("di", 100, team), nil) // The delayed claim keeps none of this.
	if len(delayed) > 0 {
		t.Fatalf("a claim on the card was answered %v", <-delayed)
	}
	eachLost((*localcluster.Node).Start)
	g.is(<-delayed, client.ErrOverBudget)
	g.awaitUsed(550)
}
