# HIST11: a starting node deadlocks

Once in 178 starts, a node stopped answering and logged nothing. Two virtual threads were loading classes, which pins their carriers, and waited for a `JarFile`. Its owner waited for the JDK's cleaner list,
whose next owner was a third virtual thread, for which no carrier was left.

| Option | Result |
|---|---|
| Platform threads for all blocking requests | Not built. Today only as many requests compute as there are CPUs; more would take time from the event loops and the apply loop. |
| Always 256 carriers | The reproduction's control passes with it. It has the same cost. |
| Loading every class at the start | Not built. It slows each start, and class initializers pin too. |
| **Adding carriers only while a probe does not run** | Two empty virtual threads a second |

`CarrierWatchdog` doubles the carriers every half second without a probe, up to 256, and restores their number with the next probe. After 120 failed probes the process exits.

The reproduction holds the cleaner's monitor to widen the race. With one carrier, 0.5.0 hung in its first start, and was still hung after 10 minutes. This build started and restarted 4 times with one carrier and 7 times with two, without a hang.
`CarrierWatchdogTest` pins every carrier in a class initializer. A stalled event loop or apply loop is not watched.
