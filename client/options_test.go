package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"intentledger/client"
)

func TestBadOptionsAreNamed(t *testing.T) {
	notPEM := filepath.Join(t.TempDir(), "ca.crt")
	must(t, os.WriteFile(notPEM, []byte("hello"), 0o600))
	one := []string{"127.0.0.1:1"}
	for want, o := range map[string]client.Options{
		"Addrs is empty":     {},
		`"localhost" is not`: {Addrs: []string{"localhost"}},
		`"ftp://a:1" is not`: {Addrs: []string{"ftp://a:1"}},
		`"a:99999" is not`:   {Addrs: []string{"a:99999"}},
		`"a:1/x" is not`:     {Addrs: []string{"a:1/x"}},
		"says http://":       {Addrs: []string{"https://127.0.0.1:1", "http://127.0.0.1:2"}},
		"printable ASCII":    {Addrs: one, Key: "secret\r\nX-Evil: 1"},
		"no such file":       {Addrs: one, CAFile: notPEM + ".missing"},
		"no PEM certificate": {Addrs: one, CAFile: notPEM},
		"Options.Transport":  {Addrs: one, Transport: 7},
		"Options.Silence":    {Addrs: one, Silence: time.Millisecond},
	} {
		_, err := client.New(o)
		wantErr(t, err, client.ErrInvalid)
		if text := err.Error(); !strings.Contains(text, want) || strings.Contains(text, "secret") {
			t.Errorf("got %q, want it to say %q and not to show the key", text, want)
		}
	}
}

func TestDatesAreDaysSince1970(t *testing.T) {
	tokyo, honolulu := time.FixedZone("", 9*3600), time.FixedZone("", -10*3600)
	for want, at := range map[int64]time.Time{
		0:     time.Date(1970, 1, 1, 0, 30, 0, 0, tokyo),
		-1:    time.Date(1969, 12, 31, 23, 59, 0, 0, honolulu),
		19782: time.Date(2024, 2, 29, 23, 0, 0, 0, honolulu),
	} {
		equal(t, "day of "+at.String(), client.Day(at), want)
		equal(t, "date", client.Date(want).Format(time.DateOnly), at.Format(time.DateOnly))
	}
	stay := client.Nights(time.Date(2024, 2, 28, 15, 0, 0, 0, tokyo), time.Date(2024, 3, 1, 10, 0, 0, 0, tokyo))
	equal(t, "nights", fmt.Sprint(stay.From, stay.To), "19781 19783")
}

func spans(list []*client.Span) (text string) {
	for _, s := range list {
		text += fmt.Sprintf("[%d,%d)", s.From, s.To)
	}
	return text
}

func TestFreeRuns(t *testing.T) {
	for want, held := range map[string][]*client.Span{
		"[10,20)":               {{From: 0, To: 10}, {From: 20, To: 30}},
		"[10,12)[14,16)[17,20)": {{From: 16, To: 17}, {From: 12, To: 14}},
		"[18,20)":               {{From: 5, To: 18}, {From: 11, To: 12}},
		"[10,19)":               {{From: 19, To: 25}, {From: 30, To: 40}},
		"":                      {nil},
	} {
		var holders []*client.Claim
		for _, s := range held {
			holders = append(holders, &client.Claim{Intent: &client.Intent{Span: s}})
		}
		equal(t, "free runs", spans(client.Free(&client.Span{From: 10, To: 20}, holders)), want)
	}
}
