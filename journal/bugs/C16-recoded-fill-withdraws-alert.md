# C16: An added coding withdrew a critical alert while the pharmacy was behind

**Who found it.** A model tester, on 0.2.0.

**How it showed.** The cited fill had run out, and was sent again with an NDC.

**Cause.** Only the cited fact itself or a higher revision was retained.

**Fix.** Cited facts are first resolved to the variants that replaced them. This also covers a result outside its window. The
simulation then found a new version with the same evidence in another order, so evidence is compared without order.

**Test.** `EvaluationScenarioTest#expiredSupportStaysAfterItGainsACoding`.
