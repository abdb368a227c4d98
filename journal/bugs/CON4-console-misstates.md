# CON4, CON6, CON10, CON11: Console pages misstated what they had loaded

**Who found it.** A model tester of 0.4.0.

**How it showed.** Conflicts diluted the dismissal rate. A node without a quorum was "not answering". 70 alerts that became critical previewed as reissues. "Filter" refreshed nothing.

**Cause.** The rate divided by all counts, a live query retried past its own timeout, the preview kept the first rows, and an unchanged hash raises no event.

**Fix.** The rate is of applied decisions. A live query shows each refusal. Changes of severity are counted and come first. Navigating to the current route reloads its queries.

**Test.** `console-forms-browser.test.ts`.
