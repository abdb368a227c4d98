# K36: 6,000 slow tablets exhausted 1 GiB heaps (not reproduced)

**Who found it.** A model developer, in one run before 0.2.0; see [admission](../admission.md).

**How it showed.** Two nodes exited. With smaller caches none did, but the tablets had not finished after 4 minutes.

**Cause.** The version caches explained the exits. The slow finish was never explained; that machine was overloaded.

**Fix.** None of its own. Parsed bodies, stored rows and unsent replies are now charged (G19, C11, G17). The load was not run again, because
no idle machine was available.

**Test.** None, since there is no reproduction.
