# CON2, CON8, CON9: A steward was not told of an unknown id, a duplicate or a further tablet

**Who found it:** a model tester, on 0.4.0.

**How it showed:** A crosswalk counted an id that its source never sent as linked (CON2). Members with one name and birth date but no common number were no candidates (CON8). A tablet
that downloaded the member after a split's preview did not outdate it (CON9).

**Cause:** The outcome had a cause only for a refusal. Only numbers had an index of their holders. The check of a preview read facts, actions and edits.

**Fix:** Such a link is still made, because a crosswalk may precede its feed, but its outcome has a cause, and the console counts and lists those rows apart. The index of
numbers also has a key per given name, family name and birth date, which the upgrade adds for earlier members. A package for a tablet that had none of the member's
identity version outdates a preview. A further package for a listed tablet does not, or its syncs could outdate every preview; nor does a version that a recompute issues.

**Cost:** An enrolment reads and writes one more row. A sync without actions changes the register that guards previewed splits, as one with actions did.

**Test:** `StewardWarningTest`, and the crosswalk in `matching-browser.test.ts`.
