# NU6: Long histories across the upgrade leave a death undisputed (open)

**Who found it:** two model testers, who ran random histories on 0.4.0 with an upgrade, and on this release alone.

**How it showed:** A few of 10,000 ended deceased, without an item, only with the upgrade. The "Identity" row of [the leads](../leads-0.5.md) has the cases.

**Cause:** The upgrade's checks rebuild each death's support from what 0.4.0 stored, and miss these orders of edits and splits.

**Status:** The shorter cases are fixed as ZO1, ZO2, ZO4, ZO5, WU1 and WU3. No fix of these was tried, and they have no test yet.
