# GA4: A reassigned tablet could not confirm a recall

**Who found it.** A model tester, on the fix of K56.

**How it showed.** The trace kept `confirmedAt: null` after the tablet had erased the package.

**Cause.** The earlier token's empty sync was refused before it was recorded.

**Fix.** It is recorded, and then answered with 401, so that the tablet asks for the new token. The reproduction now shows
`confirmedAt`, but still fails because it expects 200.

**Test.** `SyncExplanationTest#earlierTokenOfAReassignedDeviceConfirmsItsRecalls`.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).
