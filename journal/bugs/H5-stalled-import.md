# H5: One merge stalled two replicas, and the status showed nothing

**Who found it.** A model tester, on 0.2.0.

**How it showed.** At 100 Mbit/s, a chart of 30 MB never arrived.

**Cause.** Hedging asked three replicas for it, each try was discarded after 4 s, and abandoned replies queued without a limit.

**Fix.** A large read asks one reachable replica on the bulk connection, and ends only after 20 s of silence. This also covers a
request's large charts and rows. A connection queues no large reply behind 32 MiB, and `waitingFor` names a replica whose import
takes over a second.

**Test.** `ReadRouterTest`, `RpcServerHandlerTest`, `StalledImportStatusTest`.
