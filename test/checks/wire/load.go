//go:build ignore

// Load plays agents, providers, webhooks and readers, and records every request, answer and provider call for check.py. run.py builds and runs it.
// Nobody lies: findings and reports are true, and calls go out only on a grant. After the load, each line on stdin makes it read everything once more.
package main

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
)

var (
	addrFile = flag.String("addrs", "", "a file with the nodes' addresses")
	out      = flag.String("out", "", "the record's folder")
	seed     = flag.Uint64("seed", 1, "")
	seconds  = flag.Int("seconds", 60, "")
	small    = flag.Int("small", 24, "short tasks at a time")
	big      = flag.Int("big", 2, "hot tasks, which outgrow memory")
	crowd    = flag.Int("crowd", 8, "agents of a hot task")
	lease    = flag.Int("lease", 2500, "leases are from 400 ms to this much more")
	padEvery = flag.Int("pad-every", 2500, "ms between two pads of 4.5 MB, each of which makes some task spill to its archive")
	maxOps   = flag.Int64("max-ops", 250_000, "")
	think    = flag.Int("think", 8, "the mean pause between an agent's requests, in ms")

	started         = time.Now()
	addrs           atomic.Pointer[[]string]
	stopping, quiet atomic.Bool
	ops, ids, pace  atomic.Int64
	era             atomic.Int64 // Accounts and exclusive subjects are new in each.
	dice            *rand.Rand
	diceMu          sync.Mutex
)

const boundMs = 1500

type M = map[string]any

func intn(n int) int          { diceMu.Lock(); defer diceMu.Unlock(); return dice.IntN(n) }
func now() int64              { return started.UnixMicro() + time.Since(started).Microseconds() }
func chance(p float64) bool   { return float64(intn(1e6)) < p*1e6 }
func pick[T any](l ...T) T    { return l[intn(len(l))] }
func sleep(ms int)            { time.Sleep(time.Duration(ms) * time.Millisecond) }
func id() string              { return strconv.FormatInt(ids.Add(1), 36) }
func over() bool              { return stopping.Load() || ops.Load() > *maxOps }
func pause()                  { time.Sleep(time.Duration(intn(1+*think*20)*int(pace.Load())) * time.Microsecond) }
func note(task string, m M)   { m["s"], m["e"] = now(), now(); write(task, m) }
func waitMs() uint32          { return pick[uint32](0, 150, 600, 600) }
func receipt(t string) []byte { return []byte("R9" + t[:10]) }

// Providers. "fen" fences, "idem" repeats the call, and "look" only searches.

type effect struct {
	made, barred, gone, kept, pending, failed bool
	finalAt                                   int64
	amount                                    *int64
	sale                                      string
	parts, cancels                            int
	fee                                       int64
	purpose                                   v1.Purpose
}

var (
	effects   = map[string]*effect{}
	effectsMu sync.Mutex
)

func effectOf(token string) *effect {
	if effects[token] == nil {
		effects[token] = &effect{sale: token}
	}
	return effects[token]
}

func rough(task string) bool { return strings.Contains(task, "rough") } // Its providers change amounts, and fail late.

func (e *effect) make(c *v1.Claim) {
	if sale := c.Part.GetSale(); !e.made && sale != "" && effectOf(sale).gone {
		e.barred = true
	}
	if e.made || e.barred {
		return
	}
	e.made, e.kept, e.purpose = true, chance(0.04), c.Part.GetPurpose()
	amount := c.Amount
	if c.Part.GetStated() {
		amount, e.sale = c.Part.Amount, c.Part.Sale
	}
	effectOf(e.sale).parts++
	if chance(0.07) {
		e.pending, e.finalAt = true, now()+int64(intn(400_000))
	}
	if rough(c.Task) && e.sale == c.Token && chance(0.1) {
		amount += int64(intn(9))
		e.amount = new(amount)
	}
	note(c.Task, M{"m": "Made", "token": c.Token, "sale": e.sale, "purpose": e.purpose.String()[8:], "amount": amount, "rest": c.Part.GetReleasesRest()})
}

func finding(chore *v1.Chore) *v1.Finding {
	effectsMu.Lock()
	defer effectsMu.Unlock()
	c := chore.Claim
	e, f := effectOf(c.Token), &v1.Finding{Task: c.Task, Token: c.Token, ChoreId: chore.Id}
	cancel := chore.Kind == v1.ChoreKind_CHORE_KIND_CANCEL
	if !cancel && c.Provider == "idem" && !c.SearchOnly {
		e.make(c)
	}
	switch sale := effectOf(e.sale); {
	case chance(0.02) && !stopping.Load():
		f.Outcome = v1.Outcome_OUTCOME_UNKNOWN
	case cancel && sale.kept && !sale.gone:
		f.Outcome = v1.Outcome_OUTCOME_KEPT
	case cancel:
		if !sale.gone {
			if sale.gone = true; chance(0.15) && c.Part.GetPaid() > 50 {
				sale.fee = int64(1 + intn(5))
			}
			note(c.Task, M{"m": "Undone", "token": c.Token, "sale": e.sale, "fee": sale.fee, "told": plain(c)["part"]})
		}
		f.Outcome, f.CoversAmendments, f.Amount = v1.Outcome_OUTCOME_CANCELLED, new(true), new(sale.fee)
	case e.failed:
		f.Outcome = v1.Outcome_OUTCOME_ENDED
	case e.made:
		f.Outcome, f.Pending, f.Amount, f.Receipt = v1.Outcome_OUTCOME_EXISTS, e.pending && now() < e.finalAt, e.amount, receipt(c.Token)
	case c.Provider == "look":
		f.Outcome = v1.Outcome_OUTCOME_ABSENT
	default:
		f.Outcome, e.barred = v1.Outcome_OUTCOME_BARRED, true
	}
	return f
}

