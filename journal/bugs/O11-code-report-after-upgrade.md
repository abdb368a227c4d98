# O11: The code report was empty and complete after an upgrade

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A local code was under `cannotAssess`, but not in the report.

**Cause.** Codes are logged on arrival, and earlier rules classified more of them.

**Fix.** The report of a source from before engine 3 says that it is incomplete. Charts are not scanned, so earlier codes appear
only when they are sent again.

**Test.** `BundleUpgradeTest#codeReportOfAnEarlierSourceIsIncomplete`.
