# NW8: A clock that is changed offline misdates findings (open)

**Who found it:** a model tester, by reading the code. Both cases were repeated in process only.

**How it showed:** In the app, one action under a clock that is five days fast dates the later unsent ones after it, also once the clock is corrected; the cluster then starts them at their sync. In both tablets, a clock that was fast at the download and is corrected offline dates findings too early, by up to its error. The order of the findings holds.

**Cause:** Until the next download, a tablet has no second source of time.

**Why it is open:** No fix was built. When the finding is recorded, none is possible: a fast clock that is corrected gives the same readings as a right one that is set back ([XW13](XW13-reset-clock-misorders-findings.md)), and a correction that no reading observed gives those of no change. A monotonic clock stops while a tablet sleeps. At the sync the error is known, but a tablet cannot redate an action whose earlier upload may have been saved: it would be saved twice. Untried: each action carries its raw reading, each upload the present one, and the cluster corrects the start. That changes the protocol and the engine.

**Test:** `clock.test.ts` and `TabletTest.anOfflineCorrectionOfAFastClockDoesNotMisdateAFinding`, expected to fail.
