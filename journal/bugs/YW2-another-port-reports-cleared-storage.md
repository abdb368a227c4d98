# YW2: The tablet app on another port reported cleared storage

**Who found it.** A model tester, in a browser on a real node. It came with RD4's fix, and no release had it.

**How it showed.** With an unsent finding, the browser opened the app on another port of the same host, as that of another local node. The app said that its data had been cleared and asked for a repeat, although the finding was still queued under the first port.

**Cause.** The count of unsent actions is also kept in a cookie. The ports of a host share its cookies, but not its databases.

**Fix.** The cookie's name includes the port.

**Test.** "the app on another port of the host reports no cleared data" in `sessions-browser.test.ts`.
