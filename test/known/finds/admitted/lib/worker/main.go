// Worker serves a provider with the Go SDK, and its checks find nothing.
//
//	worker PROVIDER ADDR...
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"intentledger/client"
)

func main() {
	c, err := client.New(client.Options{Addrs: os.Args[2:]})
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(c.Serve(context.Background(), client.Provider{Name: os.Args[1],
		Check: func(_ context.Context, claim *client.Claim) (client.Finding, error) {
			fmt.Println("checked", claim.Task)
			return client.Finding{Outcome: client.Barred}, nil
		}}))
}
