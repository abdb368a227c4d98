# Late attempts

## Problem

Set-up writes were called idempotent because repeating one leaves the same state. That holds only until another write
follows. The independent fault check paused a follower, sent it a visit, resent the visit to another node after 0.9 s as the client
does, cancelled it, and resumed the follower. The first attempt then committed and the visit was back, in one of two
trials. Members, sources, devices, users, revocations and rule activations overwrite likewise: a late
registration could re-enable a revoked device. Facts, actions, identity changes and signing keys carry their own order.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Never hedge these writes, and close abandoned connections | A resend after a timeout leaves the same attempt behind. |
| A gateway refuses what it received before a pause | It cannot see a delay in the network, or in its own submission across an election. |
| The client sends the last system time it saw, and a row that changed since is refused | Unrelated writers would cause refusals, and a new client has seen no time. |
| A log register per request | Registers stay in every voter's memory. |
| **An `Idempotency-Key`, recorded in the catalog** | It costs a catalog row per request for ever, and other clients must send the header. |

## Design

The request id is 128 bits of a SHA-256 over the caller, path, key and body. The usual design refuses a key that is reused with another body;
including the body makes that a new request instead, with no error to handle and no way to suppress a write.

A gateway that finds the id in its catalog returns the recorded system time. Otherwise its entry claims the id, so of two concurrent attempts
one is void and finds the id when it plans again. The id is recorded even if the write changes nothing, or a late
attempt could still undo the next one. The Java client makes one key per call.

## Results

With hedges after 5 ms, pauses and a wiped node, 49 rounds of overwrites had no violation; with the key ignored, 56 rounds had 17.

The first version read a registration's token generation back after the commit, and answered 503 when that read timed out. The core's
simulation test caught it, after the commit had been pushed without running that test. It now answers 504.

Adding and removing nodes and unscheduled access do not use the key.
