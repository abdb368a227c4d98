# Renewing certificates

**Problem.** Generated certificates expired on day 823 without a warning, and replacing one needed a restart.

The options were compared by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| The operator's certificate | Replacing `ca.pem`: every certificate of the company's authority would pass as a node | A second pair of files, for HTTPS only |
| Noticing a change | `WatchService`, which misses the replaced link targets of a Kubernetes Secret; a signal, which needs a sidecar | Comparing the contents every 2 s |
| A half-written pair | Waiting until the files are stable, which accepts a wrong pair | BoringSSL refuses a mismatch. The peers' contexts first complete a handshake with each other in memory. |
| Delay before a stop | A fixed one, which slows every stop; a setting that is off by default | 3 s, only if `/ready` is being polled |

An MLLP listener drains for up to 5 minutes, because a sender may never resend. The unit's timeout was raised instead of shortening that.
