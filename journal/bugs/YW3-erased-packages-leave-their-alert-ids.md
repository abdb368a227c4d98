# YW3: Erased packages left the ids of their alerts

**Who found it.** An existing browser test, which a model tester ran after XW9's fix. No release had it.

**How it showed.** After long-expired packages were erased offline, the clinician's encrypted data still had the member and rule of each critical alert.

**Cause.** XW9's fix stores them as `knownAlertKeys`, outside the download.

**Fix.** They are erased with the expired download. Those of a recalled package or an ended session stay, encrypted, until the clinician next opens a new alert.

**Test.** "long-expired packages are erased offline" in `sessions-browser.test.ts`, seen failing.
