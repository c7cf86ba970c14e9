package ledger_test

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/cockroachdb/datadriven"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/wire"
)

// TestScenarios runs testdata/scenarios. Each line is a command, and gets one line of output:
// the answer, then after "|" the claims that moved. To regenerate, pass -rewrite and read the diff.
//
//	new [level= from=]                    starts over with an empty task, or one of testdata/old, and prints nothing
//	begin STEP ID [takeover rank= wait reopen=]
//	decide STEP/EPOCH KEY VALUE [revise]
//	finish STEP/EPOCH [result=];  release STEP/EPOCH;  expire STEP/EPOCH
//	claim STEP/EPOCH ID KIND [subject= span=FROM:TO provider= tool= variant= others=N,... request= budget= amount= decide=KEY:VALUE wait]
//	      [unread=IF_NEEDED|ALWAYS marks strict lag= dry cancelled=ID,... beside=KIND/SPAN/AMOUNT,...]
//	      [needs=ID,@KIND[/SPAN],... on-loss replaces=ID swaps=ID amends=ID seq=]
//	group STEP/EPOCH ID KIND [as claim] + ID KIND [as claim] + ...
//	report ID OUTCOME [receipt= amount=];  standing [after=];  fence STEP/EPOCH;  calls STEP [older=]
//	mark STEP/EPOCH ID read|unread|started
//	import ID KIND [step= span= token= receipt= budget= amount=]
//	hold FLOOR;  release-hold;  no-cancel PROVIDER;  clock MS;  pad KIB
//	commit STEP/EPOCH ID [receipt= amount= pending finish result=];  fail STEP/EPOCH ID [declined unread never-assume]
//	adopt STEP/EPOCH ID [provisional seq= wait rebase needs=];  cancel STEP/EPOCH ID [seq= wait]
//	finding ID OUTCOME [receipt= amount= pending manual note= past-bound last-recheck future waited= no-cancel may-be-cancelled corrects=]
//	set [version= gate=step BUDGET:LIMIT...];  get;  list [after= limit=];  replay
//	close [cancel retention=];  upkeep [later=];  describe;  history;  prevented
//	blocked COMMAND                       the dry run
//	why COMMAND                           prints a refusal's message
//
// A claim's id also stands for its token. Every command goes as well to a task that is
// archived and reloaded each time, which must answer the same.
//
// The seven rules are mainly in these transcripts:
//
//  1. later_request, not_replaced and undone
//  2. old_view and approvals
//  3. once and successors
//  4. turns and stored_turns
//  5. unclear and import_terms
//  6. unclear
//  7. died, stopped, lost, lineages, basis, deadlines, refused and outgrown
func TestScenarios(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		var steady, reloaded *script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			first := d.Cmd
			for _, arg := range d.CmdArgs {
				first += " " + arg.String()
			}
			var out strings.Builder
			for line := range strings.Lines(first + "\n" + d.Input) {
				words := words(strings.Fields(line))
				if words[0] == "new" {
					steady, reloaded = newScript(newReplica(t, nil)), newScript(newReplica(t, eager))
					if from := words.text("from"); from != "" {
						steady, reloaded = storedTask(t, from, nil), storedTask(t, from, eager)
					}
					steady.env.Level = uint32(cmp.Or(words.uint("level"), release.Level))
					reloaded.env.Level = steady.env.Level
					continue
				}
				steady.tb, reloaded.tb = t, t
				answer := steady.line(words)
				reloaded.reopen()
				if other := reloaded.line(words); other != answer {
					d.Fatalf(t, "%s: after a reload the answer is %q, not %q", line, other, answer)
				}
				if steady.Digest() != reloaded.Digest() {
					d.Fatalf(t, "%s: after a reload the state is another", line)
				}
				fmt.Fprintln(&out, answer)
			}
			return out.String()
		})
	})
}

type script struct {
	*replica
	heard       *recorder
	tokens, ids map[string]string
	views       map[string]string
	lastView    string
	currency    string // The first that a line has named.
}

func newScript(r *replica) *script {
	return &script{replica: r, heard: r.observe(), tokens: map[string]string{}, ids: map[string]string{}, views: map[string]string{}}
}

type words []string

