# K60: Both verifiers accepted other encodings of a signature

**Who found it.** A model tester, from what the journal and the manual of 0.2.0 recorded.

**How it showed.** Padding and unused bits were ignored.

**Cause.** The platforms' decoders are lenient.

**Fix.** The verifiers encode the bytes again and compare.

**Test.** `SigningKeyTest#clientAcceptsOnlyTheCanonicalEncodingOfASignature`, `signatures.test.ts`.
