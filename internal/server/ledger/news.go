package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// news stands in for all that listens to an Env, while a Guard runs a command. It passes on what it has heard only
// once that command has ended well.
type news struct {
	task      *Task
	listeners // The Env's own.

	observed []observed
	mentions []Mention
	others   []func() // What few commands have to tell.
	batch    *[]byte  // The feed's events are added at once, and cut off again.
	batchWas int
	batchOf  func(namespace string) *[]byte // noteBatch, which would otherwise be allocated for each command.
}

type listeners struct {
	observer Observer
	accounts AccountListener
	indexer  Indexer
	feed     func(namespace string) *[]byte
}

// An observed is one call of an Observer.
type observed struct {
	kind    factKind
	leaseMs uint32
	epoch   uint64
	claim   ClaimView // Of an attempt, only its Step.
}

func (n *news) intercept(t *Task) {
	e := t.env
	n.task, n.listeners = t, listeners{e.Observer, e.Accounts.Listener, e.Indexer, e.Batch}
	if n.batchOf == nil {
		n.batchOf = n.noteBatch
	}
	if e.Observer != nil {
		e.Observer = n
	}
	if e.Accounts.Listener != nil {
		e.Accounts.Listener = n
	}
	if e.Indexer != nil {
		e.Indexer = n
	}
	if e.Batch != nil {
		e.Batch = n.batchOf
	}
}

func (n *news) stopIntercepting() {
	e := n.task.env
	e.Observer, e.Accounts.Listener, e.Indexer, e.Batch = n.observer, n.accounts, n.indexer, n.feed
}

func (n *news) deliver() {
	for i := range n.observed {
		switch o := &n.observed[i]; o.kind {
		case factBegan:
			n.observer.AttemptBegan(n.task, o.claim.Step, o.epoch, o.leaseMs)
		case factEnded:
			n.observer.AttemptEnded(n.task, o.claim.Step, o.epoch)
		default:
			n.observer.ClaimMoved(n.task, o.claim)
		}
	}
	for _, m := range n.mentions {
		n.indexer.Mentioned(n.task.key, m)
	}
	for _, tell := range n.others {
		tell()
	}
	n.forget()
}

func (n *news) discard() {
	if n.batch != nil {
		*n.batch = (*n.batch)[:n.batchWas]
	}
	n.forget()
}

func (n *news) forget() {
	n.task, n.observed, n.mentions, n.others, n.batch = nil, emptied(n.observed), emptied(n.mentions), nil, nil
}

// emptied keeps a list's memory, unless one large command has needed it.
func emptied[T any](list []T) []T {
	const mostKept = 64
	if clear(list); cap(list) > mostKept {
		return nil
	}
	return list[:0]
}

func (n *news) AttemptBegan(_ *Task, step string, epoch uint64, leaseMs uint32) {
	n.observed = append(n.observed, observed{factBegan, leaseMs, epoch, ClaimView{Step: step}})
}

func (n *news) AttemptEnded(_ *Task, step string, epoch uint64) {
	n.observed = append(n.observed, observed{factEnded, 0, epoch, ClaimView{Step: step}})
}

func (n *news) ClaimMoved(_ *Task, c ClaimView) {
	n.observed = append(n.observed, observed{kind: factMoved, claim: c})
}

func (n *news) PositionMoved(task Key, place Place, before, after int64) {
	n.others = append(n.others, func() { n.accounts.PositionMoved(task, place, before, after) })
}

func (n *news) AccountSet(namespace string, settings *v1.SetAccountRequest) {
	n.others = append(n.others, func() { n.accounts.AccountSet(namespace, settings) })
}

func (n *news) PeriodsBegan(namespace, account string, starts []*wire.PeriodStart) {
	n.others = append(n.others, func() { n.accounts.PeriodsBegan(namespace, account, starts) })
}

func (n *news) Mentioned(_ Key, m Mention) { n.mentions = append(n.mentions, m) }

func (n *news) Erased(task Key) { n.others = append(n.others, func() { n.indexer.Erased(task) }) }

func (n *news) noteBatch(namespace string) *[]byte {
	batch := n.feed(namespace)
	if batch != nil && n.batch == nil {
		n.batch, n.batchWas = batch, len(*batch)
	}
	return batch
}
