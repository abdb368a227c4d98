# HC1: A late reversal of a death was dropped

**Who found it.** A model tester, with recorded histories.

**How it showed.** It arrived after a later update that had no vital status. The living member had no alerts.

**Cause.** One time per source patient ordered all fields.

**Fix.** The name, birth date, sex and vital status each have their own.

**Test.** `StatementOrderTest`.
