package search

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/feed"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

type record struct{ key, value []byte }

// A memory is a store.
type memory struct{ records []record }

func (m *memory) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(m.records, key, func(r record, key []byte) int { return bytes.Compare(r.key, key) })
}

func (m *memory) span(lo, hi []byte) (from, to int) {
	from, _ = m.find(lo)
	to, _ = m.find(hi)
	return from, to
}

func (m *memory) Get(key []byte) []byte {
	if i, there := m.find(key); there {
		return slices.Clone(m.records[i].value)
	}
	return nil
}

func (m *memory) Put(key, value []byte) {
	m.Delete(key)
	i, _ := m.find(key)
	m.records = slices.Insert(m.records, i, record{slices.Clone(key), append([]byte{}, value...)})
}

func (m *memory) PutLasting(key []byte, parts [][]byte) { m.Put(key, slices.Concat(parts...)) }
func (m *memory) Delete(key []byte)                     { m.Erase(key, append(slices.Clip(key), 0)) }

func (m *memory) Erase(lo, hi []byte) {
	from, to := m.span(lo, hi)
	m.records = slices.Delete(m.records, from, to)
}

func (m *memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	for from, to := m.span(lo, hi); from < to && visit(m.records[from].key, m.records[from].value); {
		from++
	}
}

func (m *memory) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	for from, to := m.span(lo, hi); from < to && visit(m.records[to-1].key, m.records[to-1].value); {
		to--
	}
}

func (m *memory) ScanKeys(lo, hi []byte, visit func(key []byte) bool) {
	m.Scan(lo, hi, func(key, _ []byte) bool { return visit(key) })
}

const namespace = "travel"

// A leader has one partition to itself.
type leader struct {
	memory
	feeds   feed.Feeds
	version uint64
}

func (l *leader) save() {
	l.feeds.Seal(nil, 0)
	l.feeds.Save(l)
	l.feeds.Saved()
}

func (l *leader) setIndex(keepMs uint64) {
	l.version++
	l.feeds.Judge(nil, &wire.FeedChange{Head: &wire.FeedHead{Namespace: wire.IndexName(namespace), KeepMs: keepMs, Version: l.version}}, 0)
	l.save()
}

func (l *leader) tend(tuning *ledger.Tuning) {
	f, env := l.feeds.Index(namespace), &ledger.Env{Tuning: tuning, Level: wire.StatedLevel}
	for l.save(); NextStep(f, env, true) != nil; l.save() {
		l.feeds.Judge(nil, NextStep(f, env, true)(l, nil, f.Stored()), 0)
	}
}

func trip(i int) ledger.Key { return ledger.Key{Namespace: namespace, Name: fmt.Sprint("trip-", i)} }

func mentions(i int) (subject string, receipt []byte) {
	return fmt.Sprintf("Ann%d Family%d", i%1000, i/3), fmt.Appendf(nil, `{"id": "HX-%d"}`, 100_000+i)
}

func (l *leader) book(i int) {
	subject, receipt := mentions(i)
	l.bookWith(i, subject, receipt)
}

func (l *leader) bookWith(i int, subject string, receipt []byte, refunds ...string) {
	task := ledger.New(&ledger.Env{Store: l, Indexer: Indexer{&l.feeds}}, trip(i))
	apply := func(request any) *v1.Result {
		op := wire.OpOf(request)
		if bad := ledger.Prepare(op); bad != nil {
			panic(bad.Message)
		}
		return task.Apply(wire.ForOp(namespace, op), 1e12, true).Result
	}
	attempt := apply(&v1.BeginRequest{Task: trip(i).Name, Step: "hotel", AttemptId: "a"}).GetBegin().Attempt
	claim := apply(&v1.ClaimRequest{Attempt: attempt, ClaimId: "c", Provider: "hotels", Intent: &v1.Intent{Kind: "lodging", Subject: subject}, Amount: 300})
	apply(&v1.CommitRequest{Attempt: attempt, Token: claim.GetClaim().Claim.Token, Receipt: receipt, Finish: true})
	for _, id := range refunds {
		terms := &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND, Key: id}
		apply(&v1.ReportRequest{Task: trip(i).Name, Token: claim.GetClaim().Claim.Token, Outcome: v1.Report_REPORT_CONFIRMED, Amount: new(int64(80)), Terms: terms})
	}
	task.Save(l)
	l.save()
}

func (l *leader) search(text string, indexed bool) (tasks []string, pages int) {
	page := &wire.SurveyPage{Place: &wire.FeedPlace{Replay: &wire.ReplayPlace{}}}
	for ; !page.Place.Done; pages++ {
		Search{NewQuery(text), namespace, indexed, func(string) bool { return true }}.Run(l, nil, page)
	}
	for _, c := range page.Claims {
		tasks = append(tasks, c.Task)
	}
	return slices.Sorted(slices.Values(tasks)), pages
}

