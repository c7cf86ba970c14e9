# XF3: an agent that follows a 303 is told "Not done"

Status: fixed.

A model tester had a desk open a ticket and answer 303. The agent's client followed it to the gateway, and got 404 `refused`.

**Cause.** `Location` was passed on as it came, so it lacked the API's name.

**Fix.** A `Location` below the API's url leads through the gateway, if that GET would pass. Any other comes with a 200, so that no client takes the gateway's key to another host.

**Test.** `TestASuccessThatRedirectsLeadsThroughTheGateway`.
