# OE2: Concurrent reads of a record's latest revision exhausted the heap

**Who found it.** A model tester. The route was in no release.

**How it showed.** 60 concurrent reads of a record with 1,800 revisions of 16 KB stopped a node with a 1 GiB heap. A single read got 413.

**Cause.** A request kept a chart's selected revisions after releasing the chart's permit, and reserved no memory for them. So did a batch that is compared
with stored revisions. The read also loaded and counted the chart three times.

**Fix.** Both reserve those bytes. A selection over 512 KiB is dropped while its request waits, which costs a second read of the chart. The read selects the record and its parts together.

**Cost.** Such requests now run in turn. With a 1 GiB heap on a saturated machine, 30 clients that corrected records with 1.1 MB of history made 726 to 790 writes
in 12 s, instead of 2,140 to 4,599 (three runs each).

**Test.** `LargeRowTest#revisionsThatOutliveTheirChartAreReservedOnce`.
