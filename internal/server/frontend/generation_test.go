package frontend

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestAStreamFromALaterGenerationHasNothingCarriedOut(t *testing.T) {
	f := start(t, setup{answer: answerAll})
	f.fake.directory.Store(&wire.Directory{Generation: 1 << 50})
	s, _ := f.upgrade()
	send := func(id, generation uint64) {
		_ = s.Send(append(frameOf(), wire.Encode(&v1.ExchangeRequest{Ops: []*v1.Op{read(id)}, Generation: generation})...))
	}
	send(1, 1<<50)
	for len(nextMessage(t, s).Results) == 0 {
	}
	submits := f.fake.submits.Load()
	send(2, 1<<50+1)
	var err error
	for err == nil {
		_, err = s.Receive()
	}
	if !strings.Contains(err.Error(), "missed a recovery") || f.fake.submits.Load() != submits {
		t.Errorf("it ended with %v, after %d more submits", err, f.fake.submits.Load()-submits)
	}
}
