package accounts

import (
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/wire"
)

// A limit is an account's settings, decoded.
type limit struct {
	*v1.SetAccountRequest
	namespace string
	// The rest is of the period that was last looked up. See periods.go.
	number, startMs, endMs int64
	logged                 bool
}

// mostDecodedLimits bounds the book's memory, since each customer may have an account.
const mostDecodedLimits = 1024

// limit is nil for an account that nobody has set.
func (b *book) limit(namespace, account string) *limit {
	key := b.settingsKey(namespace, account)
	if l := b.limits[string(key)]; l != nil {
		return l
	}
	record := b.table.Get(key)
	if record == nil {
		return nil
	}
	l := &limit{SetAccountRequest: &v1.SetAccountRequest{}, namespace: strings.Clone(namespace)}
	if err := l.UnmarshalVT(record); err != nil {
		panic(history.Corrupt("the settings of an account are malformed: %v", err))
	}
	if len(b.limits) == mostDecodedLimits {
		clear(b.limits)
	}
	b.limits[string(key)] = l
	return l
}

// A total is the sum of one period's lines.
type total struct{ all, asked budgets.Sum }

func totalOf(all, asked int64) total { return total{budgets.SumOf(all), budgets.SumOf(asked)} }

func (t *total) code(c *codec) {
	t.all.Code(c)
	t.asked.Code(c)
}

func (t *total) add(other total) {
	t.all.Add(other.all)
	t.asked.Add(other.asked)
}

func (b *book) totalKey(l *limit, unixMs int64) []byte {
	return b.limitKey(familyTotal, l, b.periodAt(l, unixMs))
}

func (b *book) limitKey(f family, l *limit, period int64) []byte {
	c := b.beginCount(f)
	c.Alias(&l.namespace)
	c.Alias(&l.Name)
	c.Int(&period)
	return c.Buf
}

func (b *book) total(l *limit, unixMs int64) (t total) {
	if c := history.Decoder(b.table.Get(b.totalKey(l, unixMs))); c.Buf != nil {
		t.code(&c)
	}
	return t
}

func (b *book) addToLimit(namespace string, place ledger.Place, change total) {
	l, unixMs := b.limit(namespace, place.Account), place.From*ledger.QuarterMs
	if l == nil {
		b.addUnsorted(namespace, place, change)
		return
	}
	t := b.total(l, unixMs)
	b.logPeriod(l)
	wasOver := t.all.Shown() > l.Limit
	var c codec
	if t.add(change); t != (total{}) {
		c.Buf = make([]byte, 0, 16)
		t.code(&c)
	}
	b.table.Put(b.totalKey(l, unixMs), c.Buf)
	isOver := t.all.Shown() > l.Limit
	if isOver != wasOver {
		b.listIfOver(l, unixMs)
	}
	if isOver && !wasOver {
		b.host.Counts().Overruns++
	}
}

func (b *book) lessWhatIsFreed(name lineName, ask *wire.AccountAsk) *wire.AccountAsk {
	for i, quarter := range ask.FreedQuarters {
		l := b.limit(name.task.Namespace, name.Account)
		if l != nil && b.periodAt(l, quarter*ledger.QuarterMs) == b.periodAt(l, name.From*ledger.QuarterMs) {
			ask = &wire.AccountAsk{Amount: max(ask.Amount-ask.FreedAmounts[i], 0), Currency: ask.Currency, FreedAmounts: ask.FreedAmounts}
		}
	}
	return ask
}

func (b *book) objectionOfLimit(name lineName, ask *wire.AccountAsk) *wire.AccountNo {
	l, unixMs := b.limit(name.task.Namespace, name.Account), name.From*ledger.QuarterMs
	if l == nil {
		return &wire.AccountNo{Because: wire.NoBecause_NO_BECAUSE_UNKNOWN}
	}
	var because wire.NoBecause
	switch t := b.total(l, unixMs); {
	case ask.Currency != "" && ask.Currency != l.Currency:
		because = wire.NoBecause_NO_BECAUSE_CURRENCY
	case ask.Amount == 0 || ask.Amount <= l.Limit-t.all.Shown():
		return nil
	case ask.Amount-t.asked.Shown() <= l.Limit-t.all.Shown():
		because = wire.NoBecause_NO_BECAUSE_CONTESTED
	default:
		because = wire.NoBecause_NO_BECAUSE_FULL
	}
	return &wire.AccountNo{Because: because, Account: b.show(l, unixMs)}
}

func (b *book) show(l *limit, unixMs int64) *v1.Account {
	t := b.total(l, unixMs)
	return &v1.Account{
		Name: l.Name, Limit: l.Limit, Currency: l.Currency, Period: l.Period, TimeZone: l.TimeZone, Version: l.Version,
		Used: t.all.Shown(), Asked: t.asked.Shown(), PeriodStartMs: l.startMs, PeriodEndMs: l.endMs, Recounting: b.recounting(),
	}
}

func (b *book) set(namespace string, settings *v1.SetAccountRequest) {
	key := b.settingsKey(namespace, settings.Name)
	delete(b.limits, string(key))
	b.table.Put(key, wire.Encode(settings))
	if waiting := b.unsorted(namespace, settings.Name); waiting != nil {
		b.table.Put(b.namedKey(familyUnsorted, namespace, settings.Name), nil)
		for _, q := range waiting {
			b.addToLimit(namespace, ledger.Place{Account: settings.Name, From: q.number, To: q.number}, q.total)
		}
	}
	if settings.Version > 1 {
		b.listIfOver(b.limit(namespace, settings.Name), b.host.UnixMs())
	}
}

// quarters are what tasks hold at an account with no calendar. Its settings may have been lost in a restore, or an
// import has named it too early. They go to their periods once it is set.
type quarters []quarter

type quarter struct {
	number int64
	total
}

func (list *quarters) code(c *codec) {
	for i := range history.List(c, (*[]quarter)(list)) {
		c.Int(&(*list)[i].number)
		(*list)[i].code(c)
	}
}

func (b *book) unsorted(namespace, account string) (list quarters) {
	decode(b.table.Get(b.namedKey(familyUnsorted, namespace, account)), list.code)
	return list
}

func (b *book) addUnsorted(namespace string, place ledger.Place, change total) {
	list := b.unsorted(namespace, place.Account)
	i := slices.IndexFunc(list, func(q quarter) bool { return q.number == place.From })
	if i < 0 {
		i, list = len(list), append(list, quarter{number: place.From})
	}
	list[i].add(change)
	b.table.Put(b.namedKey(familyUnsorted, namespace, place.Account), encode(list.code))
}
