# A replayed stop overrode a later version that was replayed first

**Who found it:** a model tester.

**How it showed:** A critical alert was gone, without an item.

**Cause:** The fix of LC7 did not record that a replay had loaded a version.

**Fix:** A replay marks its arrival as loaded.

**Test:** `ReplayOrderTest.anItemDoesNotOverrideALaterOneThatWasReplayedFirst`.
