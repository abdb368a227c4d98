# ZC8: An answer about one drug applied to another

**Who found it:** a model tester.

**How it showed:** Two drugs had a placeholder code and differed in their text. After "Stopped" on one, "Stopped" on the other saved nothing, and "Taking" retracted the first answer.

**Cause:** The app matched an answer to a drug by system and code, while the chart also groups such codes by text.

**Fix:** `hasSameSubject` also compares the names, unless the code is an RxCUI or an NDC. The Java tablet matches no answers.

**Cost:** None known.

**Test:** `findings.test.ts`, seen failing. The tester's script passes in Chromium.
