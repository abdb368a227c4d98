# References by identifier, and codes that change a fact's meaning

**References (NEW12).** `Patient?identifier=…` was quarantined while its member read as clear. Such a reference usually names a Patient of an earlier import, so the import's own index is not enough.
Each identifier's digest is stored as a dependency, which needed no new table. Taking the value as the patient id was rejected: record number 123 and `Patient/123` can be two people. Identifiers are
only added, so one that moved between patients is ambiguous and flags both, unless the import has the Patient.
It costs time: 20,000 Patients with three identifiers each took 9.3 to 10.9 s, against 5.8 to 6.9 s with 0.3.0 (three runs each, not alternated, one node on 4 shared CPUs; the
figure includes this release's other changes). The identifiers are saved 1,000 at a time on the reading thread.

A model tester removed a mistyped record number from a Patient. A later result for that number, whose owner was not imported, was still filed under the first patient. Each Patient's current
identifiers are now one more dependency, which a lookup checks. Earlier holders still make an identifier ambiguous, because importing an old export again would otherwise move it back.

**Dispositions (NEW13).** UB-04 20 and 40 to 42 are deaths, and 30 is a stay that continues. Older tables give all of 20 to 29 to deaths, but 21 is now a transfer to law enforcement.

**Empty lists (NEW14).** Listing the codes as unrelated in the rules would not do, since such entries often have no date and were refused before that. The entry is a reversible retraction of its own record.
"No information" remains unknown.

**Gaps (R3).** The qualifier has the gap's two instants, so rules need not flag the whole course. A record per step was rejected before, because a cancellation would miss stored ids.

**Inferred ends (RA5).** Marking every completed order would flag ordinary ones. It is marked only if `lastUpdated` moves its end past what its own dates allow, or past two supplies if it has none.