func settle(findings ...*v1.Finding) *failure {
	r, f, line := send(&v1.SettleRequest{Findings: findings})
	for i, one := range findings {
		own := with(line, M{"q": plain(one)})
		if f == nil {
			own["r"] = M{"claim": plain(r.(*v1.SettleResponse).Claims[i])}
		}
		write(one.Task, own)
	}
	return f
}

func choreWorker(provider string) {
	for !quiet.Load() {
		r, f, line := send(&v1.PollChoresRequest{Provider: provider, WaitMs: 700, HeedsSearchOnly: true})
		if f != nil || quiet.Load() {
			sleep(50)
			continue
		}
		var findings []*v1.Finding
		for _, chore := range r.(*v1.PollChoresResponse).Chores {
			write(chore.Claim.Task, with(line, M{"m": "Chore", "r": plain(chore)}))
			findings = append(findings, finding(chore))
		}
		if len(findings) == 0 || chance(0.01) && !stopping.Load() {
			continue
		}
		for try := 0; try < 3 && !quiet.Load() && settle(findings...).transient(); try++ {
			sleep(50)
		}
		if chance(0.05) && !stopping.Load() {
			time.AfterFunc(time.Duration(intn(1500))*time.Millisecond, func() { settle(findings...) })
		}
	}
}

// Tasks.

type task struct {
	name         string
	long         bool
	era          int64
	people, days int
	shares       float64 // How often a sale names accounts.
	left         atomic.Int64

	mu       sync.Mutex
	claims   map[string]*v1.Claim
	tokens   []string
	sent     []proto.Message
	attempts []*v1.Attempt
	scripts  map[int][]*v1.ClaimRequest
	front    int
	seqs     atomic.Uint64
	effects  atomic.Uint64
	entry    atomic.Uint64
}

var (
	tasksMu  sync.Mutex
	allTasks []*task
	renewing sync.Map
	webhooks sync.WaitGroup
)

func newTask(kind string) *task {
	t := &task{name: kind + "-" + id(), claims: map[string]*v1.Claim{}, scripts: map[int][]*v1.ClaimRequest{}, era: era.Load(),
		people: 1 + intn(3), days: pick(2, 6, 20), shares: pick(0, 0.5, 1), long: strings.HasPrefix(kind, "hot")}
	tasksMu.Lock()
	allTasks = append(allTasks, t)
	tasksMu.Unlock()
	return t
}

func (t *task) learn(m protoreflect.Message) {
	if c, ok := m.Interface().(*v1.Claim); ok {
		if c.Token != "" {
			if t.claims[c.Token] == nil {
				t.tokens = append(t.tokens, c.Token)
			}
			t.claims[c.Token] = c
		}
		return
	}
	m.Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case f.Kind() != protoreflect.MessageKind || f.IsMap():
		case f.IsList():
			for i := range v.List().Len() {
				t.learn(v.List().Get(i).Message())
			}
		default:
			t.learn(v.Message())
		}
		return true
	})
}

func recorded(name string, q proto.Message) (proto.Message, *failure) {
	r, f, line := send(q)
	if line["q"] = plain(q); f == nil {
		line["r"] = plain(r)
	}
	write(name, line)
	return r, f
}

