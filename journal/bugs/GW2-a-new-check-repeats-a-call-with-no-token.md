# GW2: a gateway's new check repeated a call that had gone with no token

Status: fixed.

A route with no check left a call in doubt. Its owner then added a token and a check. The check sent the call again under a key that the first send lacked, and so made a second effect. No release had this.

**Fix.** A claim stores where its token went. If the file now says otherwise, the claim waits for a person.

**Test.** `TestACallThatWentWithoutATokenIsNotSearchedForOnceTheFileHasACheck`.
