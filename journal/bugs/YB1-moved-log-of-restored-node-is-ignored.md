# YB1: The manual's way to move a log failed on a restored node

**Who found it.** A model tester, by reading FB1's fix, and then on a node process.

**How it showed.** After `log/` was moved to `LOG_DIR/NODE_ID`, as the manual said, a restored sole node ignored it and waited with "every copy of the log was lost". The moved log was untouched.

**Cause.** Since FB1's fix, `LogDisk.selectDirectoryName` always added the `clusterId` on a restored node, and the procedure did not say so. Clusters that 0.4.0 restored have no `restored` setting and are not affected.

**Fix.** A restored node uses `LOG_DIR/NODE_ID` if its link points there, or if it has no log and that directory has its own `historyId`. The old cluster's log has another, so it is still left alone. Changing only the manual, the first attempt, broke the procedure of 0.4.0.

**Cost.** None known.

**Test.** `SeparateLogDiskTest#aRestoredNodeFindsItsLogUnderItsId`, which was seen to fail.
