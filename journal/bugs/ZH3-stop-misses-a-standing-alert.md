# ZH3: A clinician's stop did not reach a standing alert

**Who found it:** a model tester, in the fix of [TAB7](TAB7-own-stop-only-contradicts.md).

**How it showed:** While a pharmacy was behind, "not taking" after the same clinician's "taking" left the alert at its version, with no contradicting evidence. The new test also showed that the stop of an unclassified drug did not end its flag.

**Cause:** `AuthorStops` removed the statement from a standing recommendation's evaluation too, so the stop had nothing to contradict. It did not read unclassified stops.

**Fix:** A standing recommendation keeps its support, and gains the stop as contradicting evidence. An unclassified stop ends its author's statement with the same code and, under a placeholder, the same text.

**Cost:** None known.

**Test:** `StandingRecommendationTest.gainsNewEvidence` and `code-cases.csv`, seen failing. The tester's script passes.
