package erasure

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func (c *cluster) retention(args ...string) (string, error) {
	args = append(append([]string{"retention"}, args...), "--addr", strings.Join(c.Addrs(), ","))
	out, err := exec.CommandContext(c.tb.Context(), clustertest.Binary(c.tb, "intentledger"), args...).CombinedOutput()
	return string(out), err
}

func (c *cluster) bookSpan(task, kind string, to int64) error {
	_, err := c.sdk.Run(c.tb.Context(), client.Step{Task: task, Name: kind}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, client.Effect{
			Intent: &client.Intent{Kind: kind, Span: &client.Span{From: to - 3, To: to}}, Provider: "hotels", Request: []byte("room"),
			Call: func(context.Context, *client.Grant) ([]byte, error) { return nil, nil },
		})
		return nil, err
	})
	return err
}

func TestANamespacesPeriodIsPreviewedAndThenErasesItsIdleTasks(t *testing.T) {
	t.Parallel()
	const idle = 300
	c, nextYear := start(t, within, localcluster.Options{Partitions: 2}), time.Now().Unix()/86_400+365
	c.must(errors.Join(c.bookSpan("next year", "lodging", nextYear), c.bookSpan("concert", "seats", 15)))
	for i := range idle {
		_, err := c.book(t.Context(), fmt.Sprint("trip-", i), "night", bytes.Repeat([]byte(secret), 10))
		c.must(err)
	}
	c.until(time.Minute, func() string {
		said, err := c.retention("set", "3s")
		if err == nil {
			t.Fatalf("without --yes it said: %s", said)
		}
		if !strings.HasPrefix(said, fmt.Sprint(idle, " tasks would be closed")) || !strings.Contains(said, `1 would be kept: their spans of "seats"`) {
			return said
		}
		return ""
	})
	said, err := c.retention("set", "3s", "--span", "Seats=no-time", "--yes")
	if err != nil || !strings.HasPrefix(said, fmt.Sprint(idle+1, " tasks would be closed")) {
		t.Fatal(said, err)
	}
	if said, _ := c.retention("show"); !strings.Contains(said, `idle for 3s. Spans of "seats": no-time.`) {
		t.Error(said)
	}
	_, err = c.book(t.Context(), "born later", "night", []byte(secret))
	c.must(err)
	c.until(time.Minute, func() string {
		if _, err := c.book(t.Context(), "born later", "night", nil); !errors.Is(err, client.ErrTaskClosed) {
			return fmt.Sprint("a late retry got ", err)
		}
		return ""
	})
	c.requireErased(c.Nodes...)
	if stay, seats := c.bookSpan("next year", "lodging", nextYear), c.bookSpan("concert", "seats", 15); stay != nil || !errors.Is(seats, client.ErrTaskClosed) {
		t.Errorf("a retry of next year's stay got %v, and one of the seats %v", stay, seats)
	}
}