func (l *leader) indexNames(task ledger.Key) (named bool) {
	l.Scan([]byte("f"), []byte("g"), func(_, value []byte) bool {
		named = bytes.Contains(value, binary.BigEndian.AppendUint64(nil, taskstore.RoutingHash(task.Name)))
		return !named
	})
	return named
}

func TestAnIndexFindsWhatReadingEveryTaskDoes(t *testing.T) {
	l := &leader{}
	for i := range 1500 {
		if l.book(i); i == 600 {
			l.setIndex(1)
		} else if i > 700 && i < 1400 {
			l.tend(&ledger.Tuning{IndexBatches: 100})
		}
	}
	for text, want := range map[string]int{"hx-100005": 1, "100650": 1, "101000": 1, "101499": 1, "PO-100005": 0, "ann499": 2, "FAMILY200": 3, "ann7 family2": 1, "family": 0, "…": 0} {
		read, _ := l.search(text, false)
		if found, pages := l.search(text, true); len(read) != want || !slices.Equal(found, read) || pages != 1 {
			t.Errorf("%q finds %v, and with the index %v in %d pages", text, read, found, pages)
		}
	}
}

func TestAnIndexForgetsErasedTasksAndAllWhenItIsOff(t *testing.T) {
	l := &leader{}
	l.setIndex(1)
	for i := range 50 {
		l.book(i)
		l.tend(&ledger.Tuning{IndexBatches: 20})
	}
	erased := []int{3, 25, 49} // The last is in no run yet.
	for _, i := range erased {
		Indexer{&l.feeds}.Erased(trip(i))
	}
	l.tend(nil)
	for i := range 50 {
		if l.indexNames(trip(i)) == slices.Contains(erased, i) {
			t.Errorf("the index names trip %d: %v", i, l.indexNames(trip(i)))
		}
	}
	l.book(50)
	if l.setIndex(0); l.indexNames(trip(0)) || l.indexNames(trip(50)) {
		t.Error("postings are left")
	}
}

func TestAReferenceIsFoundAsAPersonWouldQuoteIt(t *testing.T) {
	for text, receipt := range map[string]string{
		"order_44711":  `{"id": "order_44711"}`,
		"order-qxjzlm": `order-QXJZLM`,
		"44701":        `"Confirmation:\n44701"`,
		"QXJZLM":       `"PNR:\tQXJZLM"`,
		"Zürich/4471":  `"Z\u00fcrich\/4471"`,
		"t4471":        `C:\t4471`,
	} {
		l := &leader{}
		l.setIndex(1)
		l.bookWith(0, "", []byte(receipt))
		for _, indexed := range []bool{false, true} {
			if found, _ := l.search(text, indexed); len(found) != 1 {
				t.Errorf("%q does not find %s (with the index: %v)", text, receipt, indexed)
			}
		}
	}
}

func TestARefundIsFoundByItsKey(t *testing.T) {
	l := &leader{}
	l.bookWith(0, "", nil, "re_17")
	l.setIndex(1)
	l.tend(nil)
	l.bookWith(1, "Ann", nil, "re_18")
	for i, key := range []string{"re_17", "re_18"} {
		for _, indexed := range []bool{false, true} {
			if found, _ := l.search(key, indexed); !slices.Equal(found, []string{trip(i).Name}) {
				t.Errorf("%s finds %v (with the index: %v)", key, found, indexed)
			}
		}
	}
}

func TestTotalsKeepNoPartOfTheStoresBuffer(t *testing.T) {
	batch, page := wire.AppendFeedEvent(nil, &v1.FeedEvent{Provider: "bank", Currency: "eur", Paid: 5}), &wire.SurveyPage{}
	addUp(batch, &v1.ListSpendingRequest{}, page)
	if clear(batch); page.Totals[0].Provider != "bank" || page.Totals[0].Currency != "eur" {
		t.Errorf("the totals are %v", page.Totals)
	}
}

func TestFoldDropsStrokesToo(t *testing.T) {
	if got := Fold("Søren ŁUKASZ Yılmaz Zoë"); got != "soren lukasz yilmaz zoe" {
		t.Error(got)
	}
}

// BenchmarkAnEntryOfOneEffect is the work of a leader and two followers, with a tick. At the fleet's rate most entries are that small.
func BenchmarkAnEntryOfOneEffect(b *testing.B) {
	l, followers := &leader{}, make([]feed.Feeds, 2)
	l.setIndex(1)
	l.tend(nil)
	task, mention := trip(1), ledger.Mention{Subject: "ann o'neil", Receipt: []byte(`{"id": "ch_3Nk9", "pnr": "QXJZLM"}`)}
	env := &ledger.Env{Level: wire.StatedLevel}
	b.ReportAllocs()
	for items := [][]byte(nil); b.Loop(); {
		Indexer{&l.feeds}.Mentioned(task, mention)
		items = l.feeds.Seal(items[:0], 0)
		for i := range followers {
			_ = followers[i].Fold(items)
		}
		NextStep(l.feeds.Index(namespace), env, true)
	}
}

