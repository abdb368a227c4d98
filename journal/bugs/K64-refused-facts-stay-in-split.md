# K64: Refused facts past the limits of an identifier stay behind in a split

**Who found it.** A model; it is what the fix of HA8 leaves open.

**How it showed.** The split moves only the quarantine marker if the identifier's refused facts exceed 100,000 or 32 MiB.

**Cause.** `RefusedFacts.restoreFacts` restores none of the facts once they exceed either limit. The test covers the byte limit.

**Fix.** None; the bug is open.

**Test.** Expected to fail: `RefusedFactsTest#refusedFactsPastTheIdentifierLimitMoveInASplit`.
