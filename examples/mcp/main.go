// Command mcp kills an agent just after it has booked a hotel, and has the retry choose
// another hotel at another provider. That pauses for the payment's approval, and a third process
// pays. It runs first without the proxy, then with it. From the repository's root:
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
	"path/filepath"
	"syscall"

	"intentledger/examples/mcp/hotels"
)

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "the cluster")
	binary := flag.String("intentledger", "bin/intentledger", "the program")
	config := flag.String("config", "examples/mcp/hotels.json", "the proxy's configuration")
	run := flag.String("run", "", "be this run of the agent, on the MCP server that the operands name")
	savedCall := flag.String("saved-call", "", "the file in which the agent keeps a call that awaits approval")
	flag.Parse()
	if *run != "" {
		check(agent(context.Background(), *run, *savedCall, flag.Args()))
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

// trip runs the agent three times against fresh providers, through the proxy's command if there is one.
func trip(title string, server []string) error {
	providers := hotels.New()
	bank := addCards(providers.Server)
	upstream := httptest.NewServer(providers.Handler())
	defer upstream.Close()
	if server == nil {
		server = []string{upstream.URL}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "trip")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	env := append(os.Environ(), "HOTELS_URL="+upstream.URL, "TRIP_ID="+rand.Text())
	worker := func(run string) *exec.Cmd {
		cmd := exec.Command(self, append([]string{"-run", run, "-saved-call", filepath.Join(folder, "call.json")}, server...)...)
		cmd.Env, cmd.Stdout, cmd.Stderr = env, os.Stdout, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // The proxy joins the agent's group.
		return cmd
	}

	fmt.Printf("== %s\n", title)
	first, pid := worker(firstRun), make(chan int, 1)
	providers.AfterNextBooking(func() error { return syscall.Kill(-<-pid, syscall.SIGKILL) })
	if err := first.Start(); err != nil {
		return err
	}
	pid <- first.Process.Pid
	if err := first.Wait(); first.ProcessState.Exited() {
		return fmt.Errorf("the first attempt ended before it was killed: %w", err)
	}
	fmt.Println("the room is booked, and the worker is killed before it hears so")
	if err := worker(retryRun).Run(); err != nil {
		return err
	}
	fmt.Println("a person approves")
	if err := worker(resume).Run(); err != nil {
		return err
	}
	var booked []string
	for _, booking := range providers.Standing() {
		booked = append(booked, booking.Hotel)
	}
	fmt.Printf("%s: booked %v, charged %v\n", title, booked, bank.charges())
	return nil
}
