package search

import (
	"bytes"
	"slices"

	"intentledger/internal/server/feed"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// A Search is one partition's part of one page.
type Search struct {
	Query
	Namespace string
	Indexed   bool // The store's index has all the stored tasks.
	// Sees says whose receipts may be searched. A match would otherwise tell a key what it may not read.
	Sees func(provider string) bool
}

// candidatesPerPage are read at once.
const candidatesPerPage = 32

// Run fills the page, and moves its place on.
func (s Search) Run(store taskstore.KeyedStore, tuning *ledger.Tuning, page *wire.SurveyPage) {
	at := page.Place.Replay
	tasks, next, narrowed := s.lookUp(store, at.Key)
	if !narrowed {
		tasks, next = taskstore.TasksFrom(store, s.Namespace, at.Key)
	}
	page.Place.Replay = feed.Walk(store, tuning, at, tasks, next, func(task *ledger.Task, from uint64, size int) uint64 {
		found := map[uint64]bool{}
		return task.Mentions(from, size, func(claim uint64, m ledger.Mention) {
			byWords := s.isInSubject(m.Subject) || s.isInKey(m.Key)
			if found[claim] || !byWords && !hasReference(m.Receipt, s.reference) {
				return
			}
			if shown := task.Mentioned(claim); byWords || s.Sees(shown.Provider) {
				page.Claims, found[claim] = append(page.Claims, shown), true
			}
		})
	})
	page.Place.Done = page.Place.Replay == nil
}

// lookUp is taskstore.TasksFrom for the tasks that the index names.
func (s Search) lookUp(store ledger.Store, from []byte) (tasks []ledger.Key, next []byte, narrowed bool) {
	if !s.Indexed {
		return nil, nil, false
	}
	name := wire.IndexName(s.Namespace)
	byWords, narrowedWords := candidates(store, name, termsOf(s.subjectWords))
	if !slices.Equal(s.keyWords, s.subjectWords) {
		byKey, narrowedKeys := candidates(store, name, termsOf(s.keyWords))
		byWords, narrowedWords = append(byWords, byKey...), narrowedWords && narrowedKeys
	}
	byReceipt, narrowedReferences := s.candidatesByReceipt(store, name)
	if !narrowedWords || !narrowedReferences {
		return nil, nil, false
	}
	for _, hash := range slices.Compact(slices.Sorted(slices.Values(append(byWords, byReceipt...)))) {
		first := taskstore.FirstKeyOf(hash)
		if bytes.Compare(first, from) < 0 && !bytes.HasPrefix(from, first) {
			continue
		}
		if len(tasks) >= candidatesPerPage {
			return tasks, first, true
		}
		for _, task := range taskstore.TasksOn(store, taskstore.RouteOfHash(hash)) {
			if task.Namespace == s.Namespace && taskstore.RoutingHash(task.Name) == hash && bytes.Compare(taskstore.TaskPrefix(task), from) >= 0 {
				tasks = append(tasks, task)
			}
		}
	}
	return tasks, nil, true
}

func (q Query) candidatesByReceipt(store ledger.Store, name string) (tasks []uint64, narrowed bool) {
	for _, term := range referenceTerms(q.reference) {
		having, ok := tasksWith(store, name, term)
		if !ok {
			return nil, false
		}
		tasks = append(tasks, having...)
	}
	return tasks, true
}

// mostTerms are looked up. The rest of a long query is only compared.
const mostTerms = 6

func termsOf(texts []string) (terms []uint32) {
	for _, text := range texts[:min(len(texts), mostTerms)] {
		terms = append(terms, termOf(text))
	}
	return terms
}
