# TAB23: A notice moved the drug list under the nurse's finger

**Who found it.** A model tester, on 0.5.0.

**How it showed.** Offline, "Not synced" appeared above the list 0.7 s after a tap, and the next tap charted another drug as stopped.

**Cause.** Every notice was in the page's flow. Two earlier fixes (TAB13, the double tap on "Mark as read") had each handled one of them.

| Option | Result |
|---|---|
| Scroll by the notice's height | Not built. It cannot hold controls on both sides of a notice, and cannot undo a removal at the top of the page. |
| Fixed slots for all notices | Not built. "Cannot assess" has up to a screen of text. |
| All notices in an overlay | Not built. A stale feed's notice would cover part of every visit. |
| A notice keeps the space that it had when its screen opened, and later ones go to a tray | Chosen: `NoticeSlot` and `NoticeTray`. A form's failure overlays what follows it, and the top bar has fixed cells. |

A sync can also add a drug or an alert, which must move what follows. `guardMovedButtons` makes a button that has moved by over 20 px ignore taps
for a second. It replaces the delay of "Mark as read". It sets `pointer-events`, for which Playwright waits, so the other browser tests needed no change.

**Cost.** A notice that ends leaves an empty space until its tab is opened again. The tray covers up to 40% of the viewport until it is collapsed.

**Test.** `findings-browser.test.ts` compares the positions of the controls at two widths.
