# G13: A valid rule put every node in a crash loop

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Its `matches` pattern nested three repetitions of 1,000.

**Cause.** CEL checks a program's size after compiling it.

**Fix.** `matches` first bounds the expansion from the pattern's text. An oversize pattern is an evaluation error, as it was
whenever it compiled, so stored bundles still compile. The bound is conservative: several repeated groups in a row count as
nested. A directory that 0.2.0 left crashing served again.

**Test.** `BoundedMatchesTest`.
