# SYNC7, HIST2: A new allergy inherited the dismissal of another

**Who found it:** two model testers.

**How it showed:** After a dismissal for amoxicillin, a newly recorded allergy to another current drug gave a critical alert that was already dismissed, even for the device's next clinician.

**Cause:** A version continued its predecessor whenever a device's finding kept the summary and severity, and `drug-allergy` has one of each.

**Fix:** `Confirmations` continues a version only if all added evidence affirms a drug or allergen that it cites. The continuation and the decision must be the confirming clinician's. A negation or a retraction confirms nothing.

**Cost:** A decision that follows "Stopped" for a cited drug, on the version held before it, is now a conflict. So is one on a version that 0.4.0 had continued.

**Stored by 0.4.0:** The state reveals a carried decision by its version. The evaluation after the upgrade issues an open version if the standing one has support that the decided one did not cite.

**Test:** `FindingDecisionTest`, and `FindingPropertiesTest`, which records what each author saw.
