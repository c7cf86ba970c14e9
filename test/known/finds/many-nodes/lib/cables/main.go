// Cables stands before the peer port of each node, so that racks can be cut off.
//
//	cables BASE COUNT
//
// Node i's peers dial BASE+3i+2, and the node listens on BASE+3i+1. Each line on standard input replaces
// the list of cut links: "0>3 3>0". A cut link holds its bytes. An empty line heals all.
package main

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var cut atomic.Pointer[map[string]bool]

func main() {
	base, _ := strconv.Atoi(os.Args[1])
	count, _ := strconv.Atoi(os.Args[2])
	cut.Store(&map[string]bool{})
	for i := range count {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", base+3*i+2))
		if err != nil {
			panic(err)
		}
		go func() {
			for {
				if conn, err := listener.Accept(); err == nil {
					go carry(conn, base, i)
				}
			}
		}()
	}
	fmt.Println("ready")
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		links := map[string]bool{}
		for _, link := range strings.Fields(lines.Text()) {
			links[link] = true
		}
		cut.Store(&links)
	}
}

// carry relies on a keyless connection beginning with a line that ends in its sender's address.
func carry(conn net.Conn, base, to int) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	data, err := reader.ReadBytes('\n')
	if err != nil {
		return
	}
	hello := strings.TrimSpace(string(data))
	port, _ := strconv.Atoi(hello[strings.LastIndex(hello, ":")+1:])
	link := fmt.Sprintf("%d>%d", (port-base)/3, to)
	onward, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", base+3*to+1))
	if err != nil {
		return
	}
	defer onward.Close()
	go func() {
		_, _ = onward.Read(make([]byte, 1))
		conn.Close()
	}()
	for buffer := make([]byte, 32<<10); ; {
		for (*cut.Load())[link] {
			time.Sleep(20 * time.Millisecond)
		}
		if _, err := onward.Write(data); err != nil {
			return
		}
		n, err := reader.Read(buffer)
		if err != nil {
			return
		}
		data = buffer[:n]
	}
}
