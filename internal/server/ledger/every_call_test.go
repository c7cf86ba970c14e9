package ledger_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// A move is one call of a program in the exhaustive check.
type move struct {
	name          string // In transcripts.
	kind, subject string
	span          *v1.Span
	what          string // Its request. A provider declines one that begins with "no-", until it relents.
	purpose       v1.Purpose
	amount        int64
	ifDiffers     v1.IfDiffers

	priced   bool  // Its amount is that of the rooms.
	onLoss   bool  // It is cancelled once a room that it needs has changed.
	cancels  bool  // It cancels what the attempt last got of its kind.
	cleansUp bool  // It cancels that even if the attempt knows that it has gone.
	inLoop   bool  // It states that.
	reworded bool  // Each attempt has another request.
	rollback bool  // It states that.
	orKeeps  bool  // If it is told DIFFERS, it keeps what is in its way, by its token.
	orElse   *move // The call that is made if this one fails.

	members []*move // It is a batch of these.

	plain   bool     // Its provider has no check. A call in doubt is assumed, and an effect that is left out is kept.
	paysFor *v1.Need // The rooms that it needs, if it names them by itself.
	after   *v1.Need // It must come after this.
	outside bool     // It refunds a sale that was made outside the ledger.

	card, budget, exclusive, asItsSale bool // The limits that it counts at.

	names   *moveSlot     // Of the effect whose token it gives, in follows or in of.
	how     v1.Succession // How it follows that effect.
	looksUp bool          // The token is that of what stands, and not the last one that the attempt has got.
}

func (m *move) String() string { return m.name }

func (m *move) isDeclined() bool { return strings.HasPrefix(m.what, "no-") }

// mayRelent reports whether a provider or a limit may stop a call at first, and let it pass later.
func (m *move) mayRelent() bool {
	return m.isDeclined() || m.card || m.budget || m.exclusive || m.asItsSale || slices.ContainsFunc(m.members, (*move).mayRelent)
}

// calls returns a batch's members, or else the move itself.
func (m *move) calls() []*move {
	if m.members != nil {
		return m.members
	}
	return []*move{m}
}

func (m *move) opensSale() bool {
	return !slices.Contains([]v1.Purpose{v1.Purpose_PURPOSE_CAPTURE, v1.Purpose_PURPOSE_RELEASE, v1.Purpose_PURPOSE_ADD, v1.Purpose_PURPOSE_REFUND}, m.purpose)
}

// slot is the same for two moves if their intents are.
func (m *move) slot() moveSlot { return moveSlot{m.kind, m.subject, m.span.GetFrom()} }

type moveSlot struct {
	kind, subject string
	from          int64
}

// parseMove reads "KIND cancel", "KIND clean-up", "KIND cancel-named", "KIND roll-back", or "KIND[:SUBJECT] PURPOSE REQUEST AMOUNT IF_DIFFERS [OPTION...]", or "batch CALL + CALL".
func parseMove(line string) *move {
	if line, isBatch := strings.CutPrefix(line, "batch "); isBatch {
		members := parseMoves(strings.Split(line, " + ")...)
		return &move{name: fmt.Sprint(members), kind: members[0].kind, members: members}
	}
	w := strings.Fields(line)
	kind, subject, _ := strings.Cut(w[0], ":")
	if kind == "room" && subject == "" {
		subject = "ann"
	}
	if len(w) == 2 {
		m := &move{name: w[1] + " " + w[0], kind: kind, subject: subject, cancels: true, cleansUp: w[1] == "clean-up", rollback: w[1] == "roll-back"}
		if w[1] == "cancel-named" {
			m.names = new(m.slot())
		}
		return m
	}
	m := &move{
		name: when(subject != "ann" && subject != "", "%s's ", subject) + strings.TrimSuffix(w[2]+"/"+strings.Join(w[4:], "/"), "/refuse"),
		kind: kind, subject: subject, what: w[2], priced: w[3] == "total",
		purpose:   v1.Purpose(v1.Purpose_value["PURPOSE_"+strings.ToUpper(w[1])]),
		ifDiffers: v1.IfDiffers(v1.IfDiffers_value["IF_DIFFERS_"+strings.ToUpper(w[4])]),
	}
	m.amount, _ = strconv.ParseInt(w[3], 10, 64)
	flags := map[string]*bool{"on-loss": &m.onLoss, "card": &m.card, "budget": &m.budget, "exclusive": &m.exclusive, "as-its-sale": &m.asItsSale, "looked-up": &m.looksUp, "plain": &m.plain, "outside": &m.outside, "rollback": &m.rollback, "or-keeps": &m.orKeeps}
	for _, option := range w[5:] {
		if earlier, isOrder := strings.CutPrefix(option, "after="); isOrder {
			kind, key, _ := strings.Cut(earlier, "#")
			m.after = &v1.Need{Intent: &v1.Intent{Kind: kind}, Key: key}
		} else if guest, paysFor := strings.CutPrefix(option, "for="); paysFor {
			m.paysFor = &v1.Need{Intent: &v1.Intent{Kind: "room", Subject: guest}}
		} else if how, subject, names := strings.Cut(option, "="); names {
			m.names, m.how = &moveSlot{kind: kind, subject: subject}, map[string]v1.Succession{"replaces": v1.Succession_SUCCESSION_REPLACE, "swaps": v1.Succession_SUCCESSION_SWAP}[how]
		} else {
			*flags[option] = true
		}
	}
	return m
}