func TestANameOrAKeyIsFoundAsItWasTyped(t *testing.T) {
	l := &leader{}
	l.setIndex(1)
	for i, text := range []string{"Ka\u02bbiulani Kealoha", "O\u02bcNeil", "علی\u200cرضا", "Wolf\u00adgang"} {
		l.bookWith(2*i, text, nil)
		l.bookWith(2*i+1, "somebody", nil, text)
		l.tend(nil)
		for _, indexed := range []bool{false, true} {
			if found, _ := l.search(text, indexed); !slices.Equal(found, []string{trip(2 * i).Name, trip(2*i + 1).Name}) {
				t.Errorf("%+q finds %v; with the index: %v", text, found, indexed)
			}
		}
	}
}

// A new leader's store may be older than the one that the last page read, and end before the page's place in a task.
func TestAPlaceBeyondAStoredTaskCountsNoEntryAgain(t *testing.T) {
	l := new(leader)
	l.bookWith(0, "Ann", []byte("{}"), "r1")
	end := ledger.Open(&ledger.Env{Store: l}, trip(0)).End()
	for offset, counts := range map[uint64]bool{0: true, end: false, end + 100: false} {
		page := &wire.SurveyPage{Place: &wire.FeedPlace{Replay: &wire.ReplayPlace{Key: taskstore.TaskPrefix(trip(0)), Offset: offset}}}
		AddUpTasks(l, nil, namespace, &v1.ListSpendingRequest{}, 0, page)
		if !page.Place.Done || len(page.Totals) > 0 != counts {
			t.Errorf("from %d of %d bytes, the totals are %v and the place is %v", offset, end, page.Totals, page.Place)
		}
	}
}

func TestACallThatIsRecordedLaterCountsWhenItWasMade(t *testing.T) {
	const madeMs, cancelledMs, nowMs = 7e11, 8e11, 1e12
	l := new(leader)
	task := ledger.New(&ledger.Env{Store: l, Level: wire.StatedLevel, Held: true}, trip(0))
	token := task.Apply(wire.ForReview(namespace, &wire.Review{Kind: &wire.Review_Import{Import: &v1.ImportRequest{
		Task: trip(0).Name, Step: "hotel", Provider: "hotels", Intent: &v1.Intent{Kind: "lodging"}, Amount: 300, MadeAtMs: madeMs,
	}}}), nowMs, true).Result.GetResolve().GetClaim().GetToken()
	cancel := &v1.Finding{Task: trip(0).Name, Token: token, Outcome: v1.Outcome_OUTCOME_CANCELLED, Manual: true, MadeAtMs: cancelledMs}
	task.Apply(&wire.Command{Namespace: namespace, Kind: &wire.Command_Settlement{Settlement: &wire.Settlement{Finding: cancel}}}, nowMs, true)
	task.Save(l)
	for from, want := range map[int64]int64{madeMs: 300, cancelledMs: -300, nowMs: 0} {
		page := &wire.SurveyPage{Place: &wire.FeedPlace{Replay: &wire.ReplayPlace{}}}
		AddUpTasks(l, nil, namespace, &v1.ListSpendingRequest{FromMs: from, ToMs: from + 1}, 0, page)
		if total := append(page.Totals, nil)[0]; total.GetPaid() != want || want == 0 && total != nil {
			t.Errorf("the totals at %d are %v", from, page.Totals)
		}
	}
}

func TestAnErasedTaskIsMissedInThePeriodOfACallThatItRecordedLater(t *testing.T) {
	const madeMs, nowMs = 7e11, 1e12
	l := new(leader)
	task := ledger.New(&ledger.Env{Store: l, Level: wire.EvidenceLevel}, trip(0))
	review := func(atMs int64, r *wire.Review) { task.Apply(wire.ForReview(namespace, r), atMs, true) }
	review(nowMs, &wire.Review{Kind: &wire.Review_Import{Import: &v1.ImportRequest{
		Task: trip(0).Name, Step: "hotel", Provider: "hotels", Intent: &v1.Intent{Kind: "lodging"}, Amount: 300, MadeAtMs: madeMs,
	}}})
	review(nowMs, &wire.Review{Kind: &wire.Review_Close{Close: &v1.CloseTaskRequest{Task: trip(0).Name, RetentionMs: 1}}})
	review(nowMs+1000, &wire.Review{Kind: &wire.Review_Upkeep{Upkeep: trip(0).Name}})
	task.Save(l)
	for from, want := range map[int64]uint64{madeMs - 1: 0, madeMs: 1} {
		page := &wire.SurveyPage{Place: &wire.FeedPlace{Replay: &wire.ReplayPlace{}}}
		if AddUpTasks(l, nil, namespace, &v1.ListSpendingRequest{FromMs: from, ToMs: from + 1}, 0, page); page.ErasedTasks != want || !task.Shrunk() {
			t.Errorf("the period from %d misses %d erased tasks", from, page.ErasedTasks)
		}
	}
}
