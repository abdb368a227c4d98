# HC8: An ending that overtook a change kept the wrong drug

**Who found it.** A model tester, with recorded histories.

**How it showed.** A `DC` without a drug arrived before the earlier `XO`. The ended order kept its first drug, without a flag.

**Cause.** A completed ending took only an earlier start from a late row.

**Fix.** That of [OB13](OB13-change-after-bare-stop.md), which is the same bug.

**Test.** `RecordHistoriesTest`, "a change that arrives after a discontinuation without a drug still applies".
