package partition

import (
	"errors"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/search"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// The store orders tasks by a hash of their names, and an index by name would slow every new task.
// So a search goes through the keys, a page at a time and beside the loop.

const (
	// A page holds the state's lane for a few milliseconds.
	keysPerNamePage = 16_384
	// mostNameSearches bounds how long searches can keep a save waiting for that lane.
	mostNameSearches = 4
)

func (p *Partition) searchNames(q *call.Request) {
	if p.nameSearches == mostNameSearches {
		q.Answer(&wire.Reply{Result: wire.Errorf(connect.CodeResourceExhausted, "too many searches of names are under way")})
		return
	}
	search := newNameSearch(strings.Clone(q.Command.Namespace), q.Command.GetReview().GetNames().CloneVT())
	for task := range p.tasks.UnsavedKeys() {
		search.consider(task)
	}
	p.nameSearches++
	var err error
	p.replica.ReadStore(func(store *storage.GroupState) { err = search.readStored(store.ScanKeys, keysPerNamePage) }, func() {
		p.nameSearches--
		if err != nil {
			q.Answer(&wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "partition %d: %v", p.replica.Group(), err)})
			return
		}
		q.Answer(&wire.Reply{Result: &v1.Result{}, Review: &wire.ReviewReply{Names: search.page}})
	})
}

// A nameSearch gathers one page.
type nameSearch struct {
	namespace string
	query     *wire.NameQuery
	words     []string // Those of query.Contains, in their searchable form.
	page      *wire.NamePage
}

func newNameSearch(namespace string, query *wire.NameQuery) *nameSearch {
	return &nameSearch{namespace, query, strings.Fields(search.Fold(query.Contains)), &wire.NamePage{}}
}

func (s *nameSearch) matches(task ledger.Key) bool {
	isVisible := s.query.EveryNamespace && !ledger.IsAccount(task) || task.Namespace == s.namespace
	if !isVisible || s.query.OnlyUncomposed && ledger.ReserveComposedName(task) == nil || !strings.HasPrefix(task.Name, s.query.Prefix) {
		return false
	}
	name := search.Fold(task.Name)
	return !slices.ContainsFunc(s.words, func(word string) bool { return !strings.Contains(name, word) })
}

func (s *nameSearch) consider(task ledger.Key) {
	if !s.matches(task) {
		return
	}
	offset := taskstore.RoutingHash(task.Name) - s.query.FirstHash
	if offset < s.query.From.GetOffset() || s.isBeyondPage(offset) {
		return
	}
	place := &wire.NamePlace{Offset: offset, Namespace: strings.Clone(task.Namespace), Name: strings.Clone(task.Name)}
	if place.Compare(s.query.From) >= 0 {
		s.page.Tasks = append(s.page.Tasks, place)
	}
	if limit := int(s.query.Limit); len(s.page.Tasks) > 2*limit {
		s.page.Trim(limit)
	}
}

func (s *nameSearch) isBeyondPage(offset uint64) bool {
	return s.page.Next != nil && offset > s.page.Next.Offset
}

// readStored completes the page. It leaves damage to those who can mend it.
func (s *nameSearch) readStored(scanKeys func(lo, hi []byte, visit func(key []byte) bool), mostKeys int) (err error) {
	defer func() {
		cause := recover()
		if err, _ = cause.(error); cause != nil && !errors.Is(err, storage.ErrDamaged) {
			panic(cause)
		}
	}()
	first := s.query.FirstHash
	start := first + min(s.query.From.GetOffset(), math.MaxUint64-first)
	var last ledger.Key
	keys, lastOffset := 0, uint64(0)
	scanKeys(taskstore.FirstKeyOf(start), []byte{taskstore.TaskTag + 1}, func(key []byte) bool {
		offset := taskstore.RoutingHashOf(key) - first
		keys++
		// A page ends between two hashes, since the tasks of one hash are not stored in the order of places.
		if keys > mostKeys && offset != lastOffset {
			s.page.EndBy(&wire.NamePlace{Offset: offset})
			return false
		}
		if task, isTask := taskstore.ParseTaskKey(key); isTask && task != last {
			s.consider(task)
			last = task
		}
		lastOffset = offset
		return !s.isBeyondPage(offset)
	})
	s.page.Trim(int(s.query.Limit))
	return nil
}
