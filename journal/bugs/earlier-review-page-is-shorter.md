# After an upgrade from 0.1.0, an earlier page of reviews was shorter

**Who found it:** a model developer, with data that was killed under load.

**How it showed:** `GET /v1/reviews?limit=1000` as of an earlier time had 204 items, and after the upgrade 200 and `next`. In the seven other cases of that run (C10 and V1 to V9 of both releases;
I1 and the R, K and X inputs of 0.2.0), all 30,422 answers were equal. They take minutes, so the committed archive continues only C10.

**Cause:** 0.2.0 limited a page, because its items read charts.

**Fix:** A page in the form of 0.1.0 has no such limit, and compares no charts.

**Test:** `ReleasedCasesTest.dataKilledUnderLoadGivesTheRecordedAnswers`.
