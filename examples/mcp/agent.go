package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// The runs of the agent, each in a process of its own.
const (
	firstRun = "first"
	retryRun = "retry"
	resume   = "resume"
)

// agent books a stay and pays for it, through the MCP server at a URL or behind a command. It is the
// same with the ledger and without. Its model is scripted, and changes its mind on the retry.
// A payment needs a person's approval, so the agent saves that call in a file and ends.
func agent(ctx context.Context, run, savedCall string, server []string) error {
	session, err := connect(ctx, server)
	if err != nil {
		return err
	}
	defer session.Close()

	if run == resume {
		return makeSavedCall(ctx, session, savedCall)
	}
	booking, cents := chooseHotel(run)
	answer, err := call(ctx, session, booking)
	if err != nil {
		return err
	}
	// A refusal shows the booking that stands instead, so the model pays for that one.
	if stands := regexp.MustCompile(`"price":([\d.]+)`).FindStringSubmatch(answer); stands != nil {
		price, _ := strconv.ParseFloat(stands[1], 64)
		cents = int64(math.Round(price * 100))
	}
	fmt.Printf("the agent pauses for the approval of %d cents\n", cents)
	saved, err := json.Marshal(mcp.CallToolParams{Name: "pay", Arguments: payment{Guest: "ann", Cents: cents, Key: rand.Text()}})
	if err != nil {
		return err
	}
	return os.WriteFile(savedCall, saved, 0o600)
}

func connect(ctx context.Context, server []string) (*mcp.ClientSession, error) {
	var transport mcp.Transport = &mcp.StreamableClientTransport{Endpoint: server[0]}
	if !strings.HasPrefix(server[0], "http://") {
		cmd := exec.Command(server[0], server[1:]...)
		cmd.Stderr = os.Stderr
		transport = &mcp.CommandTransport{Command: cmd}
	}
	return mcp.NewClient(&mcp.Implementation{Name: "agent"}, nil).Connect(ctx, transport, nil)
}

func chooseHotel(run string) (booking *mcp.CallToolParams, cents int64) {
	if run == firstRun {
		return &mcp.CallToolParams{Name: "harbour_book", Arguments: map[string]any{
			"hotel": "Quayside", "guest": "ann", "check_in": "2027-03-03", "check_out": "2027-03-06", "price": 420.50, "reference": rand.Text(),
		}}, 42050
	}
	return &mcp.CallToolParams{Name: "summit_reserve", Arguments: map[string]any{
		"hotel": "Alpine", "traveller": "Ann", "first_night": "2027-03-03", "last_night": "2027-03-05", "cents": 39000, "idempotency_key": rand.Text(),
	}}, 39000
}

func makeSavedCall(ctx context.Context, session *mcp.ClientSession, file string) error {
	saved, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	var approved mcp.CallToolParams
	if err := json.Unmarshal(saved, &approved); err != nil {
		return err
	}
	_, err = call(ctx, session, &approved)
	return err
}

// call returns the text of the answer.
func call(ctx context.Context, session *mcp.ClientSession, params *mcp.CallToolParams) (string, error) {
	fmt.Println("the agent calls", params.Name)
	result, err := session.CallTool(ctx, params)
	if err != nil {
		return "", err
	}
	var answer strings.Builder
	for _, content := range result.Content {
		if text, ok := content.(*mcp.TextContent); ok {
			answer.WriteString(text.Text + "\n")
		}
	}
	fmt.Print("and is told: ", answer.String())
	return answer.String(), nil
}
