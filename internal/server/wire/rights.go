package wire

// limitsRights reports whether a command has, gives or narrows a scope or an expiry, or adds to the audit log. An
// earlier node would ignore any of those.
func limitsRights(c *Command) bool {
	if _, isOp := c.Kind.(*Command_Op); isOp || c.Scope != nil {
		return c.Scope != nil
	}
	key := c.GetPutKey().GetKey()
	return key.GetScope() != nil || key.GetExpiresAtMs() != 0 || c.GetNarrowKey() != nil || c.GetPutAudit() != nil
}
