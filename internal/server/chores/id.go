package chores

import (
	"fmt"
	"strconv"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A choreID names one handing out of one chore. It is written
//
//	token.mark.term.serial.term.serial
//
// It holds its claim's token, so its mark says nothing about any other claim.
type choreID struct {
	token string
	mark  string
	offer stamp // the Tracker's
	batch stamp // the Queue's
}

// A stamp is unique among those of one partition's leaders.
type stamp struct{ term, serial uint64 }

// These are the marks of checks. A cancellation has a ledger.CancelMark.
const (
	markNone        = "n"
	markPastBound   = "b"
	markLastRecheck = "l"
)

func (id choreID) String() string {
	return fmt.Sprintf("%s.%s.%d.%d.%d.%d", id.token, id.mark,
		id.offer.term, id.offer.serial, id.batch.term, id.batch.serial)
}

// parseID returns the zero id, which matches no chore, for anything malformed.
func parseID(text string) choreID {
	parts := strings.SplitN(text, ".", 6)
	if len(parts) != 6 {
		return choreID{}
	}
	var n [4]uint64
	for i := range n {
		var err error
		if n[i], err = strconv.ParseUint(parts[2+i], 10, 64); err != nil {
			return choreID{}
		}
	}
	return choreID{parts[0], parts[1], stamp{n[0], n[1]}, stamp{n[2], n[3]}}
}

// idOf returns the id of the chore that a finding answers, if it answers one of its own claim's.
func idOf(f *v1.Finding) (choreID, bool) {
	id := parseID(f.ChoreId)
	return id, !f.Manual && id.token != "" && id.token == f.Token
}

// Settlement pairs a finding with the marks in its chore's id.
func Settlement(f *v1.Finding) *wire.Settlement {
	id, ok := idOf(f)
	foundEnded := ok && strings.HasPrefix(id.mark, ledger.CancelMark(0)) && f.Outcome == v1.Outcome_OUTCOME_ENDED
	if foundEnded {
		// It found nothing left to undo. ENDED alone could be of one part of an amended effect,
		// and would leave that CANCELLING for ever.
		f = f.CloneVT()
		f.Outcome, f.Amount = v1.Outcome_OUTCOME_CANCELLED, nil
	}
	return &wire.Settlement{
		Finding:     f,
		FoundEnded:  foundEnded,
		PastBound:   ok && id.mark == markPastBound,
		LastRecheck: ok && id.mark == markLastRecheck,
	}
}
