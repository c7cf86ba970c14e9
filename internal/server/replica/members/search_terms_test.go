package members

import (
	"testing"

	"intentledger/internal/server/wire"
)

func TestALearnerThatIsMerelyAheadKeepsNoVoterFromCampaigning(t *testing.T) {
	const voter, learner, ownTerm, recoveredTerm = 2, 5, 4, 4 + 1<<16
	config := &wire.Config{Voters: []uint64{1, voter, 3}, Learners: []*wire.Learner{{Id: learner}}}
	for _, c := range []struct {
		reporter, term uint64
		want           bool
	}{{learner, ownTerm + 1, true}, {learner, recoveredTerm, false}, {voter, ownTerm + 1, false}, {voter, ownTerm, true}} {
		s := NewSearch(1, &wire.Placement{})
		s.Note(1, &wire.Report{Config: config, Last: &wire.Position{Term: ownTerm}})
		s.Note(c.reporter, &wire.Report{Config: config, Last: &wire.Position{Term: c.term}})
		if s.HasLatestTerm() != c.want {
			t.Errorf("%+v: it is not so", c)
		}
	}
}
