# VT4, XW8: A replaced acceptance kept or regained an open Task

**Who found it.** A model tester, by reading the fix of ADV15. It was then reproduced on a node.

**How it showed.** After two acceptances and a dismissal, or the dismissal of a later version, the first Task stayed `requested`. After an acceptance, a dismissal and a retraction, the cancelled Task returned to `on-hold`.

**Cause.** Only a dismissal or deferral of the same version cancelled a Task, and an undermined acceptance ignored later decisions.

**Fix.** Each applied decision cancels the Task of the previous decision on its recommendation, unless a withdrawal or an identity change lies between them. An acceptance has a Task of its own, so its event carries the cancelled one as `replacedTask`. An undermined acceptance that is not the last decision is `cancelled`.

**Rejected.** Letting later acceptances share the first one's Task would need no new field, but a Task's id is promised to be its `actionId`, and a correction of the first would hold the second.

**Cost.** An optional field. With `sourceId`, an acceptance's event reads the member's previous decision.

**Test.** `OutboundApiTest#onlyTheLastAcceptanceHasAnOpenTask`.
