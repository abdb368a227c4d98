# RD44: A gap between two dosages' dates was too short

**Who found it:** a model, while fixing R3.

**How it showed:** Up to 14 hours at each end of the gap counted as taken.

**Cause:** The FHIR reader had no time zone, so it kept only the instants that the gap has in every zone.

**Fix:** It gets the source's zone. A redelivery after a change of that zone, or after an upgrade, replaces the stored gap and does not contradict it.

**Cost:** None known.

**Test:** `FhirElementsTest#aGapBetweenDatesIsInTheSourcesZone`, seen to fail.
