# ZC4: An old FHIR result was dated by its issue

**Who found it:** a model tester.

**How it showed:** A normal potassium of 20 days ago had an `effectiveTiming`, or an `effectivePeriod` with only an end, and was issued yesterday. It hid a 6.8 of two days ago.

**Cause:** Only a period's start was read, so the time of recording stood in. Onsets, claim lines and statements had the same fault, and such a procedure was quarantined.

**Fix:** `ResourceFacts.getEventTime` gives such a period's end and a timing's first event. A statement starts no later than it ends. A procedure in progress with only an end is still quarantined, because that end may be planned.

**Cost:** What 0.4.0 stored keeps its time, of which nothing shows the origin, until a later version arrives. Importing the same version again [leaves both times](WH2-reimport-keeps-both-dates.md).

**Test:** `FhirReaderTest.aStatedTimeWithoutAStartPrecedesTheTimeOfRecording`, seen failing. The tester's script passes.