func (w words) has(flag string) bool {
	return strings.Contains(" "+strings.Join(w[1:], " ")+" ", " "+flag+" ")
}

func (w words) text(name string) string {
	for _, word := range w {
		if value, ok := strings.CutPrefix(word, name+"="); ok {
			return value
		}
	}
	return ""
}

func (w words) uint(name string) uint64 { return uint64(integer(w.text(name))) }

func (w words) amount() *int64 {
	if w.text("amount") == "" {
		return nil
	}
	return new(integer(w.text("amount")))
}

func (w words) attempt() *v1.Attempt {
	step, epoch, _ := strings.Cut(w[1], "/")
	return &v1.Attempt{Task: key.Name, Step: step, Epoch: uint64(integer(epoch))}
}

func (w words) waitMs() uint32 {
	if w.has("wait") {
		return 1000
	}
	return 0
}

func integer(text string) int64 {
	n, err := strconv.ParseInt(cmp.Or(text, "0"), 10, 64)
	if err != nil {
		panic(err)
	}
	return n
}

func (s *script) token(id string) string { return cmp.Or(s.tokens[id], id) }

func (s *script) request(w words) any {
	if r := s.storedTurnRequest(w); r != nil {
		return r
	}
	return s.addTurnFields(w, s.addLooseFields(w, s.addRuleFields(w, s.addMoneyFields(w, s.plainRequest(w)))))
}

func (s *script) plainRequest(w words) any {
	receipt, result := []byte(w.text("receipt")), []byte(w.text("result"))
	switch w[0] {
	case "begin":
		return &v1.BeginRequest{Task: key.Name, Step: w[1], AttemptId: w[2], Takeover: w.has("takeover"), Rank: w.uint("rank"), WaitMs: w.waitMs(), Reopen: w.uint("reopen")}
	case "decide":
		return &v1.DecideRequest{Attempt: w.attempt(), Decision: &v1.Decision{Key: w[2], Value: []byte(w[3]), Epoch: 99}, Revise: w.has("revise")}
	case "finish":
		return &v1.FinishRequest{Attempt: w.attempt(), Result: result}
	case "release":
		return &v1.ReleaseRequest{Attempt: w.attempt()}
	case "expire":
		return &wire.Expiry{Attempt: w.attempt()}
	case "claim":
		return s.claimRequest(w)
	case "turn":
		return s.turnRequest(w)
	case "group":
		r := &v1.ClaimAllRequest{WaitMs: w.waitMs()}
		for _, member := range w.members() {
			r.Claims = append(r.Claims, s.claimRequest(member))
		}
		return r
	case "report":
		return &v1.ReportRequest{
			Task: key.Name, Token: s.token(w[1]), Outcome: v1.Report(v1.Report_value["REPORT_"+w[2]]), Receipt: receipt, Amount: w.amount(),
		}
	case "standing":
		return &v1.GetStandingRequest{Task: key.Name, AfterSeq: w.uint("after")}
	case "fence":
		return &v1.FenceAttemptRequest{Attempt: w.attempt(), Note: "it hangs"}
	case "mark":
		return &v1.MarkRequest{Attempt: w.attempt(), Token: s.token(w[2]), Read: w.has("read"), Started: w.has("started")}
	case "import":
		return &v1.ImportRequest{
			Task: key.Name, Step: w.text("step"), Intent: &v1.Intent{Kind: w[2], Span: span(w.text("span"))}, Provider: "p",
			Token: s.token(w.text("token")), Receipt: receipt, Budget: w.text("budget"), Amount: integer(w.text("amount")), Note: w.text("note"),
		}
	case "commit":
		return &v1.CommitRequest{
			Attempt: w.attempt(), Token: s.token(w[2]), Receipt: receipt, Amount: w.amount(), Pending: w.has("pending"), Finish: w.has("finish"), Result: result,
		}
	case "fail":
		return &v1.FailRequest{Attempt: w.attempt(), Token: s.token(w[2]), Declined: w.has("declined"), TokenUnread: w.has("unread"), NeverAssume: w.has("never-assume")}
	case "adopt", "cancel":
		r := &v1.ResolveRequest{
			Attempt: w.attempt(), Token: s.token(w[2]), Provisional: w.has("provisional"), Seq: w.uint("seq"), WaitMs: w.waitMs(),
			Resolution: v1.Resolution(v1.Resolution_value["RESOLUTION_"+strings.ToUpper(w[0])]),
		}
		if w.has("rebase") {
			r.Rebase = &v1.Rebase{Needs: s.needs(w)}
		}
		return r
	case "finding":
		f := &v1.Finding{
			Task: key.Name, Token: s.token(w[1]), Outcome: v1.Outcome(v1.Outcome_value["OUTCOME_"+w[2]]),
			Receipt: receipt, Amount: w.amount(), Manual: w.has("manual"), Note: w.text("note"), StampedInFuture: w.has("future"),
			Pending: w.has("pending"), NoCheck: w.has("no-check"),
		}
		if old := w.text("corrects"); old != "" {
			f.Corrects = []byte(old)
		}
		return &wire.Settlement{
			Finding: f, PastBound: w.has("past-bound"), LastRecheck: w.has("last-recheck"), WaitedMs: w.uint("waited"), NoCancel: w.has("no-cancel"),
			MayBeCancelled: w.has("may-be-cancelled"), NeverHandedOut: w.has("never-handed-out"), HandsOut: w.has("hands-out"), FoundEnded: w.has("found-ended"),
		}
	case "set":
		r := &v1.SetTaskRequest{Task: key.Name, SettingsVersion: w.uint("version"), Budgets: map[string]int64{}}
		r.Gate = v1.Gate(v1.Gate_value["GATE_"+strings.ToUpper(w.text("gate"))])
		for _, word := range w {
			if name, limit, ok := strings.Cut(word, ":"); ok {
				r.Budgets[name] = integer(limit)
			}
		}
		return r
	case "close":
		return &v1.CloseTaskRequest{Task: key.Name, Cancel: w.has("cancel"), Note: "why", RetentionMs: w.uint("retention"), ShortenRetention: w.has("shorten")}
	case "upkeep":
		s.nowMs += integer(w.text("later"))
		return upkeep
	case "get":
		return &v1.GetTaskRequest{Task: key.Name}
	case "list":
		return &v1.ListEffectsRequest{Task: key.Name, AfterSeq: w.uint("after"), Limit: uint32(w.uint("limit"))}
	}
	panic("unknown command " + w[0])
}

