# IE2: Repeated merges counted reviewed actions as omitted

**Who found it.** A model developer, by reading. It was reproduced only in the simulation.

**How it showed.** After 21 merges of a member with 900 actions, a retraction raised a review with an `omittedCount`, although each action had its own.

**Cause.** Each merge passes all actions on again, and the copies counted toward the limit of one entry's reviews, where they could also displace other actions.

**Fix.** From engine version 3, an inherited action is selected once. The copies are still stored.

**Test.** `ReviewScenarioTest#repeatedMergesCountNoActionAsOmitted`.
