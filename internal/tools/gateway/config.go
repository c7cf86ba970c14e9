package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"intentledger/internal/common/jsonfile"
	"intentledger/internal/tools/mcpproxy"
	"intentledger/internal/tools/rules"
)

// Config is a gateway's file, which docs/gateway.md describes. Load makes one.
type Config struct {
	Task       rules.Template             `json:"task"`
	APIs       map[string]*api            `json:"apis"`
	MCP        map[string]json.RawMessage `json:"mcp"`
	Budgets    map[string]int64           `json:"budgets"`
	Currencies map[string]string          `json:"currencies"`
	Wait       rules.Duration             `json:"wait"`
	Timeout    rules.Duration             `json:"timeout"`
	Lease      rules.Duration             `json:"lease"`

	servers map[string]*mcpproxy.Config
}

// api is one REST API, which agents reach under its name.
type api struct {
	URL           rules.Template            `json:"url"`
	Credentials   map[string]rules.Template `json:"credentials"`
	Routes        map[string]*route         `json:"routes"`
	Pass          []string                  `json:"pass"`
	StoreHeaders  []string                  `json:"store_headers"`
	PassHeaders   []string                  `json:"pass_headers"`
	Throttled     rules.Matchers            `json:"throttled"`
	LateCallBound rules.Duration            `json:"late_call_bound"`
	PendingCheck  rules.Duration            `json:"pending_check"`
	Capacity      uint32                    `json:"capacity"`
	MaxChecksPerS uint32                    `json:"max_checks_per_s"`

	name        string
	base        *url.URL
	credentials []placed
	secrets     rules.Secrets
	routes      []*route // The most specific first.
	passed      []pattern
}

// Load reads and checks a file. Its errors name the key at fault.
func Load(path string) (*Config, error) { return jsonfile.Load(path, parse) }

func parse(data []byte) (*Config, error) {
	whole, err := jsonfile.Value(data)
	if err != nil {
		return nil, err
	}
	c := &Config{Task: rules.Template{{Source: rules.FromHeader, Path: taskHeader}}, servers: map[string]*mcpproxy.Config{}}
	c.Wait.Duration, c.Timeout.Duration, c.Lease.Duration = 20*time.Second, 30*time.Second, 5*time.Second
	if err := rules.Decode(whole, c, ""); err != nil {
		return nil, err
	}
	return c, c.validate()
}

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)

const notPlainName = "is the start of a path, so it must be up to 64 letters, digits, - and _"

// validate also fills in defaults.
func (c *Config) validate() error {
	var m rules.Mistakes
	m.Add(len(c.APIs) == 0 && len(c.MCP) == 0, "apis", "name at least one API to protect")
	rules.ValidateBudgets(&m, c.Budgets, c.Currencies)
	rules.ValidateTimes(&m, c.Lease, c.Wait, c.Timeout)
	byKey, owners := map[string]*rules.Rule{}, map[string]string{}
	own := func(provider, key string) {
		owners[provider] = cmp.Or(owners[provider], key)
		m.Add(owners[provider] != key, key, "has the provider %q, and so has %s; one name must mean one account", provider, owners[provider])
	}
	for _, name := range rules.Sorted(c.APIs) {
		a, key := c.APIs[name], "apis."+name
		a.name = name
		a.validate(&m, key, c)
		for _, r := range a.routes {
			byKey[r.key] = &r.Rule
			own(r.Provider, key)
		}
	}
	rules.ValidateUnits(&m, byKey)
	for _, name := range rules.Sorted(c.MCP) {
		key := "mcp." + name
		m.Add(!plainName.MatchString(name), key, notPlainName)
		m.Add(c.APIs[name] != nil, key, "is also under apis")
		server, mistakes := mcpproxy.ParseForHTTP(c.MCP[name], key, c.Task)
		if m = append(m, mistakes...); mistakes == nil {
			c.servers[name] = server
			for provider := range server.Providers {
				own(provider, key)
			}
		}
	}
	return errors.Join(m...)
}

func (a *api) validate(m *rules.Mistakes, key string, c *Config) {
	m.Add(!plainName.MatchString(a.name), key, notPlainName)
	a.validateURL(m, key+".url")
	a.validateCredentials(m, key+".credentials")
	a.validateHeaders(m, key)
	validateMatchers(m, key, map[string]rules.Matchers{"throttled": a.Throttled})
	a.Throttled.Validate(m, key+".throttled")
	m.Add(len(a.Routes) == 0, key+".routes", `name at least one request to protect, such as "POST /tickets"`)
	for _, name := range rules.Sorted(a.Routes) {
		r := a.Routes[name]
		r.api, r.key = a, key+`.routes."`+name+`"`
		var err error
		if r.pattern, err = parsePattern(name); err != nil {
			m.Add(true, r.key, "%v", err)
			continue
		}
		m.Add(slices.ContainsFunc(a.routes, func(other *route) bool { return other.pattern.String() == r.pattern.String() }), r.key, "matches the same requests as another route")
		a.routes = append(a.routes, r)
	}
	slices.SortStableFunc(a.routes, func(x, y *route) int { return x.pattern.compare(y.pattern) })
	a.nameProviders()
	line := rules.NewLine(a.Capacity)
	for _, r := range a.routes {
		r.validate(m, c)
		if r.doubtClass() == assumed {
			r.line = line
		}
	}
	a.validateProviders(m, key)
	a.validatePass(m, key+".pass")
}

func (a *api) validateURL(m *rules.Mistakes, key string) {
	m.Only(key, a.URL)
	base, err := url.Parse(a.URL.String())
	if err != nil || base.Hostname() == "" || base.Scheme != "http" && base.Scheme != "https" {
		m.Add(true, key, "must be the API's own http:// or https:// URL")
		return
	}
	m.Add(base.User != nil || base.RawQuery != "" || base.Fragment != "", key, "must end with its path; put a password or a key under credentials")
	a.base = base
}

func (a *api) validateCredentials(m *rules.Mistakes, key string) {
	for _, name := range rules.Sorted(a.Credentials) {
		key, value := key+`."`+name+`"`, a.Credentials[name]
		where, err := parsePlace(name)
		m.Add(err != nil, key, "%v", err)
		m.Only(key, value)
		m.Add(where.source == rules.FromHeader && strings.ContainsFunc(value.String(), isControl), key, "has a line break or another control character")
		a.credentials = append(a.credentials, placed{where, value.String()})
		a.secrets = append(a.secrets, rules.SecretsIn(where.name, value)...)
	}
}

func (a *api) validatePass(m *rules.Mistakes, key string) {
	// A server may take /SEND or /send/ for /send, so beside a GET that acts no other GET is safe.
	if a.Pass == nil && !slices.ContainsFunc(a.routes, (*route).isActingGet) {
		a.Pass = []string{"GET /...", "HEAD /..."}
	}
	for _, text := range a.Pass {
		p, err := parseOpenPattern(text)
		m.Add(err != nil, key, "%q %v", text, err)
		for _, r := range a.routes {
			m.Add(err == nil && (p.covers(r.pattern) || r.Cancel != nil && p.covers(r.Cancel.pattern)), key, "%q would let the calls or cancels of %s pass unprotected", text, r.key)
		}
		a.passed = append(a.passed, p)
	}
}
