# K64: Refused facts past the limits of an identifier stayed behind in a split

**Who found it.** A model; it is what the fix of HA8 left open.

**How it showed.** The split moved only the quarantine marker if the refused facts exceeded 100,000 or 32 MiB.

**Cause.** `RefusedFacts.restoreFacts` restored none of them past either limit.

**Fix.** It restores the oldest up to the limits, which is what the member's own chart would have taken. The rest stay
quarantined, and the member flagged, as at any full chart.

**Test.** `RefusedFactsTest#refusedFactsPastTheIdentifierLimitMoveInASplit`.
