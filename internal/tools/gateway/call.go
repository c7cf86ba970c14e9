package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"intentledger/client"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// call is one protected request in progress.
type call struct {
	*Gateway
	rules.Sending[*answer]
	route   *route
	header  http.Header // The agent's.
	request *request
	step    client.Step
	effect  client.Effect
}

// prepare works out the call's step and effect. It returns a *reply for a request that cannot have one.
func (c *call) prepare(ctx context.Context) error {
	r, q := c.route, c.request
	q.Unstored = r.unstoredHeaders(c.header)
	if names := r.api.unexplained(q.Unstored); len(names) > 0 && r.hasChores() {
		return r.api.refuseHeaders(names)
	}
	for name, values := range c.header {
		if r.storesHeader(name) && !r.api.isCredential(place{rules.FromHeader, name}) {
			q.Headers[name] = strings.Join(values, ", ")
		}
	}
	values := q.scope(r.pattern)
	values[rules.FromHeader] = url.Values(c.header)
	err := c.refuseLookalikes()
	if err == nil {
		c.step, c.effect, err = r.Effect(values)
	}
	if err == nil {
		q.Digests = r.api.digestHeaders(c.step.Task, q.Unstored, c.header)
		err = c.takeOutOwnValues(values)
	}
	if err != nil {
		return refuseInput(err)
	}
	c.effect.Request = q.encode()
	if len(c.effect.Request) > jsondoc.MaxPayload {
		return tooLarge()
	}
	if err := c.checkChores(); err != nil {
		return refuseInput(err)
	}
	if r.keeps() && !r.IsFollowUp() {
		c.effect.IfDiffers = client.Keep
	}
	if r.Of != nil {
		if err := c.findSale(ctx, values); err != nil {
			return err
		}
	}
	c.step = c.timed(client.Step{Task: c.step.Task, Name: cmp.Or(c.step.Name, stepName(&c.effect, r.Purpose))})
	return nil
}

// stepName names a step for the slot, less its span. So requests for other subjects go side by side, and all that could be
// retries of each other meet in one step, whichever gateways they come to. See journal/gateway.md.
func stepName(e *client.Effect, purpose string) string {
	name := naming.Normalize(e.Intent.Kind) + ": " + naming.Normalize(e.Intent.Subject)
	if slices.Contains([]client.Purpose{client.Capture, client.Release, client.Add, client.Refund}, e.Purpose) {
		name += strings.TrimRight(": "+purpose+" "+url.PathEscape(e.Key)+" "+e.Of, " ")
	}
	const longest, shown = 256, 128
	if len(name) > longest {
		return fmt.Sprintf("%s %.16x", strings.ToValidUTF8(name[:shown], ""), sha256.Sum256([]byte(name)))
	}
	return name
}

// refuseLookalikes guards the fields that the gateway reads or sets. Some servers ignore the case
// of a name, and would act on another value than the ledger has.
func (c *call) refuseLookalikes() error {
	refs := c.route.reads
	if token := c.route.Token; token != nil {
		refs = append(slices.Clip(refs), token.part())
	}
	flat := map[string]url.Values{rules.FromQuery: pairs(c.request.Query), rules.FromBody: c.request.fields()}
	for _, ref := range refs {
		var other string
		if ref.Source == rules.FromBody {
			other = jsondoc.Lookalike(c.request.document(), ref.Path)
		}
		for name := range flat[ref.Source] {
			if name != ref.Path && strings.EqualFold(name, ref.Path) {
				other = name
			}
		}
		if other != "" {
			return fmt.Errorf("the field %q could be taken for %q", other, ref.Path)
		}
	}
	return nil
}

// takeOutOwnValues leaves the request as the ledger may store it.
func (c *call) takeOutOwnValues(values rules.Scope) error {
	r, q := c.route, c.request
	for _, credential := range r.api.credentials {
		if err := q.canHold(credential.place); err != nil && (q.Bytes != nil || q.JSON != nil) {
			return err
		}
		q.remove(credential.place)
	}
	if r.Token != nil {
		if err := q.canHold(*r.Token); err != nil {
			return err
		}
		if slices.Contains(r.namesOfCall(), r.Token.part()) {
			q.Displaced = jsondoc.Scalar(values.Value(r.Token.part()))
		}
		q.remove(*r.Token)
		q.TokenAt = r.Token.String()
	}
	fields, _ := q.document().(jsondoc.Object)
	inBody := slices.Concat(rules.Sorted(fields), rules.Sorted(q.fields()))
	if slices.Contains(inBody, methodField) {
		return errOverridesMethod
	}
	for source, names := range map[string][]string{rules.FromQuery: rules.Sorted(pairs(q.Query)), rules.FromBody: inBody} {
		if i := slices.IndexFunc(names, credentialName.MatchString); i >= 0 {
			return fmt.Errorf("%s.%s looks like a credential, and the ledger would store it; give it under apis.%s.credentials in the gateway's file", source, names[i], r.api.name)
		}
	}
	return nil
}

// checkChores refuses a call that its check could not ask about.
func (c *call) checkChores() error {
	if k := c.route.Check; k != nil && k.refs.Uses(fromRequest...) {
		_, err := c.route.fill(&k.outline, c.request, &client.Claim{Token: "TOKEN"})
		return err
	}
	return nil
}
