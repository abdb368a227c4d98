# WW4: Two drugs whose NDC or RxCUI is all zeros are one row (open)

**Who found it:** a model tester, in Chromium.

**How it showed:** Fills of Eliquis and Advil both had the NDC `00000000000`, or the RxCUI `0`. The chart had both in one group, and the app offered one pair of buttons, which answered for only one of them.

**Cause:** `Code.isPlaceholder` knows no such code, and `isSameProduct` takes equal codes for one product.

**Why it is open:** No fix was built, for lack of time. It needs both changes, and the first is gated on an engine version.

**Test:** `findings.test.ts`, expected to fail. It covers the app's part.
