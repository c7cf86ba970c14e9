# V11: claims names the wrong namespace

Status: fixed.

An independent tester (a model) found it in d979f05. Without the directory, `claims` names the wrong namespace.

**Cause.** A key whose `ListKeys` failed was taken for one of `*`. **Fix.** The command then asks for `default` by name, which any node refuses to a key of another namespace.

**Test.** `TestClaimsNamesNoOtherNamespaceWhileTheDirectoryIsDown`.
