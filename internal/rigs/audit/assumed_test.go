package audit_test

import (
	"testing"

	"intentledger/internal/rigs/audit"
)

var mail = audit.Intent{First: 1}

// assume lists A as assumed, and finishes a step that counts on it.
func (s *scene) assume(provider int) {
	s.claim("A", provider)
	s.list = append(s.list, audit.Entry{Token: audit.TokenOf("A"), Assumed: mail})
	s.add("", audit.Event{What: audit.Relied, Intent: mail})
	s.finish()
}

func TestAssumedCalls(t *testing.T) {
	judgeAll(t, map[string]verdict{
		"an assumed call that never came": {play: func(s *scene) { s.assume(post) }},
		"an assumed call that comes late": {play: func(s *scene) {
			s.assume(post)
			s.book("A", post, mail, true)
		}},
		"assumed with no order": {play: func(s *scene) { s.assume(guesthouse) }, want: counts{audit.NonlinearizableReads: 1}},
		"assumed, and sent again": {play: func(s *scene) {
			s.book("A", post, mail, false)
			s.effect("B", mail)
			s.assume(post)
		}, want: counts{audit.Duplicates: 1}},
		"lost, and not marked": {play: func(s *scene) {
			s.claim("A", post)
			s.commit(audit.Adopt, "A")
			s.finish()
		}, want: counts{audit.Lost: 1, audit.NonlinearizableReads: 1}},
	})
}
