package frontend

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestEveryStreamHearsOfASilentMemberThoughNothingIsOutstanding(t *testing.T) {
	f := start(t, setup{answer: answerAll})
	streams := []*clientStream{f.open(""), f.open("")}
	for _, s := range streams {
		s.send(read(1))
		s.results(1)
	}
	f.eventually("no writer runs", func() bool {
		return goroutinesIn("write") == 0
	})

	f.fake.replaced <- "n2:7400"
	for _, s := range streams {
		var message v1.ExchangeResponse
		for len(message.Silent) == 0 {
			if err := s.RecvMsg(&message); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(message.Silent, []string{"n2:7400"}) {
			t.Fatalf("got %v", &message)
		}
	}
}

func TestAStreamThatOpensJustAfterTheNewsHearsItToo(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	f.eventually("a later stream is told", func() bool {
		earlier, _ := f.upgrade()
		_ = earlier.Send(frameOf(read(1)))
		nextMessage(t, earlier)
		f.fake.replaced <- "n2:7400"
		for len(nextMessage(t, earlier).Silent) == 0 {
		}
		s, _ := f.upgrade()
		_ = s.Send(frameOf(read(1))) // So a keep-alive comes, if nothing else does.
		return slices.Contains(nextMessage(t, s).Silent, "n2:7400")
	})
}
