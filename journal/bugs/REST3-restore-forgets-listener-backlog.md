# REST3: A restore forgot that a listener was behind

**Who found it.** A model tester.

**How it showed.** The source resent everything after the time in its `restore-…` item, and the watermark passed with 86 of 800 results.

**Cause.** The item named the backup's time, which bounds when rows were saved. Messages that a listener had spooled were sent before it, and the restore cleared the sessions that showed this.

**Fix.** From engine version 5 the item names the lowest of the backup's time and each session's `drainedThrough`. For a session that has confirmed nothing it takes the source's watermark, and without one it asks for all messages.

**Earlier restores.** The source's version before the restore has the sessions, but nothing shows what it resent, so no item is opened at the upgrade.

**Test.** `RestoredStateTest#aSourceResendsWhatItsListenerHadNotConfirmed`.
