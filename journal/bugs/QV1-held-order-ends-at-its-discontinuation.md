# QV1: An order that 0.3.0 imported ends at its discontinuation instead of its hold

**Status:** Open. 0.4.0 has it too.

**Who found it:** a model tester of 0.4.0, as a lead. A model repeated it with `check-imports-across-upgrade.js`.

**How it showed:** 0.3.0 imported an order's `NW`, `HD` and `DC`. After the upgrade and a repeated import, the order ends at the `DC`, without an item; in a new cluster it ends at the `HD`.
It has ended in both, so a read of a `validAt` between the two differs, and so does the time of the stop.

**Cause:** 0.3.0 let the `DC` extend the order. Its stored revision is the log's seed, which follows the repeated `HD`.

**Failed attempt:** Dropping a seed once its own ending is sent again corrects this order, and makes others wrong. One whose `DC` alone is resent loses its start, and one whose release (`RL`) is not
resent ends at its hold. Nothing tells whether the repeated rows are complete. A dispute instead was not tried.

**Test:** `HeldOrderTest`, as a known issue.
