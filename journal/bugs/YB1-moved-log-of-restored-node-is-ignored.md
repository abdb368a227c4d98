# YB1: The manual's way to move a log failed on a restored node

**Who found it.** A model tester, by reading FB1's fix, and then on a node process.

**How it showed.** After `log/` was moved to `LOG_DIR/NODE_ID`, as the manual said, a restored sole node ignored it and waited with "every copy of the log was lost". The moved log was untouched.

**Cause.** Since FB1's fix, `LogDisk.selectDirectoryName` always adds the `clusterId` on a restored node, and the procedure did not say so. Clusters that 0.4.0 restored have no `restored` setting and are not affected.

**Fix.** Only the manual changed: it names the restored node's directory. The node still does not notice its own log under the other name.

**Test.** None for the procedure.
