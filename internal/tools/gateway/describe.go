package gateway

import (
	"fmt"
	"strings"

	"intentledger/internal/tools/rules"
)

// Describe says what the file protects and how, so that its owner sees what the defaults came to. base is the gateway's URL.
func (c *Config) Describe(base string) string {
	var text strings.Builder
	for _, name := range rules.Sorted(c.APIs) {
		a := c.APIs[name]
		fmt.Fprintf(&text, "%s/%s stands for %s://%s\n", base, name, a.base.Scheme, a.base.Host)
		for _, line := range rules.Sorted(a.Routes) {
			r := a.Routes[line]
			fmt.Fprintf(&text, "  %s: once for each %s; a call in doubt %s (provider %s)\n", line, r.whatNamesACall(), r.whatSettlesADoubt(), r.Provider)
		}
	}
	for _, name := range rules.Sorted(c.servers) {
		fmt.Fprintf(&text, "%s/%s serves MCP, and protects %s\n", base, name, strings.Join(rules.Sorted(c.servers[name].Tools), ", "))
	}
	return text.String()
}

func (r *route) whatSettlesADoubt() string {
	switch {
	case r.doubtClass() == assumed:
		return "is assumed to be done"
	case r.Check == nil:
		return "waits for a person"
	case r.Check.Repeats():
		return "is sent again under its key"
	}
	return "is searched for"
}
