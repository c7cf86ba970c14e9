package partition

import (
	"time"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A task from below level 7 may have a name that is not in NFC. Its NFC form hashes to another partition, and would begin a second task.
// So each partition goes through its names once, and has those forms reserved. The record of the time served notes that, and a restore forgets it.

// A spellingSweep is a leader's progress through the names.
type spellingSweep struct {
	from *wire.NamePlace
	at   time.Duration // When the next page may be read.
	out  int           // The page's read, and then its commands that have no answer yet.
	done bool
}

const (
	spellingsPerPage = 32
	spellingsPause   = 250 * time.Millisecond
)

func (l *leadership) sweepSpellings(now time.Duration) {
	s := &l.spellings
	if s.done || l.served.GetSpellingsReserved() || s.out > 0 || now < s.at || l.host.Level() < wire.StatedLevel {
		return
	}
	search := newNameSearch("", &wire.NameQuery{From: s.from, Limit: spellingsPerPage, EveryNamespace: true, OnlyUncomposed: true})
	for task := range l.tasks.UnsavedKeys() {
		search.consider(task)
	}
	var err error
	s.out = 1
	l.replica.ReadStore(func(store *storage.GroupState) { err = search.readStored(store.ScanKeys, keysPerNamePage) }, func() {
		if l.lead == l {
			l.reserveSpellings(search.page, err == nil)
		}
	})
}

// reserveSpellings has a page read again unless all of its names were reserved.
func (l *leadership) reserveSpellings(page *wire.NamePage, whole bool) {
	s := &l.spellings
	ended := func() {
		if s.out--; s.out > 0 {
			return
		}
		if s.at = l.host.Now() + spellingsPause; whole {
			s.from, s.done = page.Next, page.Next == nil
		}
	}
	s.out += len(page.Tasks)
	for _, task := range page.Tasks {
		reserve := ledger.ReserveComposedName(ledger.Key{Namespace: task.Namespace, Name: task.Name})
		l.sendFor(reserve.GetReview().Task(), reserve, func(reply *wire.Reply) {
			whole = whole && reply.GetResult().GetError() == nil
			ended()
		})
	}
	ended()
}
