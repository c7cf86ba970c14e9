package ledgerv1

// AccountRulesName stands in a SetProviderRequest for a provider's name, when that sets a namespace's account rules.
const AccountRulesName = "(account rules)"
