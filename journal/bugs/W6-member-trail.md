# W6: Reviews, traces and look-ups were not in a member's trail

**Who found it.** A model tester, on 0.2.0.

**How it showed.** They appeared only in the global trail, without a member or the id that was looked up.

**Cause.** A record had one member, chosen before the read.

**Fix.** A second record lists the members of the answer: for reviews, traces, look-ups, lists of members and duplicates. A
member's trail also scans the partition that holds those lists.

**Test.** That of G15, and `screens-browser.test.ts` as a steward and an auditor.
