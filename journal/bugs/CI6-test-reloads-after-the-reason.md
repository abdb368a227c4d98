# CI6: A console test reloaded the page after it had shown the reason

**Who found it:** CI, in `ConsoleFormTest`: "a revoked session returns to the form with a reason". A model traced it.

**How it showed:** The sign-in form had no reason. A copy of the test that logged the replies failed in 4 of 7 runs, once without any added delay.
Each failure had the order `401 /v1/users`, then the reload.

**Cause:** The test. It revoked the user while the *Users* page was still requesting its list. That request got the 401, so the console ended
the session and showed the reason. The test then reloaded a console without a session, which has no reason to show.
The console is right in the other orders: of two refused requests only the first ends the session, and every request after the revocation's reply was refused.

**Fix:** The test leaves the console, revokes the user and returns, so that only the new page can get the 401. Its assertion is unchanged, and it
passed with all seven delays. A failed browser test's message now has the names, errors and source lines of its failed subtests.

**Cost:** None known.

**Test:** That test, which was seen to fail before. "shows the sign-in form once its token is revoked" now also expects the reason on an open page, whose two polls are both refused.

**Second reader:** A model found the test as strict: a newly loaded page with a revoked session must still show the reason.
