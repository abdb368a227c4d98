# VI1: The upgrade reopens a resolved doubt about a link

**Who found it:** a model tester, on a build before 0.5.0. Release 0.4.0 does not have it.

**How it showed:** Under 0.4.0, a steward resolved the items that a member's new Medicare number and a twin's enrolment had opened. After the upgrade both links had an open item again.
An item that was still open got a second one.

**Cause:** The upgrade checks each automatic link again. `DoubtedLinks.flagLink` finds an earlier item by its id and cause, and 0.4.0 used other ids and causes.

**Fix:** Before a node serves, `EarlierLinkItems` stores for each such item a resolved one with the doubt that the link had when the steward decided, or at the upgrade if
the item is open. Another cause still opens an item.

**Test:** `NeedlessDoubtTest.theUpgradeRepeatsNoItem`.
