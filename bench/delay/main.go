// Command delay is a TCP proxy that stands for a long link. It limits no bandwidth.
//
//	delay -round-trip 80ms LISTEN=TARGET...
package main

import (
	"flag"
	"log"
	"net"
	"slices"
	"strings"
	"time"
)

func main() {
	roundTrip := flag.Duration("round-trip", 80*time.Millisecond, "added to each exchange")
	flag.Parse()
	for _, pair := range flag.Args() {
		from, to, _ := strings.Cut(pair, "=")
		listener, err := net.Listen("tcp", from)
		if err != nil {
			log.Fatal(err)
		}
		go serve(listener, to, *roundTrip/2)
	}
	select {}
}

func serve(listener net.Listener, to string, oneWay time.Duration) {
	for {
		near, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		far, err := net.Dial("tcp", to)
		if err != nil {
			_ = near.Close()
			continue
		}
		go carry(near, far, oneWay)
		go carry(far, near, oneWay)
	}
}

func carry(from, to net.Conn, oneWay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 4096)
	defer close(inFlight)
	go func() {
		defer to.Close()
		for p := range inFlight {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // The other direction notices a failure.
		}
	}()
	for buffer := make([]byte, 256<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		inFlight <- packet{slices.Clone(buffer[:n]), time.Now().Add(oneWay)}
	}
}
