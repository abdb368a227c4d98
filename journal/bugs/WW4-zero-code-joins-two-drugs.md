# WW4: Two drugs whose NDC or RxCUI was all zeros were one row

**Who found it:** a model tester, in Chromium.

**How it showed:** Fills of Eliquis and Advil both had the NDC `00000000000`, or the RxCUI `0`. The chart had both in one group, and the app offered one pair of buttons, which answered for only one of them.
In process, one's "not taking" also ended the other's "taking", and an allergy under that code matched any such drug.

**Cause:** `Code.isPlaceholder` knew no such code, and `isSameProduct` took equal codes for one product.

**Fix:** From engine version 5, an RxCUI of zeros and an NDC of zeros or nines are placeholders in the chart and the rules, so the display names the drug. The app does the same.

**Cost:** None known.

**Test:** `ChartCompletenessTest.groupsFacts`, `code-cases.csv` and `findings.test.ts`, all seen failing.
