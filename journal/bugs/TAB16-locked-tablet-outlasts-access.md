# TAB16, TAB17, RD21: A locked tablet showed patients that it should have erased

**Who found it.** A model tester of 0.4.0.

**How it showed.** After an expiry, a reassignment or a split, a locked tablet that had been online unlocked offline with all its packages. With "Work offline", it ignored a revocation too.

**Cause.** The sealed upload checked only for a revocation, and could not name the packages, which are encrypted. "Work offline" suppressed the request.

**Fix.** The reply says whether the access has ended. Each write seals the list of packages to the cluster, which answers with the recalled package ids; the unlock applies them before anything shows. A locked tablet asks also with "Work offline", though without actions, and again at each lock and unlock. A tablet that 0.4.0 locked has no list until its next unlock.

**Cost.** One HPKE encryption per write, and up to 3 s per unlock on a link that hangs. A backup together with a locked tablet now reveals its member ids.

**Test.** `lock-browser.test.ts`; `sso-browser.test.ts` for a clinician who is disabled at Keycloak.
