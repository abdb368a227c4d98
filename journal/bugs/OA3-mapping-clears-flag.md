# OA3, ADV16: A code map cleared a flag, or kept a false alert

**Who found it.** Two model testers of 0.4.0.

**How it showed.** Mapping a local fall to its correct, unlisted SNOMED CT code made the rule clear. Correcting a wrong map while a source was behind left the false alert.

**Cause.** A mapped code's display was never read. A supporting fact counted as long as any rule read it.

**Fix.** From engine version 5, a target is judged as if it had been sent, unless a code is mapped to itself. A recommendation ends once a supporting fact has left its rule's value sets.

**Test.** `MappedCodeTest`.
