# CA3: "Screening" in a display hid an unlisted eGFR

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** The rule was clear, where 0.2.0 flagged it.

**Cause.** The common excluded keywords of the fix of K11 applied to results.

**Fix.** They apply only to sets without units.

**Test.** `BundledRulesTest`, the cases under "Qualifiers".
