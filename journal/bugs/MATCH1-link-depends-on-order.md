# MATCH1 to MATCH5, MATCH8, MATCH16: The order of arrival decided whether a twin was linked

**Who found it:** a model tester, on 0.4.0.

**How it showed:** A link that one order refused stayed unflagged in another: with the roster last (MATCH1), after a correction (MATCH2), a later member
(MATCH3) or a later holder of the number (MATCH4), beside a concurrent enrolment (MATCH5, MATCH8), and with two middle names (MATCH16).

**Cause:** Three classes each had a part of the conditions under which a link still holds, nothing ran for a new holder of a number, and the matcher skipped
the tasks that were queued during its batch.

**Fix:** `AutomaticLinks.findDoubt` has every condition, and both makes and keeps a link. The catalog queues each changed holder, member and distinction, and
the matcher decides the dependent links again, without what each patient has itself given the member. The property test found two further orders: a doubted
link's number supported another link, and a holder of two members' numbers prevented a link only once it was linked.

**Failed attempt:** The same conditions flagged the old records of a member whose family name had changed. The member's former name now counts, and two ids of
one source with the same exact name no longer prevent a link.

**Cost:** The matcher checks every new link a second time. A relative who presents a member's number now flags that member's earlier automatic links too.

**Measured:** `time-matching --seed 39 --members 100000 --patients 50000`, one run each on one node. 0.4.0 made 21,690 links and this build 21,686. Both had no false link,
120 false probable candidates and no item on a link. The matcher finished 8 s after the feed in 0.4.0 and 54 s after it here, but this run shared its four CPUs with more
other work: its roster, which the matcher hardly touches, took 2.4 times as long.

**Stored data:** After the upgrade, the matcher decides every automatic link of 0.4.0 again, whenever it has no other task.

**Test:** `LinkOrderTest`, `AutomaticLinkTest`.
