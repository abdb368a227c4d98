# ZC13: A kill during a renumbering repeated actions

**Who found it:** a model tester, in the fix of [YS2](YS2-restore-blocks-sealed-copies.md).

**How it showed:** A relay renumbered the actions 3 to 102 as 1 to 100, and was killed before it had deleted their files. The next relay saved the last two twice.

**Cause:** Loading ignores action files up to `lastSequence`, which a renumbering can lower.

**Fix:** Before such a save, `FileTabletStorage` moves the action files into the state under their present numbers.

**Cost:** One more write of the state in such a renumbering.

**Test:** `RelayBatchTest.anInterruptedRenumberingRepeatsNoAction`, seen failing. The tester's script passes.
