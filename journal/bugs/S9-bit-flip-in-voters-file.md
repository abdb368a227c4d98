# S9: A flipped bit froze the voter set of all nodes

**Who found it.** A model tester.

**How it showed.** Votes no longer moved, and a recovery ignored a real voter and lost a write (E19).

**Cause.** `log/voters` had no checksum, and the highest position spreads with each poll.

**Fix.** The file has a checksum. A file without one gets the lowest position, so the upgrade's full stop also ends a wrong set that has spread.

**Test.** `DamagedFileTest.flippedBitInTheKnownVotersDoesNotOutrankALaterChange`.
