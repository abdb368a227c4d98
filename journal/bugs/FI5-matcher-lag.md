# FI5: The matcher took several times as long as in 0.4.0

**Who found it:** a model developer, with `benchmarks/time-matching --members 100000 --patients 50000 --seed 39`.

**How it showed:** On one node with four CPUs of a busy machine, the matcher ended 27 s after the feed, against 5 s in 0.4.0 (one run each).

**Cause:** To store each member's probable patients (ADV12), it listed all candidates of a patient again, under every key and for each of its tasks.

**Fix:** It reads only the keys that a probable match needs, and skips a task that precedes the patient's first fact. It now ends after 13 s (one run). The rest is the
cost of ADV12 and of checking each link again. Links (21,690 in 0.4.0, now 21,686), false links (0) and false probable candidates (120) are as before this change.

**Test:** None counts this work. `UnlinkedFactsTest` covers the result.
