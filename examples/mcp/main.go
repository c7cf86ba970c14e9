// Command mcp kills an agent just after it has booked a hotel, and has the retry choose
// another hotel at another provider: first without the proxy, then with it. From the
// repository's root:
//
//	go build -o bin/ ./cmd/intentledger
//	bin/intentledger dev --dir /tmp/ledger &
//	go run ./examples/mcp
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"

	"intentledger/examples/mcp/hotels"
)

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "the cluster")
	binary := flag.String("intentledger", "bin/intentledger", "the program")
	config := flag.String("config", "examples/mcp/hotels.json", "the proxy's configuration")
	attempt := flag.Int("attempt", 0, "be this attempt of the agent, on the MCP server that the operands name")
	flag.Parse()
	if *attempt > 0 {
		check(agent(context.Background(), *attempt > 1, flag.Args()))
		return
	}
	check(trip("without the ledger", nil))
	check(trip("with the ledger", []string{*binary, "mcp", "--config", *config, "--addr", *addr}))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// trip runs both attempts against fresh providers, through the proxy's command if there is one.
func trip(title string, server []string) error {
	providers := hotels.New()
	upstream := httptest.NewServer(providers.Handler())
	defer upstream.Close()
	if server == nil {
		server = []string{upstream.URL}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	env := append(os.Environ(), "HOTELS_URL="+upstream.URL, "TRIP_ID="+rand.Text())
	worker := func(attempt string) *exec.Cmd {
		cmd := exec.Command(self, append([]string{"-attempt", attempt}, server...)...)
		cmd.Env, cmd.Stdout, cmd.Stderr = env, os.Stdout, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // The proxy joins the agent's group.
		return cmd
	}

	fmt.Printf("== %s\n", title)
	first, pid := worker("1"), make(chan int, 1)
	providers.AfterNextBooking(func() error { return syscall.Kill(-<-pid, syscall.SIGKILL) })
	if err := first.Start(); err != nil {
		return err
	}
	pid <- first.Process.Pid
	if err := first.Wait(); first.ProcessState.Exited() {
		return fmt.Errorf("the first attempt ended before it was killed: %w", err)
	}
	fmt.Println("the room is booked, and the worker is killed before it hears so")
	if err := worker("2").Run(); err != nil {
		return err
	}
	fmt.Printf("bookings %s: %d\n", title, len(providers.Standing()))
	return nil
}