func parseMoves(lines ...string) (moves []*move) {
	for _, line := range lines {
		moves = append(moves, parseMove(line))
	}
	return moves
}

// A menu has the calls that programs are made of. The first books a room, and the second pays for it.
// A new bug in the rules gets a line in one, or a failure, before it gets a fix.
type menu []*move

var menus = map[string]menu{"sales": saleMoves, "batches": batchMoves, "limits": limitMoves, "tokens": tokenMoves, "plain": plainMoves}

var saleMoves = parseMoves(
	"room book ritz 300 replace",
	"payment charge visa total replace",

	"room book ritz 300 keep_or_swap",
	"room book savoy 450 replace",
	"room book savoy 450 swap",
	"room book savoy 450 keep",
	"room book savoy 450 refuse",
	"room book no-suite 900 replace",
	"room book no-suite 900 swap",
	"room add night 100 refuse",
	"room add no-night 100 refuse",
	"room cancel",
	"room clean-up",
	"room:bob book inn 210 refuse",

	"payment charge visa total keep_or_swap",
	"payment charge amex total swap",
	"payment charge amex total replace on-loss",
	"payment charge no-diners total replace",
	"payment charge no-diners total swap",
	"payment hold hold 900 replace",
	"payment capture capture total refuse",
	"payment release release 0 refuse",
	"payment refund refund 20 refuse",
	"payment refund no-refund 30 refuse",
	"payment add tip 7 refuse",
	"payment cancel",

	"car book car 50 refuse",
	"car book no-van 80 refuse",
)

var batchMoves = parseMoves(
	"room book ritz 300 replace",
	"payment charge visa total replace",

	"room book savoy 450 refuse",
	"room book savoy 450 swap",
	"room book no-suite 900 replace",
	"room add night 100 refuse",
	"room cancel",
	"room:bob book inn 210 refuse",
	"room:bob book lodge 150 replace",
	"room:bob cancel",

	"batch room book ritz 300 refuse + room:bob book inn 210 refuse",
	"batch room:bob book inn 210 refuse + room book savoy 450 refuse",
	"batch room book savoy 450 keep + room:bob book inn 210 keep",
	"batch room book no-suite 900 refuse + room:bob book inn 210 refuse",
	"batch room:bob book no-loft 800 keep + room book no-suite 900 keep",
	"batch room book no-suite 900 refuse",
)

// The card and the budget have room for the Ritz with its payment, or with the Savoy. Another task has Bob's slot.
var limitMoves = parseMoves(
	"room book ritz 300 replace card budget",
	"payment charge visa total replace card",

	"room book savoy 450 replace card budget",
	"room book savoy 450 swap card budget",
	"room book suite 900 replace card",
	"room book penthouse 950 swap budget",
	"room book no-loft 500 replace card budget",
	"room add night 250 refuse as-its-sale",
	"room cancel",
	"room:bob book inn 210 replace card exclusive",
	"room:bob book lodge 150 replace card budget",
	"room cancel-named",
	"car book van 400 refuse card budget",
	"payment hold hold 500 replace card",
	"payment hold no-hold 100 refuse",
	"payment capture capture total refuse as-its-sale",
	"payment refund refund 200 refuse",
	"payment cancel",
	"batch room book savoy 450 keep card + room:bob book loft 400 keep card",
	"batch room:bob book no-inn 400 refuse card + room book no-loft 300 refuse card",
	"batch room:bob book no-inn 400 refuse budget + room book savoy 450 refuse budget",
)

