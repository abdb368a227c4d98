# E19: A frozen voter set lost a write

**Who found it.** A model tester.

**How it showed.** After a power cut, the cluster served without the voter that had the write.

**Cause.** [S9](S9-bit-flip-in-voters-file.md).

**Fix.** That of S9.

**Test.** That of S9.
