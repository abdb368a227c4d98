# Two installations with one device id lose an action in a restore (open)

**Who found it:** a model tester.

**How it showed:** The second filled the first's sequence with a placeholder, and the first never resent it.

**Cause:** A tablet detects a restore only by a cursor below its own.

**Fix:** None; there was no time for an attempt. A sync reply would have to name the last restore, so that a tablet resends what it retains.

**Test:** `TabletTest.anActionIsResentAfterAnotherInstallationTookItsSequenceInARestore`, expected to fail.
