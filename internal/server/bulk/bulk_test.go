package bulk

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineServesInOrderAndForgetsWhoeverStopsAsking(t *testing.T) {
	var line Line[string]
	tick := func(asking ...string) (going []string) {
		line.Tick()
		return slices.DeleteFunc(asking, func(id string) bool { return !line.Turn(id, 2) })
	}
	tick("a", "b", "c")
	if going := tick("d", "c", "b", "a"); !slices.Equal(going, []string{"b", "a"}) {
		t.Errorf("%v go", going)
	}
	tick("d", "c", "b")
	if going := tick("a", "d", "c", "b"); !slices.Equal(going, []string{"c", "b"}) {
		t.Errorf("after a has left and come again, %v go", going)
	}
}

func TestAWaitCountsOnlySilenceButNotForEver(t *testing.T) {
	w := WaitFrom(time.Hour)
	got := []time.Duration{
		w.Silence(time.Hour+time.Second, false),
		w.Silence(time.Hour+50*time.Second, true),
		w.Silence(time.Hour+53*time.Second, false),
		w.Silence(time.Hour+70*time.Second, true),
	}
	if want := []time.Duration{time.Second, 0, 3 * time.Second, 20 * time.Second}; !slices.Equal(got, want) {
		t.Errorf("the silences are %v", got)
	}
}

// trickle answers with a byte after each of some pauses.
type trickle struct {
	ctx    context.Context
	pauses []time.Duration
}

func (s *trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	s.ctx = r.Context()
	return &http.Response{Body: io.NopCloser(s)}, nil
}

func (s *trickle) Read([]byte) (int, error) {
	if len(s.pauses) == 0 {
		return 0, io.EOF
	}
	select {
	case <-time.After(s.pauses[0]):
		s.pauses = s.pauses[1:]
		return 1, nil
	case <-s.ctx.Done():
		return 0, context.Cause(s.ctx)
	}
}

func TestAWatchEndsOnlyAnAnswerThatHasFallenSilent(t *testing.T) {
	slow := slices.Repeat([]time.Duration{900 * time.Millisecond}, 100)
	for want, pauses := range map[error][]time.Duration{nil: slow, context.DeadlineExceeded: append(slow, 1100*time.Millisecond)} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := Watch(t.Context(), time.Second)
			defer stop()
			response, _ := Transport{&trickle{pauses: pauses}}.RoundTrip((&http.Request{}).WithContext(ctx))
			defer response.Body.Close()
			if read, err := io.ReadAll(response.Body); len(read) != len(slow) || !errors.Is(err, want) {
				t.Errorf("it read %d bytes: %v", len(read), err)
			}
		})
	}
}