// span is nil unless the text is FROM:TO.
func span(text string) *v1.Span {
	from, to, ok := strings.Cut(text, ":")
	if !ok {
		return nil
	}
	return &v1.Span{From: integer(from), To: integer(to)}
}

func (w words) list(name string) []string {
	return strings.FieldsFunc(w.text(name), func(r rune) bool { return r == ',' })
}

// members returns a claim command for each member of a group.
func (w words) members() (claims []words) {
	for member := range strings.SplitSeq(strings.Join(w[2:], " "), " + ") {
		claims = append(claims, strings.Fields("claim "+w[1]+" "+member))
	}
	return claims
}

func (s *script) needs(w words) (needs []*v1.Need) {
	for _, id := range w.list("needs") {
		if kind, isIntent := strings.CutPrefix(id, "@"); isIntent {
			kind, nights, _ := strings.Cut(kind, "/")
			needs = append(needs, &v1.Need{Intent: &v1.Intent{Kind: kind, Span: span(nights)}})
		} else {
			needs = append(needs, &v1.Need{Token: s.token(id)})
		}
	}
	return needs
}

var successionWords = [...]string{
	v1.Succession_SUCCESSION_REPLACE: "replaces", v1.Succession_SUCCESSION_SWAP: "swaps", v1.Succession_SUCCESSION_AMEND: "amends",
}

// claimRequest adds the parts that depend on the script's clock and tokens.
func (s *script) claimRequest(w words) *v1.ClaimRequest {
	r := claimRequest(w)
	r.WorkerTimeMs, r.Needs = s.nowMs-integer(w.text("lag")), s.needs(w)
	r.Terms = s.terms(w)
	s.addClaimRules(w, r)
	s.stateMoney(w, r)
	for _, id := range w.list("cancelled") {
		r.Dry.Cancelled = append(r.Dry.Cancelled, s.token(id))
	}
	for how, word := range successionWords {
		if base := w.text(word); base != "" {
			r.Follows = &v1.Follows{Token: s.token(base), How: v1.Succession(how), Seq: w.uint("seq")}
		}
	}
	return r
}

