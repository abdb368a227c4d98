# R21: A repeated denial retracts the paid claim after an upgrade

**Who found it:** a model, as a lead.

**How it showed:** An earlier release read an undated FHIR denial as a fill. Repeated after the paid claim, the denial retracted it.

**Cause:** The denial is now read as a retraction, so it does not count as a repeat, and undated versions are ordered by arrival.

**Fix:** The denial applies, and now opens an item. The input does not determine more. Earlier releases stored the same fill for a paid and a
denied claim, so "denied; upgrade; paid, denial repeated" and "paid; upgrade; paid repeated, new denial" have the same stored data and the same input, and
opposite right answers. The paid version may also precede the upgrade ([LD6](LD6-denial-repeated-alone.md)).

**Test:** `TwoUpgradesImportTest`, the two denials. The known-issue test expected the fill to stay, which is wrong for the second history.
