# VT5, VT6, VT7: An alert's wait restarted, and the gauge included delivered time

**Who found it.** A model tester, by reading the fix of ADV13. VT5 was then reproduced on a node, and VT6 in process.

**How it showed.** A merge into another member, or new evidence after an ended deferral, reset `waitingSince` (VT5). A new version of an alert that a tablet had held for two days made the gauge two days at once, and so did the end of a deferral (VT6).

**Cause.** A wait continued only within one member's undecided versions. The gauge was the wait of the list's first item, which is the time without a decision, not the time without a device.

**Fix.** A version stores the start of its wait. It continues any open critical version that it replaces, and that of another member whose evidence a merge, split or link brings. The gauge counts from the end of the last deferral, or from the last version that replaced a held one. A visit that ends or is cancelled without a decision still exposes the whole wait, as CON1 requires.

VT7, a re-elected leader's earlier value, is not a bug: `OutboundTasks.reconcileSenders` clears the value each second while the node does not lead.

**Cost.** One field in a version. An identity change reads the giving member's open critical versions.

**Test.** `WorklistTest#anIdentityChangeKeepsTheAgeAndThePosition`, `#anAlertReturnsWhenItsDeferralEnds`, `#theGaugeCountsFromTheVersionThatReplacedAHeldOne`, `#theGaugeLooksPastAnOlderItemThatWasJustDelivered`.
