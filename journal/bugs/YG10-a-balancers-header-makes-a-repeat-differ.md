# YG10: a load balancer's header makes a repeat differ

Status: fixed.

A model tester broke the first fix of [XG9](XG9-another-account-is-told-repeated.md) with seven headers that balancers and tracers add, such as `Cf-Ray`.

**Cause.** The list of headers that change with each try lacked them, and the refusal showed no `stands`.

**Fix.** The list has them. For one that it still lacks, the refusal shows what stands, unless the header's name is that of a credential or an account.

**Test.** `TestAnotherAccountsRequestIsNoRepeat`.
