package ledger

import (
	"cmp"

	"intentledger/internal/server/ledger/history"
)

// details are the part of a status that few claims have. Statuses share them, so they are replaced and never changed.
type details struct {
	own           int64 // The amount of its call, if that is stated, or if it is an amendment that has turned up late.
	held          int64
	opened        offset // Its last fact from before entries, if money had moved by then.
	reportedID    uint32 // A hash of the receipt that its provider first reported.
	failedCancels uint32
	assumedBy     string // See assumed.go. It is stored from level 7 on.
	strictDetails
}

// strictDetails are stored from level 6 on.
type strictDetails struct {
	overdrawn  int64   // How much more its sale has given back than it has taken.
	events     string  // See sale_events.go.
	returned   int64   // What a cancellation gave back before the rest of it failed.
	sent       int64   // The amount with which its call left, if its tool has given another since.
	stakes     *stakes // In place of its grant's. See restake.
	madeAtMs   int64   // When an imported call was made, if its import said so.
	undoneAtMs int64   // When a COMPENSATED effect was cancelled, if movedMs does not say.
	share      int64   // What its budget keeps for its replacement, if that is more than its own amount.
}

// These are bits of the stored number of failed cancels.
const storesStrictDetails, storesAssumedBy = 1 << 32, 1 << 33

func (d *details) code(c *codec, holder offset) {
	c.Int(&d.own)
	c.Int(&d.held)
	c.Ref(&d.opened, holder)
	history.Number(c, &d.reportedID)
	stored := uint64(d.failedCancels) | storesStrictDetails*uint64(count(d.strictDetails != strictDetails{})) | storesAssumedBy*uint64(count(d.assumedBy != ""))
	c.Uint(&stored)
	d.failedCancels = uint32(stored)
	if stored&storesStrictDetails != 0 {
		c.Int(&d.overdrawn)
		c.Text(&d.events)
		c.Int(&d.returned)
		c.Int(&d.sent)
		c.Int(&d.madeAtMs)
		c.Int(&d.undoneAtMs)
		list := *cmp.Or(d.stakes, new(stakes))
		if list.code(c); c.Reading && len(list) > 0 {
			d.stakes = &list
		}
		c.Int(&d.share)
	}
	if stored&storesAssumedBy != 0 {
		c.Text(&d.assumedBy)
	}
}

func (s *status) details() details {
	if s.rare == nil {
		return details{}
	}
	return *s.rare
}

func (s *status) editDetails(edit func(*details)) {
	edited := s.details()
	if edit(&edited); edited != s.details() {
		s.rare = new(edited)
	}
}
