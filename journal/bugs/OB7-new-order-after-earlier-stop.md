# OB7: A new order did not follow a stop that 0.2.0 stored

**Who found it:** a model tester, while checking the fixes.

**How it showed:** An order of another drug under the same number was quarantined, or stayed ineffective in a repeated import.

**Cause:** The earlier original was not among the reports that tell a new order from a resend.

**Fix:** It is added to them. A stored further original counts as new only with another drug.

**Test:** `TwoUpgradesImportTest`, the three orders after a stop.
