# TW4: A wrong future time that had passed hid a correction

**Who found it:** a model tester.

**How it showed:** A FHIR or delimited version was dated six hours ahead, and imported later. Its correction, with the right time, was superseded without an item.

**Cause:** The rows equal those of a late delivery, and no other evidence was read.

**Fix:** Two kinds of evidence now dispute the versions. A version that is dated after its file was written counts as current at the file's time, which contradicts the order of the two. A correction below the source's watermark cannot be a late delivery; that rule is limited to 26 hours, the size of a zone's error.

**Test:** `UnorderedVersionTest`. Its expected failure had no such evidence, and so demanded the opposite of `aLateCorrectionFromTheSameClockOpensNoItem` for equal input.

**Not possible:** Without either, the input is that of a backfill that runs newest first.

**Failed attempt:** Disputing every later delivery of a different correction within 26 hours, without a watermark, catches the rest. It also flagged six cases of `UnorderedVersionTest` whose order was right: four late deliveries, and two whose `versionId` or exports confirmed it.
The four have the bug's very input, and the highest revision must win in any order of arrival. The attempt was dropped, and the case without evidence is a known issue in that test.

**Not covered:** Delimited rows of a claims source have no `order`, so neither rule reads them.
