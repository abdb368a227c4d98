# FI2: A source's merge of a nickname with a married name was refused

**Who found it:** a model tester, on a build before 0.5.0.

**How it showed:** The merge of Margaret Tarrow and Peggy Okafor, with one birth date and sex, got 409. Release 0.4.0 took it.

**Cause:** MATCH10's check took two names without a common word for wholly different.

**Fix:** `JoinCheck` also requires that matching rates them `different`, so a nickname or a typing error relates them.

**Test:** `NeedlessDoubtTest.aSourceMergesANicknameOrATypingErrorWithAnotherFamilyName`.
