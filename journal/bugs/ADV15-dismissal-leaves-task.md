# ADV15: A dismissal left the acceptance's Task requested

**Who found it.** A model tester of 0.4.0.

**How it showed.** A device accepted an alert and then dismissed it. The urgent Task stayed `requested`.

**Cause.** Only an acceptance's events had a Task.

**Fix.** From engine version 5, a dismissal or deferral that replaces an acceptance carries that Task as `cancelled`. Of two acceptances in a row, only the later one's Task is cancelled.

**Test.** `OutboundApiTest#aLaterDismissalCancelsTheTask`.
