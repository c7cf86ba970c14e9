package accounts

import (
	"cmp"
	"iter"
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
)

// A holding is one task's span in a slot account. Those of different tasks overlap only if one came unasked.
type holding struct {
	from, to int64
	task     string
}

func byStart(a, b holding) int {
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to), cmp.Compare(a.task, b.task))
}

func (h holding) show() *v1.SlotHolder {
	if h.from == math.MinInt64 && h.to == math.MaxInt64 {
		return &v1.SlotHolder{Task: h.task}
	}
	return &v1.SlotHolder{Task: h.task, From: &h.from, To: &h.to}
}

// A page has holdings in order. A traveller's fit the first, which costs one read. A meeting room's years do not,
// so the first page also lists the others.
type page struct {
	holdings []holding
	others   []pageRef
}

// A pageRef names the page of the holdings that start at first, or later but before the next page's first.
type pageRef struct {
	first int64
	reach int64 // None of them ends later.
}

// firstPage stands for the first of a pageRef that the first page would have.
const firstPage = math.MinInt64

const holdingsPerPage = 128

func (p *page) code(c *codec) {
	for i := range history.List(c, &p.holdings) {
		c.Int(&p.holdings[i].from)
		c.Int(&p.holdings[i].to)
		c.Alias(&p.holdings[i].task)
	}
	for i := range history.List(c, &p.others) {
		c.Int(&p.others[i].first)
		c.Int(&p.others[i].reach)
	}
}

func reachOf(list []holding) int64 {
	return slices.MaxFunc(list, func(a, b holding) int { return cmp.Compare(a.to, b.to) }).to
}

func (b *book) pageKey(name lineName, first int64) []byte {
	c := b.beginCount(familySlots)
	c.Alias(&name.task.Namespace)
	c.Alias(&name.Account)
	if first != firstPage {
		c.Int(&first)
	}
	return c.Buf
}

func (b *book) page(name lineName, first int64) (p page) {
	if c := history.Decoder(b.table.Get(b.pageKey(name, first))); c.Buf != nil {
		p.code(&c)
	}
	return p
}

func (b *book) putPage(name lineName, first int64, p page) {
	var c codec
	if len(p.holdings)+len(p.others) > 0 {
		c.Buf = make([]byte, 0, 48*len(p.holdings))
		p.code(&c)
	}
	b.table.Put(b.pageKey(name, first), c.Buf)
}

// overlapping yields the holdings that overlap a line's span, in order.
func (b *book) overlapping(name lineName) iter.Seq[holding] {
	return func(yield func(holding) bool) {
		yieldFrom := func(p page) bool {
			return !slices.ContainsFunc(p.holdings, func(h holding) bool { return h.from < name.To && name.From < h.to && !yield(h) })
		}
		head := b.page(name, firstPage)
		more := yieldFrom(head)
		for _, ref := range head.others {
			if more && ref.first < name.To && name.From < ref.reach {
				more = yieldFrom(b.page(name, ref.first))
			}
		}
	}
}

func (b *book) otherHolder(name lineName) (other holding, found bool) {
	for h := range b.overlapping(name) {
		if h.task != name.task.Name {
			return h, true
		}
	}
	return other, false
}

// setSlot adds a line's holding if it counts for anything, and otherwise takes it out.
func (b *book) setSlot(name lineName, counted count) {
	head, own := b.page(name, firstPage), holding{name.From, name.To, name.task.Name}
	i := len(head.others) - 1 // -1 is the first page.
	for i >= 0 && head.others[i].first > own.from {
		i--
	}
	list := head.holdings
	if i >= 0 {
		list = b.page(name, head.others[i].first).holdings
	}
	switch at, there := slices.BinarySearchFunc(list, own, byStart); {
	case counted.all > 0 && !there:
		list = slices.Insert(list, at, own)
	case counted.all == 0 && there:
		list = slices.Delete(list, at, at+1)
	}
	if cut := placeToSplit(list); cut > 0 {
		head.others = slices.Insert(head.others, i+1, pageRef{first: list[cut].from})
		b.setHoldings(name, &head, i+1, list[cut:])
		list = list[:cut]
	}
	b.setHoldings(name, &head, i, list)
	b.putPage(name, firstPage, head)
	if counted.asked == 0 {
		b.listIfOverlapping(name, counted.all > 0)
	}
}

// placeToSplit is 0 for a page that stays whole. Holdings that start together stay together.
func placeToSplit(list []holding) int {
	if len(list) <= holdingsPerPage {
		return 0
	}
	return slices.IndexFunc(list, func(h holding) bool { return h.from == list[len(list)/2].from })
}

// setHoldings leaves the first page for its caller to put.
func (b *book) setHoldings(name lineName, head *page, i int, list []holding) {
	if i < 0 {
		head.holdings = list
		return
	}
	if b.putPage(name, head.others[i].first, page{holdings: list}); len(list) == 0 {
		head.others = slices.Delete(head.others, i, i+1)
	} else {
		head.others[i].reach = reachOf(list)
	}
}

func (b *book) listIfOverlapping(name lineName, holds bool) {
	line := string(name.appendTo(nil))
	if !holds {
		b.table.Put(b.countKey(familyOverlap, line), nil)
	} else if _, overlaps := b.otherHolder(name); overlaps {
		b.table.Put(b.countKey(familyOverlap, line), present)
		b.host.Counts().Overruns++
	}
}
