# FL3: A peer could answer from a lost history before its tail saw the fork

**Who found it.** A model, by reading the fix for LOG7. It was not seen on a cluster.

**Cause.** A peer's read named only an index. After a vouch for a shorter log, a node that was paused or cut off from the voters had applied other entries at that index, and a hedged read could reach it.

**Fix.** A read carries the index and time of its sender's last entry. Time rises with the index, so the peer refuses if that entry and its own last one are ordered differently by the two. The cost is two fields.
What remains is a read whose sender passes the peer's last index between the read's barrier and its request.

**Test.** `NodeFaultReadinessTest.readFromANodeWhoseLogHasForkedIsRefused`.
