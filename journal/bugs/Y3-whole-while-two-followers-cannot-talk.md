# Y3: nodes are whole while two followers cannot talk

Status: open.

A tester (a model) found it while trying to break the fixes of 0.3.0. With the link between a group's followers cut, every `/readyz?whole` answered 200. Nothing served once the leader was stopped.

`Replica.Whole` asks only about the leader. No attempt has been made. It should also ask whether the other voters are heard.

Test: `test/known/run.py Y3`.
