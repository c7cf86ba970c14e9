package firm

import (
	"slices"
	"sync"

	"intentledger/client"
)

// itinerary is what a firm without the ledger knows of a trip: the results of its finished steps,
// and its providers' webhooks. Like any orchestrator, it learns nothing from an attempt that crashes.
type itinerary struct {
	mu       sync.Mutex
	standing []*client.Claim
	words    map[string]client.Report // by token
}

// update takes a finished step's result.
func (it *itinerary) update(made, gone []*client.Claim) {
	it.mu.Lock()
	defer it.mu.Unlock()
	it.standing = slices.DeleteFunc(it.standing, func(old *client.Claim) bool {
		same := func(c *client.Claim) bool { return c.Token == old.Token }
		return slices.ContainsFunc(gone, same) || slices.ContainsFunc(made, same)
	})
	it.standing = append(it.standing, made...)
}

func (it *itinerary) report(word client.Report) {
	it.mu.Lock()
	defer it.mu.Unlock()
	if it.words == nil {
		it.words = map[string]client.Report{}
	}
	it.words[word.Token] = word
}

// list leaves out what has failed.
func (it *itinerary) list() (standing []*client.Claim) {
	it.mu.Lock()
	defer it.mu.Unlock()
	for _, c := range it.standing {
		word, reported := it.words[c.Token]
		if word.Outcome != client.ReportEnded {
			c = c.CloneVT()
			c.Pending = c.Pending && !reported
			standing = append(standing, c)
		}
	}
	return standing
}