func (t *task) once(q proto.Message) (proto.Message, *failure) {
	r, f := recorded(t.name, q)
	t.left.Add(-1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if f == nil {
		t.learn(r.ProtoReflect())
	} else if f.refusal != nil {
		t.learn(f.refusal.ProtoReflect())
	}
	t.sent = append(t.sent[max(0, len(t.sent)-50):], q)
	return r, f
}

func (t *task) do(q proto.Message) (r proto.Message, f *failure) {
	if chance(0.03) { // A hedge.
		webhooks.Go(func() { t.once(q) })
	}
	for range 5 {
		if r, f = t.once(q); !f.transient() || chance(0.1) {
			break
		}
		sleep(20 + intn(100))
	}
	return r, f
}

func (t *task) some(states ...v1.ClaimState) (c *v1.Claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for range min(12, 3*len(t.tokens)) {
		among := t.tokens
		if chance(0.7) {
			among = among[max(0, len(among)-12):]
		}
		if c = t.claims[pick(among...)]; len(states) == 0 || slices.Contains(states, c.State) {
			break
		}
	}
	return c
}

const (
	claimed   = v1.ClaimState_CLAIM_STATE_CLAIMED
	found     = v1.ClaimState_CLAIM_STATE_FOUND
	committed = v1.ClaimState_CLAIM_STATE_COMMITTED
	adopt     = v1.Resolution_RESOLUTION_ADOPT
	cancel    = v1.Resolution_RESOLUTION_CANCEL
)

const (
	book v1.Purpose = iota + 1
	charge
	hold
	capture
	release
	add
	refund
)

func accountsOf(era int64, rough bool) (names []string) {
	for i := range 3 {
		names = append(names, fmt.Sprintf("%s/%d/%d", map[bool]string{true: "rough", false: "exact"}[rough], era, i))
	}
	return names
}

// script makes up what a step does. Its retries mostly do the same.
func (t *task) script() (calls []*v1.ClaimRequest) {
	e := t.era
	if t.long && chance(0.7) {
		e = era.Load()
	}
	who := fmt.Sprintf("p%dx%d", e, intn(t.people)+3*(len(t.name)+int(t.name[len(t.name)-1]))%12)
	if c := t.some(committed); c != nil && chance(0.4) {
		who = c.Intent.Subject
	}
	from := int64(2 * intn(t.days/2))
	room := &v1.Intent{Kind: pick("lodging", "lodging", "flight"), Subject: who, Span: &v1.Span{From: from, To: from + pick[int64](2, 2, 2, 2, 3)}}
	if c := t.some(committed); c != nil && c.Intent.Kind != "payment" && chance(0.3) {
		room, who = c.Intent, c.Intent.Subject
	}
	bill := &v1.Intent{Kind: "payment", Subject: who}
	for _, p := range pick([]v1.Purpose{book}, []v1.Purpose{book}, []v1.Purpose{book, charge}, []v1.Purpose{book, charge}, []v1.Purpose{book, hold, capture},
		[]v1.Purpose{hold, book, capture, release}, []v1.Purpose{book, add, charge}, []v1.Purpose{book, charge, refund}, []v1.Purpose{charge},
		[]v1.Purpose{refund}, []v1.Purpose{add}, []v1.Purpose{book, charge, book, charge}, []v1.Purpose{hold, capture, capture, refund}, []v1.Purpose{hold, release}, []v1.Purpose{0}) {
		q := &v1.ClaimRequest{Intent: bill, Provider: "idem", Request: []byte(pick("q0", "q0", "q1")), Amount: int64(100 * (1 + intn(3))), Terms: &v1.Terms{Purpose: p}}
		if p <= book || p == add && chance(0.8) {
			q.Intent, q.Provider = room, map[string]string{"lodging": "fen", "flight": "look"}[room.Kind]
		}
		switch p {
		case capture:
			q.Amount, q.Terms.Key, q.Terms.ReleasesRest = pick[int64](40, 100), pick("", "c1", "c2"), chance(0.3)
		case release:
			q.Amount = 0
		case add:
			q.Amount, q.Terms.Key = pick[int64](50, 70, -30), pick("a1", "a2", "a3")
		case refund:
			q.Terms.Key = pick("r1", "r2", "r3")
			q.Amount = 10 * int64(q.Terms.Key[1]-'0')
		default:
			q.Terms.Currency, q.Budget, q.IfDiffers = "usd", pick("card", "card", "card", ""), pick[v1.IfDiffers](0, 1, 2, 3, 3, 3, 4, 4, 5)
			if chance(t.shares) {
				all := accountsOf(e, rough(t.name))
				q.Accounts, q.Exclusive = pick(all[:1], all[:1], all[1:2], all[:2], all, nil), p <= book && chance(0.5)
			}
			if p > book && len(calls) > 0 && chance(0.85) || p == charge && chance(0.5) {
				q.Needs, q.CancelOnLoss = []*v1.Need{{Intent: pick(room, &v1.Intent{Kind: room.Kind, Subject: who})}}, chance(0.3)
			}
		}
		calls = append(calls, q)
	}
	return calls
}

type agent struct {
	*task
	a    *v1.Attempt
	seen string
}

func (g *agent) request(like *v1.ClaimRequest) *v1.ClaimRequest {
	q := proto.CloneOf(like)
	q.Attempt, q.ClaimId, q.WaitMs, q.Seq, q.Seen = g.a, id(), waitMs(), g.seqs.Add(1), g.seen
	q.TraceId = fmt.Sprintf("%x", md5.Sum([]byte(q.ClaimId)))
	if q.Terms.Purpose <= hold && chance(0.12) { // The agent reasons again.
		q.Amount, q.Request = int64(100*(1+intn(4))), []byte(pick("q0", "q1", "q2"))
	}
	if q.Provider != "look" && chance(0.2) {
		q.StartUnread = v1.StartUnread_START_UNREAD_IF_NEEDED
	}
	if c := g.some(committed); q.Terms.Purpose == add && c != nil && c.Provider == q.Provider && c.Intent.Span != nil && chance(0.4) {
		q.Terms.Of, q.Intent = c.Token, proto.CloneOf(c.Intent)
		if q.Intent.Span.To += int64(intn(2)); chance(0.3) && q.Intent.Span.To-q.Intent.Span.From > 1 {
			q.Intent.Span.From++
			q.Terms.ReleasesRest = true
		}
	}
	return q
}

var crashed = &failure{code: "crashed"}

func (g *agent) claim(q *v1.ClaimRequest, last bool) *failure {
	if chance(0.05) && q.Turn == nil {
		dry := g.request(q)
		dry.Dry = &v1.DryRun{}
		g.do(dry)
	}
	asked := now()
	r, f := g.do(q)
	if f == nil && r.(*v1.ClaimResponse).Granted {
		return g.call(r.(*v1.ClaimResponse), asked, last && chance(0.5))
	}
	return f
}

// call does what a tool would with a grant, or fails to.
func (g *agent) call(grant *v1.ClaimResponse, asked int64, finish bool) (f *failure) {
	c := grant.Claim
	if grant.Unread {
		if chance(0.08) {
			return crashed
		}
		if c.Part.GetPurpose() == book && chance(0.2) { // The price is known only now.
			c = proto.CloneOf(c)
			c.Part.Amount += pick[int64](-20, 60)
			if _, f := g.do(&v1.MarkRequest{Attempt: g.a, Token: c.Token, Amount: new(c.Part.Amount), Seq: 1}); f != nil {
				return crashed
			}
		}
		if _, f := g.do(&v1.MarkRequest{Attempt: g.a, Token: c.Token, Read: true}); f != nil {
			return crashed
		}
	}
	if chance(0.01) { // A zombie.
		renewing.Delete(g.a)
		sleep(pick(500, 1500, 4000))
	}
	fate := intn(100)
	effectsMu.Lock()
	e := effectOf(c.Token)
	switch {
	case fate < 5 && !e.made:
		e.barred = true
	case fate > 7 && (c.Provider != "look" || now()-asked < boundMs*1000):
		e.make(c)
	}
	state := *e
	effectsMu.Unlock()
	sleep(intn(1 + *think))
	switch {
	case !state.made && state.barred:
		_, f = g.do(&v1.FailRequest{Attempt: g.a, Token: c.Token, Declined: true})
	case !state.made || chance(0.06):
		if chance(0.5) {
			return crashed
		}
		if _, f = g.do(&v1.FailRequest{Attempt: g.a, Token: c.Token}); !state.made || chance(0.5) {
			return f
		}
		fallthrough
	default:
		q := &v1.CommitRequest{Attempt: g.a, Token: c.Token, Amount: state.amount, Pending: state.pending, Finish: finish, Receipt: receipt(c.Token)}
		if g.long && chance(0.05) {
			q.Receipt = append(q.Receipt, bytes.Repeat([]byte{' '}, pick(3000, 70_000))...)
		}
		if finish {
			q.Result, q.Seen = []byte("z"+id()), g.seen
		}
		var r proto.Message
		if r, f = g.do(q); r.(*v1.CommitResponse).GetFinished() {
			return &failure{code: "finished"}
		}
	}
	return f
}

func (g *agent) resolve(c *v1.Claim, how v1.Resolution) (f *failure) {
	if c != nil {
		_, f = g.do(&v1.ResolveRequest{Attempt: g.a, Token: c.Token, Resolution: how, WaitMs: waitMs(), Seq: g.seqs.Add(1), Seen: g.seen})
	}
	return f
}

// mend does what a refusal asks for, and says whether to ask again.
func (g *agent) mend(f *failure) bool {
	switch w := f.why(); {
	case w == "STALE":
		g.seen = f.refusal.GetView()
	case w == "UNRESOLVED" || w == "DRIFT" || w == "UNFOUNDED" || w == "CONFLICT" && chance(0.15):
		for _, c := range f.refusal.GetClaims()[:min(len(f.refusal.GetClaims()), 4)] {
			if c.State != claimed {
				g.resolve(c, pick(adopt, adopt, adopt, cancel, map[bool]v1.Resolution{false: adopt, true: cancel}[w == "UNFOUNDED"]))
			}
		}
	default:
		return false
	}
	return true
}

func (g *agent) group() {
	q := &v1.ClaimAllRequest{WaitMs: waitMs()}
	for range 6 {
		if first := g.script()[0]; first.Provider == "fen" && first.Terms.Purpose == book && !slices.ContainsFunc(q.Claims, func(o *v1.ClaimRequest) bool {
			return o.Intent.Subject == first.Intent.Subject && o.Intent.Span.From < first.Intent.Span.To && first.Intent.Span.From < o.Intent.Span.To
		}) {
			first.IfDiffers = 0
			q.Claims = append(q.Claims, g.request(first))
		}
	}
	if asked := now(); len(q.Claims) > 1 {
		r, _ := g.do(q)
		for _, member := range r.(*v1.ClaimAllResponse).Claims {
			if member.Granted {
				g.call(member, asked, false)
			}
		}
	}
}

func (g *agent) turnCalls(script []*v1.ClaimRequest) (calls []*v1.TurnCall) {
	for i, like := range script {
		calls = append(calls, &v1.TurnCall{Id: "t" + strconv.Itoa(i), Claim: g.request(like)})
	}
	return calls
}

func (g *agent) turn(script []*v1.ClaimRequest, approval string) {
	q := &v1.OpenTurnRequest{Attempt: g.a, RequestId: id(), Calls: g.turnCalls(script), WaitMs: waitMs(), Approval: approval}
	r, f := g.do(q)
	if f != nil {
		return
	}
	opened := r.(*v1.OpenTurnResponse)
	var all sync.WaitGroup
	for i, call := range q.Calls {
		if opened.Turn != "" && (opened.Passes || opened.Verdicts[i].Code == 0 || chance(0.2)) {
			all.Go(func() {
				ask := proto.CloneOf(call.Claim)
				ask.Turn, ask.WaitMs = &v1.TurnRef{Turn: opened.Turn, Call: call.Id}, 900
				if chance(0.03) || g.claim(ask, false) == crashed {
					g.do(&v1.EndTurnCallRequest{Attempt: g.a, Call: ask.Turn, End: v1.TurnCallEnd_TURN_CALL_END_FAILED})
				}
			})
		}
	}
	all.Wait()
}

func (t *task) attempt() {
	fresh := t.script()
	t.mu.Lock()
	n := t.front + intn(2)
	if t.long {
		n = t.front + intn(2**crowd)
	}
	if chance(0.2) {
		n = intn(t.front + 1)
	}
	if t.scripts[n] == nil {
		t.scripts[n] = fresh
	}
	script := t.scripts[n]
	t.mu.Unlock()
	g := &agent{task: t}
	q := &v1.BeginRequest{Task: t.name, Step: "s" + strconv.Itoa(n), AttemptId: id(), Takeover: chance(0.15), WaitMs: pick[uint32](0, 200), LeaseMs: uint32(400 + intn(*lease))}
	if q.Input = []byte(q.Step); chance(0.1) {
		q.Rank = uint64(1 + intn(5))
	}
	if chance(0.35) {
		q.Claim = g.request(script[0])
	}
	asked := now()
	r, f := t.do(q)
	if f.why() == "UNDONE" && chance(0.4) {
		q = proto.CloneOf(q)
		q.Reopen = f.refusal.GetFinish()
		r, f = t.do(q)
	}
	begun := r.(*v1.BeginResponse)
	t.mu.Lock()
	if (begun.Done || f.why() == "UNDONE") && n >= t.front || chance(0.1) {
		t.front++
	}
	if begun.Attempt != nil {
		t.attempts = append(t.attempts[max(0, len(t.attempts)-15):], begun.Attempt)
	}
	t.mu.Unlock()
	if g.a = begun.Attempt; f != nil || begun.Done {
		return
	}
	renewing.Store(g.a, true)
	defer renewing.Delete(g.a)
	defer func() {
		if f.why() != "finished" && chance(0.8) {
			g.do(&v1.ReleaseRequest{Attempt: g.a})
		}
	}()
	ends := func() bool {
		return f == crashed || f.why() == "finished" || f.why() == "FENCED" && chance(0.8) || over() || chance(0.08)
	}
	if begun.Claim.GetGranted() {
		if f, script = g.call(begun.Claim, asked, len(script) == 1), script[1:]; ends() {
			return
		}
	}
	switch {
	case len(script) == 0:
	case len(begun.Paused) > 0 && chance(0.7):
		g.turn(script, pick(begun.Paused...).Id)
	case chance(0.05):
		g.do(&v1.PauseTurnRequest{Attempt: g.a, Key: pick("chat", "mail"), Calls: g.turnCalls(script), Memo: []byte("m" + id())})
		return
	case len(script) > 1 && chance(0.3):
		g.turn(script, "")
	default:
		for i, like := range script {
			for range 3 {
				if f = g.claim(g.request(like), i == len(script)-1); !g.mend(f) {
					break
				}
			}
			if pause(); ends() {
				return
			}
		}
	}
	switch x := intn(100); {
	case x < 8:
		g.group()
	case x < 16:
		g.do(&v1.DecideRequest{Attempt: g.a, Revise: chance(0.5), Decision: &v1.Decision{Key: pick("k0", "k1"), Value: []byte("v" + id())}})
	case x < 26:
		g.resolve(g.some(committed, found), cancel)
	}
	for range 3 {
		if _, f = g.do(&v1.FinishRequest{Attempt: g.a, Result: []byte("z" + id()), Seen: g.seen, LeaveUnfounded: chance(0.3), AllowUndone: chance(0.5)}); f == nil {
			f = &failure{code: "finished"}
		}
		if !g.mend(f) {
			return
		}
	}
}

func (t *task) read() {
	switch c := t.some(); intn(7) {
	case 0, 1:
		recorded(t.name, &v1.GetTaskRequest{Task: t.name})
	case 2:
		recorded(t.name, &v1.ListEffectsRequest{Task: t.name, AfterSeq: t.effects.Load() - min(t.effects.Load(), 2), Limit: 20})
	case 3:
		if c != nil {
			recorded(t.name, pick[proto.Message](&v1.GetStandingRequest{Task: t.name, Overlapping: c.Intent}, &v1.FindClaimRequest{Token: c.Token}))
		}
	case 4:
		if r, f := recorded(t.name, &v1.DescribeTaskRequest{Task: t.name}); f == nil {
			t.effects.Store(r.(*v1.DescribeTaskResponse).Effects)
		}
	case 5:
		r, _ := recorded(t.name, &v1.ListEntriesRequest{Task: t.name, Cursor: t.entry.Load()})
		if list := r.(*v1.ListEntriesResponse).Entries; len(list) > 2 {
			t.entry.Store(list[len(list)-2].Id)
		}
	default:
		recorded(t.name, &v1.GetHistoryRequest{Task: t.name, NewestFirst: true, Limit: 6})
	}
}

// webhook has the provider change something, and delivers the news until it is taken.
func (t *task) webhook(c *v1.Claim) {
	effectsMu.Lock()
	e, q := effectOf(c.Token), &v1.ReportRequest{Token: c.Token, Outcome: v1.Report_REPORT_ENDED}
	switch sale := effectOf(e.sale); {
	case !e.made || e.failed || sale.gone:
		q = nil
	case !rough(t.name) || chance(0.5):
		e.pending = false
		q.Outcome, q.Amount = v1.Report_REPORT_CONFIRMED, e.amount
	case e.purpose == refund:
		e.failed = true
		note(t.name, M{"m": "Failed", "token": c.Token, "sale": e.sale})
	case sale.parts == 1 && e == sale:
		e.failed, e.gone = true, true
		note(t.name, M{"m": "Undone", "token": c.Token, "sale": e.sale, "fee": 0, "ended": true})
	default:
		q = nil
	}
	effectsMu.Unlock()
	if q != nil {
		webhooks.Go(func() {
			for range 300 {
				if _, f := t.once(q); !f.transient() && f.why() != "UNRESOLVED" {
					return
				}
				sleep(200)
			}
		})
	}
}

// meddle is one act of a reader, an operator, a webhook or a network that repeats.
func (t *task) meddle() {
	t.mu.Lock()
	var old proto.Message
	var a *v1.Attempt
	if len(t.attempts) > 0 {
		old, a = pick(t.sent...), pick(t.attempts...)
	}
	t.mu.Unlock()
	pause()
	switch c, x := t.some(), intn(100); {
	case x < 58 || c == nil || a == nil:
		t.read()
	case x < 92:
		t.once(old)
	case x < 93:
		t.do(&v1.FenceAttemptRequest{Attempt: a, Note: "it hangs"})
	default:
		t.webhook(c)
	}
}

func (t *task) live(agents int, wait *sync.WaitGroup) {
	q := &v1.SetTaskRequest{Task: t.name, Gate: pick(v1.Gate_GATE_TASK, v1.Gate_GATE_STEP), Budgets: map[string]int64{"card": pick[int64](700, 1500, 5000)}}
	if t.long {
		q.Gate, q.Budgets["card"] = v1.Gate_GATE_STEP, pick[int64](15000, 1e6)
	}
	for _, f := t.do(q); f != nil; _, f = t.do(q) {
	}
	var all sync.WaitGroup
	for i := range agents + 1 + agents/4 {
		all.Go(func() {
			for ; t.left.Load() > 0 && !over(); pause() {
				if i < agents {
					t.attempt()
				} else {
					t.meddle()
				}
			}
		})
	}
	for t.left.Load() > 10 && !over() {
		sleep(20)
	}
	if closing := (&v1.CloseTaskRequest{Task: t.name, Cancel: chance(0.6), Note: "over"}); chance(0.7) {
		if strings.HasPrefix(t.name, "brief") {
			closing.RetentionMs = 1000
		}
		t.do(closing)
	}
	wait.Go(func() {
		all.Wait()
		for range 4 {
			t.meddle()
		}
	})
}

func pad() {
	tasksMu.Lock()
	t := pick(allTasks[max(0, len(allTasks)-*small):]...)
	for _, other := range allTasks {
		if other.long && other.left.Load() > 0 && chance(0.2) {
			t = other
		}
	}
	tasksMu.Unlock()
	r, _ := recorded(t.name, &v1.BeginRequest{Task: t.name, Step: "pad" + id(), AttemptId: id(), LeaseMs: 3000})
	if a := r.(*v1.BeginResponse).Attempt; a != nil {
		for i := range 5 {
			recorded(t.name, &v1.DecideRequest{Attempt: a, Decision: &v1.Decision{Key: strconv.Itoa(i), Value: append([]byte("v"+id()), make([]byte, 900_000)...)}})
		}
		recorded(t.name, &v1.FinishRequest{Attempt: a, Result: []byte("z" + id())})
	}
}

func renew() {
	q := &v1.RenewRequest{}
	renewing.Range(func(a, _ any) bool { q.Attempts = append(q.Attempts, a.(*v1.Attempt)); return true })
	if len(q.Attempts) > 0 {
		send(q)
	}
}

func sure[R proto.Message](q proto.Message) (R, *failure) {
	for range 600 {
		if r, f, _ := send(q); !f.transient() {
			return r.(R), f
		}
		sleep(100)
	}
	fmt.Println("no answer for a minute:", q.ProtoReflect().Descriptor().Name(), q)
	flush()
	os.Exit(3)
	panic("")
}

// follow reads the feed until it has caught up and `enough` holds.
func follow(reader, cursor string, gap int, enough func() bool) {
	for {
		last := enough()
		r, f, line := send(&v1.ReadFeedRequest{Cursor: cursor, WaitMs: pick[uint32](0, 200)})
		if sleep(intn(gap)); f != nil || chance(0.03) { // The reader dies before it saves the page.
			continue
		}
		page := r.(*v1.ReadFeedResponse)
		for _, e := range page.Events {
			write(e.Task, with(line, M{"m": "Fed", "reader": reader, "r": plain(e)}))
		}
		if cursor = page.Cursor; page.CaughtUp {
			if write("", with(line, M{"m": "CaughtUp", "reader": reader})); last {
				return
			}
		}
	}
}

func waiting(each func(*v1.WaitingClaim)) {
	for q := (&v1.ListWaitingRequest{Limit: 1000}); ; {
		page, _ := sure[*v1.ListWaitingResponse](q)
		if len(page.Unreached) > 0 {
			sleep(100)
			continue
		}
		for _, w := range page.Claims {
			each(w)
		}
		if q.Cursor = page.NextCursor; q.Cursor == "" {
			return
		}
	}
}

// spending records one whole listing of a period's entries.
func spending(from int64) {
	began, entries, paid, erased := now(), [][]any{}, int64(0), uint64(0)
	for q := (&v1.ListSpendingRequest{FromMs: from, WithEntries: true, AllowPartial: from < fedFrom}); ; {
		page, f := sure[*v1.ListSpendingResponse](q)
		if f != nil {
			note("", M{"m": "Odd", "what": "ListSpending " + f.code + f.message})
			return
		}
		for _, e := range page.Entries {
			entries = append(entries, []any{e.Task, e.Id, e.Paid})
		}
		for _, total := range page.Totals {
			paid += total.Paid
		}
		if erased, q.Cursor = erased+page.ErasedTasks, page.NextCursor; q.Cursor == "" {
			write("", M{"m": "Spending", "s": began, "e": now(), "from": from, "entries": entries, "paid": paid, "erased": erased})
			return
		}
		if len(page.Unreached) > 0 {
			sleep(100)
		}
	}
}

// snapshot reads all that can be read, while nothing changes.
func snapshot(label string) {
	var all sync.WaitGroup
	queue := make(chan *task)
	for range 12 {
		all.Go(func() {
			for t := range queue {
				line := M{"m": "Snap", "label": label, "s": now()}
				pages := func(name string, q proto.Message, next func(M) bool) {
					list := []any{}
					for {
						r, f := sure[proto.Message](q)
						if f != nil {
							line["x"] = f.why()
							return
						}
						page := plain(r)
						if list = append(list, page); next == nil || !next(page) {
							line[name] = list
							return
						}
					}
				}
				by := func(to *uint64, name string) func(M) bool {
					return func(page M) bool { *to, _ = page[name].(uint64); return *to != 0 }
				}
				h, s, n, e := &v1.GetHistoryRequest{Task: t.name, Limit: 1000}, &v1.GetStandingRequest{Task: t.name}, &v1.ListEntriesRequest{Task: t.name}, &v1.ListEffectsRequest{Task: t.name}
				pages("history", h, by(&h.Cursor, "next_cursor"))
				pages("task", &v1.GetTaskRequest{Task: t.name}, nil)
				pages("standing", s, by(&s.AfterSeq, "next_seq"))
				pages("entries", n, by(&n.Cursor, "next_cursor"))
				pages("effects", e, func(page M) bool {
					list, _ := page["effects"].([]any)
					e.AfterSeq += uint64(len(list))
					return page["more"] != nil
				})
				pages("described", &v1.DescribeTaskRequest{Task: t.name}, nil)
				line["e"] = now()
				write(t.name, line)
			}
		})
	}
	for _, t := range allTasks {
		queue <- t
	}
	close(queue)
	all.Wait()
	waiting(func(w *v1.WaitingClaim) { note(w.Claim.Task, M{"m": "Listed", "label": label, "r": plain(w.Claim)}) })
	for e := range era.Load() + 1 {
		for _, name := range append(accountsOf(e, true), accountsOf(e, false)...) {
			r, _ := sure[*v1.GetAccountResponse](&v1.GetAccountRequest{Name: name})
			note("", M{"m": "Account", "label": label, "name": name, "r": plain(r)["account"]})
		}
		for p := range 24 {
			for _, kind := range []string{"lodging", "flight"} {
				all.Go(func() {
					q := &v1.GetSlotsRequest{Kind: kind, Subject: fmt.Sprintf("p%dx%d", e, p)}
					r, _ := sure[*v1.GetSlotsResponse](q)
					note("", M{"m": "Slots", "label": label, "q": plain(q), "r": plain(r)})
				})
			}
		}
		all.Wait()
	}
	spending(pick(1, fedFrom))
	follow("late-"+label, "", 1, func() bool { return true })
}

var fedFrom int64

func flush() {
	for i := range files {
		locks[i].Lock()
		files[i].Flush()
		locks[i].Unlock()
	}
}

func main() {
	flag.Parse()
	dice = rand.New(rand.NewPCG(*seed, 7))
	for i := range files {
		file, err := os.Create(filepath.Join(*out, fmt.Sprintf("%02d.jsonl", i)))
		if err != nil {
			panic(err)
		}
		files[i] = bufio.NewWriterSize(file, 1<<18)
	}
	readAddrs := func() {
		if text, _ := os.ReadFile(*addrFile); len(text) > 0 {
			addrs.Store(new(strings.Fields(string(text))))
		}
	}
	readAddrs()
	pace.Store(100)
	must := func(q proto.Message) {
		for try := 0; ; sleep(200) {
			_, f := sure[proto.Message](q)
			if try++; f == nil {
				return
			} else if try > 100 {
				panic(f.code + " " + f.message)
			}
		}
	}
	open := func(e int64) {
		for i, name := range append(accountsOf(e, true), accountsOf(e, false)...) {
			must(&v1.SetAccountRequest{Name: name, Limit: []int64{9000, 4000, 1e6}[i%3], Currency: "usd", Period: v1.Period(i % 3 * 3 / 2)})
		}
		era.Store(e)
	}
	for _, name := range []string{"fen", "idem", "look"} {
		q := &v1.SetProviderRequest{Name: name, BatchSize: 4, Capacity: 100000, ChoreTimeoutMs: 1500, PendingCheckMs: 200, NeedsToken: name != "look", KeysPerItem: name == "fen"}
		if name == "look" {
			q.LateCallBoundMs = new(uint32(boundMs))
		}
		must(q)
		for range 6 {
			go choreWorker(name)
		}
	}
	must(&v1.SetFeedRequest{KeepMs: 3_600_000})
	must(&v1.SetIndexRequest{On: true})
	open(0)
	sleep(1500)
	fedFrom = now() / 1000
	fmt.Println("loading")
	var all, readers sync.WaitGroup
	every := func(group *sync.WaitGroup, ms int, until func() bool, act func()) {
		group.Go(func() {
			for next := now() + int64(ms)*1000; !until(); sleep(20) {
				if now() > next {
					act()
					next = now() + int64(ms)*1000
				}
			}
		})
	}
	every(&readers, 300, quiet.Load, readAddrs)
	every(&readers, 100, quiet.Load, func() { go renew() })
	every(&all, 1700, over, func() { pace.Store(pick[int64](10, 50, 100, 100, 300)) })
	every(&all, 7000, over, func() { open(era.Load() + 1) })
	every(&all, 1200, over, func() { spending(pick(now()/1000-3000, now()/1000-3000, now()/1000-9000, 1)) })
	every(&all, *padEvery, over, func() { all.Go(pad) })
	readers.Go(func() { follow("quick", "", 30, quiet.Load) })
	readers.Go(func() { follow("slow", "", 1500, quiet.Load) })
	readers.Go(func() { sleep(*seconds * 500); follow("midway", "", 300, quiet.Load) })
	time.AfterFunc(time.Duration(*seconds)*time.Second, func() { stopping.Store(true) })
	for range *small {
		all.Go(func() {
			for !over() {
				t := newTask(pick("exact", "exact", "exact", "rough", "rough", "rough", "brief"))
				if t.left.Store(int64(20 + intn(200))); t.name[0] == 'b' { // It is erased soon.
					t.shares = 0
				}
				t.live(pick(1, 1, 2, 3), &all)
			}
		})
	}
	for range *big {
		all.Go(func() {
			for !over() {
				t := newTask(pick("hot-exact", "hot-rough"))
				t.people, t.days = 12, 60
				t.left.Store(12000)
				t.live(*crowd, &all)
			}
		})
	}
	all.Wait()
	stopping.Store(true)
	webhooks.Wait()
	orders := bufio.NewScanner(os.Stdin)
	orders.Scan() // The faults are over.
	sleep(400 + *lease)
	calm := 0
	for until := time.Now().Add(40 * time.Second); calm < 5 && time.Now().Before(until); sleep(400) {
		calm++
		waiting(func(w *v1.WaitingClaim) {
			if s := w.Claim.State.String(); strings.HasSuffix(s, "DOUBT") || strings.HasSuffix(s, "CANCELLING") || strings.HasSuffix(s, "STRAY") {
				calm = 0
			}
		})
	}
	quiet.Store(true)
	readers.Wait()
	sleep(800)
	fmt.Println("done:", ops.Load(), "requests,", len(allTasks), "tasks, drained:", calm >= 5)
	for orders.Scan() {
		readAddrs()
		snapshot(orders.Text())
		flush()
		fmt.Println("read")
	}
}
