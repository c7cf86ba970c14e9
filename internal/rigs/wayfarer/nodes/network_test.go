package nodes

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"
)

func TestACutHoldsOnlyTheTrafficThatCrossesIt(t *testing.T) {
	n, err := newNetwork(3)
	if err != nil {
		t.Fatal(err)
	}
	defer n.close()
	node0, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer node0.Close()
	received := make(chan string)
	go func() {
		for {
			conn, err := node0.Accept()
			if err != nil {
				return
			}
			all, _ := io.ReadAll(conn)
			conn.Close()
			received <- string(all)
		}
	}()
	front := n.front(0, node0.Addr().String())
	send := func(from int) string {
		conn, err := net.Dial("tcp", front)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		text := fmt.Sprintf("intentledger/1 %s\nfrom %d", n.listeners[from].Addr(), from)
		fmt.Fprint(conn, text)
		return text
	}

	heal := n.cut([]int{0, 1})
	held := send(2)
	if want, got := send(1), <-received; got != want {
		t.Errorf("within a side, got %q", got)
	}
	select {
	case got := <-received:
		t.Fatalf("%q crossed the cut", got)
	case <-time.After(100 * time.Millisecond):
	}
	if heal(); <-received != held {
		t.Error("what was held did not arrive whole")
	}
}
