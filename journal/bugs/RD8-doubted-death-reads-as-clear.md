# RD8, REV4: A death in doubt turned every rule off

**Who found it:** a model reviewer, and a model tester, on 0.4.0.

**How it showed:** A member whose death another source denied, or whose death came from a doubted link, had an open item, no alert and no flag.

**Cause:** The evaluation returned clear for a deceased member before it read any marker.

**Fix:** A marker can dispute a death. The member is then evaluated as a living one, and each rule that is not clear is flagged. The ledger opens such an item
itself for a denial or a refused reversal, since an HTTP feed may open none. An importer's item for the same record replaces it. Other items leave the rules
off.

**Stored data:** Open items of earlier releases are recognized by their cause, and marked at the upgrade (`EarlierDeathDisputes`).

**Not covered:** A record that a reader cannot parse disputes no death, although it may be a reversal.

**Test:** `DisputedDeathTest`; `LossAfterUpgradeTest.aDeathBeforeTheBirthIsFlagged`, which now reads the advice. The simulation's model had a denied death turn
the rules off, and now models the dispute.
