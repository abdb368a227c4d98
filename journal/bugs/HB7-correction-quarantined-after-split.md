# HB7: After a split, a correction for an identifier that stayed was quarantined

**Who found it.** A model tester, on the second version of the identity fixes.

**How it showed.** It got `contradicted`, as on 0.2.0.

**Cause.** The patient still named the revived member, so its statements were forgotten.

**Fix.** A split names the kept member in its patients.

**Test.** `SplitTest#identifierThatStaysCanStillBeCorrected`.
