package mcpproxy

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"

	"intentledger/internal/tools/rules"
)

func TestAGatewayDropsACommandsAnswerOverTheLimitAndGoesOn(t *testing.T) {
	script := fmt.Sprintf(`printf '{"jsonrpc":"2.0","id":1,"result":"'; head -c %d /dev/zero | tr '\0' x; echo '"}'; echo '{"jsonrpc":"2.0","id":2,"result":{}}'`, rules.MaxAnswer)
	upstream := upstreamConfig{Command: []rules.Template{{{Text: "sh"}}, {{Text: "-c"}}, {{Text: script}}}}
	conn, err := upstream.transport(rules.NewRoom(), slog.New(slog.DiscardHandler)).Connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	message, err := conn.Read(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if id := message.(*jsonrpc.Response).ID.Raw(); id != int64(2) {
		t.Errorf("the first answer that is passed on has the id %v", id)
	}
}
