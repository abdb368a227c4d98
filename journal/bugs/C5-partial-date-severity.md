# C5: A month-dated result hid a critical severity

**Who found it.** A model tester, on 0.2.0.

**How it showed.** An eGFR of 22 dated by month, and 40 on its 15th, gave an unflagged warning.

**Cause.** The two extremes were compared only by their kind of outcome.

**Fix.** If findings differ, the rule fires with the lower severity and is flagged. Making it unknown was rejected, because that
drops a warning that every reading gives.

**Test.** `BundledRulesTest`, the cases under "Partial dates".