var tokenMoves = parseMoves(
	"room book ritz 300 replace",
	"payment charge visa total replace",

	"room book savoy 450 refuse replaces=ann",
	"room book savoy 450 refuse replaces=ann looked-up",
	"room book savoy 450 keep swaps=ann",
	"room book no-suite 900 refuse replaces=ann",
	"room:bob book inn 210 refuse",
	"room:bob book lodge 150 refuse replaces=ann",
	"room:bob book lodge 150 refuse swaps=ann looked-up",
	"room add night 100 refuse of=ann",
	"room add night 100 refuse of=ann looked-up",
	"room cancel-named",
	"room book savoy 450 refuse",
	"payment charge amex total refuse replaces=",
	"payment hold hold 900 replace",
	"payment capture capture total refuse of=",
	"payment refund refund 20 refuse of=",
	"payment cancel-named",
)

var plainMoves = parseMoves(
	"room book ritz 300 replace",
	"payment:card charge visa total replace",

	"room book savoy 450 replace",
	"room book no-suite 900 replace",
	"room cancel",
	"mail:ann unspecified hello 0 refuse plain",
	"mail:ann unspecified welcome 0 refuse plain after=room",
	"mail:bob unspecified no-invitation 0 refuse after=room",
	"text unspecified sorry 0 refuse plain after=payment#back",
	"parcel book stamp 5 refuse plain",
	"payment:shop refund back 20 refuse outside",
	"payment:shop refund no-back 30 refuse outside",
	"payment:shop refund rest 490 refuse outside",
)

// pasts are what a finished step has done before: nothing, a room, or a paid room.
func (calls menu) pasts() [][]*move { return [][]*move{nil, calls[:1], calls[:2]} }

// programs returns every program of so many calls. One cancels only a kind that it has asked for.
func (calls menu) programs(length int) (all [][]*move) {
	if length == 0 {
		return [][]*move{nil}
	}
	for _, start := range calls.programs(length - 1) {
		for _, m := range calls {
			if !m.cancels || slices.ContainsFunc(start, func(earlier *move) bool { return earlier.kind == m.kind && !earlier.cancels }) {
				all = append(all, append(slices.Clip(start), m))
			}
		}
	}
	return all
}

// A loopStyle is how a program mails the items of a list.
type loopStyle struct {
	stated   bool
	reworded bool // A model words each mail anew, so the calls keep what stands.
	plain    bool // Its provider keeps an effect that is left out.
	byDate   bool // The items have one subject, and differ in their spans.
}

var loopStyles = []loopStyle{{}, {reworded: true}, {byDate: true}, {stated: true}, {stated: true, reworded: true}, {stated: true, byDate: true}, {plain: true}, {plain: true, byDate: true}}

func (style loopStyle) item(n int, declined bool) *move {
	name := when(declined, "no-") + "mail" + strconv.Itoa(n)
	m := &move{name: name, kind: "mail", subject: "user" + strconv.Itoa(n), what: name, inLoop: style.stated, plain: style.plain, ifDiffers: v1.IfDiffers_IF_DIFFERS_REFUSE}
	if style.reworded {
		m.reworded, m.ifDiffers = true, v1.IfDiffers_IF_DIFFERS_KEEP
	}
	if style.byDate {
		m.subject, m.span = "ann", &v1.Span{From: int64(n), To: int64(n + 1)}
	}
	return m
}

// lists returns the loops over so many items, with every choice of those that are declined.
func (style loopStyle) lists(items int) (all [][]*move) {
	for declines := range 1 << items {
		var list []*move
		for n := range items {
			list = append(list, style.item(n, declines>>n&1 != 0))
		}
		all = append(all, list)
	}
	return all
}

// laterLists returns what a retry may read in a list's place: the same, or that with an item fewer, more or exchanged.
func (style loopStyle) laterLists(list []*move) [][]*move {
	all := [][]*move{list}
	for i := range len(list) + 1 {
		all = append(all, slices.Insert(slices.Clone(list), i, style.item(len(list), false)))
		if i < len(list) {
			all = append(all, slices.Delete(slices.Clone(list), i, i+1), slices.Replace(slices.Clone(list), i, i+1, style.item(len(list), false)))
		}
	}
	return all
}

// seatFallback asks for seat 12A, or else for 14C. Its subjects make it look like a loop.
func seatFallback(kind string) *move {
	seat := func(what string) *move {
		return &move{name: what, kind: kind, subject: strings.TrimPrefix(what, "no-"), what: what, ifDiffers: v1.IfDiffers_IF_DIFFERS_REFUSE}
	}
	first := seat("no-12a")
	first.orElse = seat("14c")
	return first
}
