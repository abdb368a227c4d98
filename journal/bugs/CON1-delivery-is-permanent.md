# CON1, RD17: An alert that no tablet held stayed off the worklist

**Who found it.** A model tester of 0.4.0.

**How it showed.** After its visit was cancelled, a critical alert had no visit, tablet or decision, and never returned to the undelivered list.

**Cause.** One listing as `held` counted for ever, and only within four syncs of the package. The list's own index then dropped the key.

**Fix.** From engine version 5, `HeldVersions` asks whether a device's last sync listed a package with the version, its token has been valid since, and its clinician has a visit due. A deferral counts only until it ends. The list is read from the index of all critical versions, so the keys that 0.4.0 pruned need no repair. `Deliveries` remains for earlier answers.

**Cost.** The list and its gauge also check the decided critical versions before the first result, since no frontier can skip them. The gauge therefore yields to a busy leader, like the other maintenance. A sync that omits `held` makes its device's alerts undelivered until the next one lists them.

**Test.** `WorklistTest#anAlertReturnsOnceNoTabletHoldsItForAVisit`, `#aPackageCountsHoweverLateItIsListed`, `#anAlertReturnsWhenItsDeferralEnds`.
