# GATE10: Retractions delayed every replica

**Who found it.** A model tester.

**How it showed.** 1,000 retractions on a member with 90,000 findings took up to 29 s, and other tablets' syncs failed.

**Cause.** Each retraction passed over all findings several times, in apply.

**Fix.** `EffectiveFindings` indexes them once per entry, by reading, time and id. The selection is unchanged, so no engine version is needed. A retraction that states neither time nor record id still examines every finding with its value.

**Test.** `EffectiveFindingsTest`, which also compares the indexes with a scan.
