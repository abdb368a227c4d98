# OB17: After the upgrade, an update of an allergen left the earlier one unflagged

**Who found it:** a model, as a lead.

**How it showed:** 0.2.0 stored a penicillin allergy with IAM-7 `1`. After the upgrade, an update of `1` to sulfa left both, without an item.

**Cause:** Earlier releases did not store IAM-7, DG1-20 or PR1-19, so an update with another code named no stored record.

**Fix:** `UnidentifiedItems` [disputes](../disputed-records.md) the unidentified records that such an update may replace: the patient's allergies or procedures, or the
visit's diagnoses. A repeat of the original withdraws the right one and closes the item.

**Why it stays flagged until then:** "penicillin is `1`, aspirin is `2`" and the reverse left the same stored data. Even a single allergy may have another identifier,
if the feed began after the original of this one. Withdrawing it would then lose an alert.

**Test:** `TwoUpgradesImportTest`, the six cases on updates.
