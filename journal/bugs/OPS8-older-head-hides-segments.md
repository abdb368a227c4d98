# OPS8, RC4: An older head hid the later segments

**Who found it.** A model tester; RC4 was recorded as a limit.

**How it showed.** A writer that was paused before its rename rewound `head`, and the archive got a gap. An older `head` verified and restored to an earlier time without a warning.

**Cause.** Only `head` named the newest segment, and its replacement was unconditional.

**Fix.** A segment's name starts with its time, and it holds a copy of its head. Writers and restores list the names after `head`, and take the newest intact one. A writer also replaces a missing or damaged `head` in that way.

**Rejected.** A conditional write: directories and some stores have none, and it does not help a `head` that the store itself rewinds.

**Cost.** One listing and a copy of the head per segment. Segments of 0.4.0 have random names, and are found only through a head. A complete earlier copy of the whole archive is still valid.

**Test.** `DamagedArchiveTest#aPausedWritersHeadLosesNoLaterSegment`, `#aWriterReplacesAMissingOrAlteredHead`, `ArchiveSweepTest`.