func claimRequest(w words) *v1.ClaimRequest {
	r := &v1.ClaimRequest{
		Attempt: w.attempt(), ClaimId: w[2], Intent: &v1.Intent{Kind: w[3], Subject: w.text("subject"), Span: span(w.text("span"))},
		Provider: cmp.Or(w.text("provider"), "p"), Tool: w.text("tool"), Request: []byte(w.text("request")),
		Budget: w.text("budget"), Amount: integer(w.text("amount")), WaitMs: w.waitMs(),
		Strict: w.has("strict"), CancelOnLoss: w.has("on-loss"),
		StartUnread: v1.StartUnread(v1.StartUnread_value["START_UNREAD_"+w.text("unread")]), MarksStart: w.has("marks"),
	}
	r.ToolVariant = uint32(w.uint("variant"))
	for _, other := range w.list("others") {
		r.OtherVariants = append(r.OtherVariants, uint32(integer(other)))
	}
	if w.has("dry") {
		r.Dry = &v1.DryRun{}
	}
	for _, planned := range w.list("beside") {
		parts := strings.Split(planned, "/")
		r.Dry.Beside = append(r.Dry.Beside, &v1.PlannedClaim{
			Intent: &v1.Intent{Kind: parts[0], Span: span(parts[1])}, Budget: r.Budget, Amount: integer(parts[2]),
		})
	}
	if name, value, ok := strings.Cut(w.text("decide"), ":"); ok {
		r.Decisions = []*v1.Decision{{Key: name, Value: []byte(value)}}
	}
	return r
}

func (s *script) line(w words) string { return withoutNoCurrency.Replace(s.answerTo(w)) }

func (s *script) answerTo(w words) string {
	if answer := s.looseLine(w) + s.moneyLine(w); answer != "" {
		return answer
	}
	switch w[0] {
	case "hold":
		s.Fence(s.nowMs)
		s.env.Floor, s.env.Held = uint64(integer(w[1])), true
		return "held" + s.describeEvents(s.heard.take(), true)
	case "release-hold":
		s.env.Held = false
		return "released"
	case "no-cancel":
		s.noCancel = w[1]
		return w[1] + " cannot cancel"
	case "clock":
		s.nowMs += integer(w[1])
		return "the clock moves by " + w[1]
	case "pad":
		a := s.begin("padding", fmt.Sprint(s.End())).Attempt
		s.must(&v1.DecideRequest{Attempt: a, Revise: true, Decision: &v1.Decision{Key: "k", Value: make([]byte, integer(w[1])<<10)}})
		s.heard.take()
		return "padded"
	case "save":
		s.views[w[1]] = s.lastView
		return "saved"
	case "tell":
		return s.tell(w[1:])
	case "blocked":
		return fmt.Sprint(s.Blocked(command(s.tb, s.request(w[1:]))))
	case "why":
		message := s.run(s.request(w[1:])).GetError().GetMessage()
		s.heard.take()
		return s.withIDs(message)
	case "count-claims":
		return fmt.Sprint(s.Describe().Claims)
	case "describe":
		cl := s.Describe().Closure
		return fmt.Sprintf("settled=%v waiting=%d watched=%d left=%d cancelled=%d kept=%d", cl.Settled, cl.Waiting, cl.Watched, cl.EffectsLeft, cl.Cancelled, cl.Kept) +
			when(cl.ShrinksAtMs != 0, " shrinks in %d", cl.ShrinksAtMs-s.nowMs) + when(cl.ShrunkAtMs != 0, " tombstone")
	case "history":
		var lines []string
		for _, e := range s.events(3, false) {
			lines = append(lines, when(e.Step != "", "%s/%d ", e.Step, e.Epoch)+s.withIDs(e.Text)+when(len(e.Payload) > 0, " %q", e.Payload))
		}
		return strings.Join(lines, "\n")
	case "replay":
		return fmt.Sprintf("live=%v%s", s.Live(), s.describeEvents(s.replay(), true))
	case "calls":
		text := "calls"
		for _, call := range s.CallsGrantedBy(w[1], s.nowMs-integer(w.text("older"))) {
			text += " " + s.ids[call.Token]
		}
		return text
	case "get", "list", "standing":
		return s.describe(s.run(s.request(w)))
	}
	s.env.MayLinger = w.has("wait")
	outcome := s.applyFromLog(command(s.tb, s.request(w)), true)
	s.env.MayLinger = false
	s.nameGrant(w, outcome.Result.GetClaim())
	s.nameReported(w, outcome.Result.GetReport().GetClaim())
	s.noteView(outcome.Result)
	s.nameTurn(w, outcome.Result)
	for i, member := range outcome.Result.GetClaimAll().GetClaims() {
		s.nameGrant(w.members()[i], member)
	}
	if w[0] == "import" && outcome.Changed && outcome.Result.GetError() == nil {
		token := outcome.Result.GetResolve().Claim.Token
		s.tokens[w[1]], s.ids[token] = token, w[1]
	}
	return s.describe(outcome.Result) + when(outcome.Blocked, " (waits)") + when(outcome.Lingers, " (lingers)") + s.describeEvents(s.heard.take(), false)
}

