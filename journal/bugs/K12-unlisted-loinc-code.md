# K12: Real LOINC codes read as other tests

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** 7 of 7 codes, such as a stated weight, were ignored.

**Cause.** The lists omitted them.

**Fix.** They are listed. Another LOINC code is unknown if its display or unit suggests the test. Potassium in mass units is
flagged, not converted, because listing mg/dL would make most local chemistry results candidates.

**Test.** `BundledRulesTest`, the cases under "An unlisted code".
