# VC5: A later clause cancels an affirmation of hemolysis

**Who found it.** A model tester of the chart's fixes, on a node. It is a regression against 0.4.0.

**How it showed.** With "Specimen grossly hemolyzed, potassium not reliable" or "Specimen hemolyzed, recollect if clinically indicated", the result had no qualifier and the alert no contradicting evidence. 0.4.0 had both. Importing again removes the stored qualifier.

**Cause.** `Hemolysis.hasAffirmation` lets "not" or "if" anywhere in a sentence deny all of it.

**Fix.** A later clause denies only if it is nothing but an answer. See VC4.

**Test.** `HemolysisTest`, `Hl7ReaderTest#onlyAnAffirmationMarksAResultAsHemolyzed`.
