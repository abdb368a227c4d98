# The checker's model of dates between their extremes

**Problem.** Engine version 4 moves year and month dates between their extremes, and lists a rule that has too many. The checker's model
tried only the extremes, so the two seeds of `RandomHistoryTest` had 54 and 41 violations.

| Disagreement | Verdict |
|---|---|
| A warfarin fill of February is current and 56 days old only on a few days of that month | The product was right. |
| A rule is listed for the number of its partial dates, although its outcome is certain | Documented, so the model permits it. |

| Option | Verdict |
|---|---|
| Permit a flag beside any partial date | Rejected: it would miss a missing flag. |
| Predict the limit exactly | Rejected: the count depends on short-circuit order, hashed substance bits and the search budget, so the model would copy `core`. |
| **Search independently, and permit a second result near the limit** | An outcome that an interior date changes must be flagged. The flag became optional in 172 of 6,500 and 126 of 5,400 comparisons. |

The model moves only the facts in whose date a bundled rule is not monotonic. It required a flag that the second recorded history lacked 14 times.
That looked like a new bug, but the history came from a build that tried only every seventh day. In a temporary differential test on random
charts, that build disagreed with the model on 3 of 914, and the current one on none of 5,719.

**Time.** A reading now shares its chart's unchanged lists, and recoded readings are memoized until their next deadline. With both changes and the new search,
checking the recorded histories took 16 s and 22 s, against 14 s and 43 s. These are single runs, and the changes were not timed separately.
