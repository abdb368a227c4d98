# The Java tablet did not split an upload that always got 408

**Who found it:** a model tester, as a lead from the code.

**How it showed:** The transport resent the same body until its timeout.

**Cause:** It retries 408, so the tablet's own handling of that status was never reached.

**Fix:** A 408 counts as a lost connection, after several of which the transport advises a split.

**Test:** `PoorLinkTest.advisesSplittingAnUploadThatTheGatewayAlwaysFindsStalled`.
