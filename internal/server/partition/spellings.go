package partition

import (
	"time"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A task from below level 7 may have a name that is not in NFC. Its NFC form hashes to another partition, and would begin a second task.
// So each partition goes through its names, and has those forms reserved. The record of the time served notes that, and a restore forgets it.
// It does so at level 7, and again at level 8: a leader of 0.9.0 may have answered that a name was reserved when it was not.

// A spellingSweep is a leader's progress through the names.
type spellingSweep struct {
	level uint32 // The cluster's when it began.
	from  *wire.NamePlace
	at    time.Duration // When the next page may be read.
	out   int           // The page's read, and then its commands that have no answer yet.
	done  bool
}

const (
	spellingsPerPage = 32
	spellingsPause   = 250 * time.Millisecond
)

// spellingsReservedAt is the level at which the last whole sweep began, or 0.
func (l *leadership) spellingsReservedAt() uint32 {
	if l.spellings.done {
		return max(l.spellings.level, l.served.GetSpellingsReservedAt())
	}
	return l.served.GetSpellingsReservedAt()
}

func (l *leadership) sweepSpellings(now time.Duration) {
	s, level := &l.spellings, min(l.host.Level(), wire.EvidenceLevel)
	if level < wire.StatedLevel || l.spellingsReservedAt() >= level || s.out > 0 || now < s.at {
		return
	}
	if s.level < level {
		*s = spellingSweep{level: level}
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