func (s *script) nameGrant(claim words, r *v1.ClaimResponse) {
	if r.GetGranted() && r.Claim != nil {
		s.tokens[claim[2]], s.ids[r.Claim.Token] = r.Claim.Token, claim[2]
	}
}

func (s *script) withIDs(text string) string {
	for token, id := range s.ids {
		text = strings.ReplaceAll(text, token, id)
	}
	return text
}

func when(condition bool, format string, args ...any) string {
	if !condition {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

func (s *script) describeEvents(events []event, attempts bool) (text string) {
	for _, e := range events {
		text += when(e.step != "" && attempts, " %s/%d", e.step, e.epoch)
		text += when(e.step == "", " %s>%s%s", s.ids[e.claim.Token], stateName(e.claim.State), when(e.claim.Watched, ",watched"))
		text += when(e.claim.Unwanted, ",unwanted") + when(e.claim.SearchOnly, ",search-only") + when(e.claim.WaitedMs != 0, ",waited=%d", e.claim.WaitedMs)
		text += when(e.claim.Pending, ",pending") + when(e.claim.Unfounded, ",unfounded") + when(e.claim.Disputed, ",disputed")
	}
	return when(text != "", " |%s", text)
}

func (s *script) describeClaims(claims ...*v1.Claim) (text string) {
	for _, c := range claims {
		if c == nil { // A dry grant has none.
			continue
		}
		text += " [" + s.ids[c.Token] + " " + stateName(c.State) + when(len(c.Request) > 0, " request=%s", c.Request) +
			when(len(c.Receipt) > 0, " receipt=%s", c.Receipt) + when(c.Amount != 0, " amount=%d", c.Amount) +
			when(c.CommitSeq != 0, " #%d by %d", c.CommitSeq, c.CommitEpoch) +
			when(c.WorkerLagMs != 0, " lag=%d", c.WorkerLagMs) + when(c.SearchOnly, " search-only") + when(c.Fence > 99, " fence=%d", c.Fence) +
			when(c.Pending, " pending") + when(c.Unfounded, " unfounded") + when(c.Ended, " ended") + when(c.Disputed, " disputed") +
			when(c.Assumed, " assumed") + when(c.NoCheck, " no-check") + when(c.NeverAssume, " never-assume") + when(c.Grouped, " grouped") + s.describeFollows(c) + "]"
	}
	return text
}

func (s *script) describeFollows(c *v1.Claim) (text string) {
	for _, base := range c.Amended {
		text += " amends=" + s.ids[base.Token] + when(len(base.Receipt) > 0, ":%s", base.Receipt)
	}
	if text != "" || c.Follows == nil {
		return text
	}
	return " " + successionWords[c.Follows.How] + "=" + s.ids[c.Follows.Token]
}

func (s *script) describeGrant(r *v1.ClaimResponse) string {
	text := when(r.Granted, "granted") + when(!r.Granted, "exists") + when(r.Differs, ", differs") + when(r.Unread, ", unread") + s.describeClaims(r.Claim)
	text += when(r.AmendedTo != nil, " now%s", s.describeClaims(r.AmendedTo))
	for _, base := range r.Needs {
		text += " needs=" + s.ids[base.Token]
	}
	return text
}

func (s *script) describeStanding(r *v1.GetStandingResponse) string {
	text := "standing"
	for _, e := range r.Effects {
		text += s.describeClaims(e.Claim) + when(len(e.Needs) > 0, " needs=%s", s.withIDs(strings.Join(e.Needs, ",")))
	}
	return text + fmt.Sprint(" ", r.Totals) + when(r.Uncommitted > 0, " uncommitted=%d", r.Uncommitted)
}

func describeDecisions(decisions ...*v1.Decision) (text string) {
	for _, d := range decisions {
		text += fmt.Sprintf(" %s=%s@%d", d.Key, d.Value, d.Epoch)
	}
	return text
}

func (s *script) describe(result *v1.Result) string {
	switch r := result.Response.(type) {
	case *v1.Result_Error:
		if r.Error.Refusal == nil {
			return connect.Code(r.Error.Code).String()
		}
		if connect.Code(r.Error.Code) != connect.CodeFailedPrecondition || !strings.HasPrefix(r.Error.Message, verdict(result)+": ") {
			s.tb.Errorf("a malformed refusal: %v", r.Error)
		}
		refusal := r.Error.Refusal
		return verdict(result) + s.describeClaims(refusal.Claims...) + when(refusal.Finish != 0, " finish=%d result=%s", refusal.Finish, refusal.Result) +
			when(len(refusal.Standing) > 0, " standing:%s", s.describeClaims(refusal.Standing...)) + s.describeRuleDetails(refusal) +
			when(len(refusal.Ahead) > 0, " ahead=%s", strings.Join(refusal.Ahead, ","))
	case *v1.Result_OpenTurn:
		return s.describeTurn(&v1.CheckTurnResponse{Passes: r.OpenTurn.Passes, Verdicts: r.OpenTurn.Verdicts})
	case *v1.Result_CheckTurn:
		return s.describeTurn(r.CheckTurn)
	case *v1.Result_Begin:
		return when(r.Begin.Done, "done result=%s", r.Begin.Result) + when(r.Begin.Attempt != nil, "epoch %d", r.Begin.Attempt.GetEpoch()) +
			describeDecisions(r.Begin.Decisions...) + s.describeClaims(r.Begin.Inherited...) +
			when(len(r.Begin.Cancelled) > 0, " cancelled:%s", s.describeClaims(r.Begin.Cancelled...)) + s.describePaused(r.Begin.Paused)
	case *v1.Result_Decide:
		return "ok" + describeDecisions(r.Decide.Decision)
	case *v1.Result_Claim:
		return s.describeGrant(r.Claim)
	case *v1.Result_ClaimAll:
		var members []string
		for _, member := range r.ClaimAll.Claims {
			members = append(members, s.describeGrant(member))
		}
		return strings.Join(members, " + ")
	case *v1.Result_Report:
		return "ok" + s.describeClaims(r.Report.Claim)
	case *v1.Result_GetStanding:
		return s.describeStanding(r.GetStanding)
	case *v1.Result_Commit:
		return "ok" + when(r.Commit.Finished, ", finished") + s.describeClaims(r.Commit.Claim)
	case *v1.Result_Fail:
		return "ok" + s.describeClaims(r.Fail.Claim)
	case *v1.Result_Resolve:
		return "ok" + s.describeClaims(r.Resolve.Claim)
	case *v1.Result_Settle:
		return "ok" + s.describeClaims(r.Settle.Claims...)
	case *v1.Result_SetTask:
		return fmt.Sprint("version ", r.SetTask.SettingsVersion)
	case *v1.Result_GetTask:
		text := fmt.Sprint("version ", r.GetTask.SettingsVersion)
		for _, b := range r.GetTask.Budgets {
			text += fmt.Sprintf("; %s: %d reserved, %d spent of %d", b.Name, b.Reserved, b.Spent, b.Limit)
		}
		return text + s.describeClaims(r.GetTask.Open...)
	case *v1.Result_ListEffects:
		text := "effects"
		for _, e := range r.ListEffects.Effects {
			text += fmt.Sprintf(" %d:%s", e.Seq, s.describeClaims(e.Claim))
		}
		return text + when(r.ListEffects.More, " and more")
	}
	return "ok"
}
