# RB7: After a change of time zone, a later version lost silently

**Who found it:** a model tester, on the fix of K33. Reading the code showed the same for patient statements and identity events.

**How it showed:** An allergy list after "no known allergy", a change after a repeated new order, and a claim's same-day
adjustment were each dropped without an item.

**Cause:** Revisions, and some ids, come from local times, which the change of zone shifts ([K33](K33-repeated-hour.md)).

**Fix:** Readers state each row's `clock`. Before any comparison, the gateway converts the row to the zone in which its record, or
any record under its prefix, was first stored. Pairs of patient ids keep their first zone too, and a patient's update times are converted
to the present one. So local times decide. A later local time is later whether the old zone was wrong or the sender's clock has moved, and
no longer needs an item. One zone for the whole source was rejected: its rows with offsets would have stayed shifted against the others for good.

An earlier local time with a later instant is quarantined unless it repeats a stored version: it is old if the zone was wrong, and new if the
clock was set back. The costs are about 50 more bytes per dated row in a request and, once a source's zone has changed, a chart read per patient and batch.
Of the zones that a source had under an earlier release, only the first and that release's last are found.

A trial on three nodes then showed that an adjustment for another patient no longer matched its claim, whose date had another instant.
Claims are now compared in each of the source's zones.

**Test:** `TimeZoneChangeTest`. It replaces two tests that expected an item where the correction now applies.
