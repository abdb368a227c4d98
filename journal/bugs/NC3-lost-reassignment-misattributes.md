# NC3: A lost reassignment misattributes an unsealed action (open)

**Who found it:** a model, while fixing HIST6. Repeated in one process.

**How it showed:** After a backup, a tablet goes from one clinician to a second and back. After the restore, the second one's resent finding is in review under the first one's name.

**Cause:** The restored cluster knows one clinician of the device, and neither an action nor its package id names another.

**Attempt:** The request equals, byte for byte, that of a tablet that was never reassigned, and the new token says nothing about the lost ones. Leaving both without an author is HIST6 again.
A fix needs the assignment in the package id, or an author in each action. A relayed sealed copy has its author.

**Since 0.6.0:** Both tablets state `authorId`. If it is not the token's clinician, the action has no author (`RestoredClientTest`). The issue remains for a client that omits it.

**Test:** `FindingReviewTest.anUnsealedActionOfALostAssignmentIsNotTheFirstClinicians`, a known issue.
