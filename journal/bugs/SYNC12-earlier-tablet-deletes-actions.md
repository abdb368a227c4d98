# SYNC12: An earlier Tablet object deleted a later one's actions

**Who found it:** a model tester.

**How it showed:** After a new token, one more sync of the earlier object overwrote the state and deleted the new one's action files.

**Cause:** Nothing kept two users of one storage apart.

**Fix:** A write fails if another user has written since its own last load or write. `DirectoryLock` counts the writes of a directory across processes, and `FencedStorage` those of any shared storage object. An exclusive lock would refuse programs that open a second `Tablet` for a new token.

**Test:** `TabletTest.anEarlierTabletCannotOverwriteTheActionsOfALaterOne`.
