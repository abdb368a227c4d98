# ADV9: The worklist showed no freshness

**Who found it.** A model tester of 0.4.0.

**How it showed.** An alert was listed without a flag while its pharmacy was 36 hours behind, or its evidence was retracted.

**Cause.** The list read only the stored state.

**Fix.** Each item, and each standing version of an export, gets its flags from the code of the member's own read. The page names the sources that are behind, since those can hide an item. It does not count pending members without an item, which no index gives as of a time.

**Cost.** One read of each listed member's chart, in batches of 8.

**Test.** `WorklistTest#anItemHasTheFlagsOfItsMembersOwnRead`, and `console-forms-browser.test.ts`.
