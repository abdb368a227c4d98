# The audit of writes

## Problem

NEW9. Each service added its own audit record, and most did not: links, edits, deaths, visits, merges, splits, review resolutions, key
rotations and node changes had none. A steward could record a death, which withdrew a critical alert, and leave no actor anywhere.

## Options

| Option | Outcome |
|---|---|
| Add the call to each service | Not built. This is what failed. |
| The gateway commits a record before or after the handler | Not built. A crash between the two entries leaves a record without a write or the reverse, and a resend leaves two. |
| `Transactions` audits every entry of a user's principal | Not enough. The ledger commits its own entries, and syncs, as root, and `Transactions` does not know the operation. |
| The routing table opens a scope for every writing route, and `Transactions` adds the scope's record to the entry | Chosen |

The operation is the route's `operationId` in `openapi.yaml`, so a new route needs no code. The names that 0.3.0 recorded stay. Members
and details are read from the planned entry, not from the request, so they say what changed. An entry that changes nothing has no record.
The gateway proposes the record, so no engine gate is needed. The cost was not measured: it is one more slice in a user's entry, and one
parse of `openapi.yaml` at a node's first write.

## Cases that needed more

- A resent quarantine resolution planned its entry again, and had two records. `WriteAuditTest` found it by sending every write twice.
- Rule staging commits as root inside an activation. With the admin token it would have taken the activation's record, so it is marked preliminary, as are the records of reads.
- An identity event may enrol a patient in one entry and merge in the next. The request can fail between them, so each has a record.
- Node changes bypass `Transactions`; their entry takes the scope's record as a slice.
- Compaction, backup, vouch and growth have no entry. The last three must work while the log does not, and a step of growth waits for the
  end of the log's history. They are written to the node's log, and all but growth to the trail if the node is ready.
- "Who reported this death?" needs sources too, so a source's entry is audited if it changes a member. Fact batches are not.

`WriteAuditTest` fails when `openapi.yaml` gains a user's operation that it neither calls nor lists. It does not call drain, removal or
the import of a drug table.
