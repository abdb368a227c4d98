# G17: Unread replies took ten times their memory

**Who found it.** A model tester, on 0.2.0.

**How it showed.** One client reached 1,037% of the sync memory.

**Cause.** Queued requests started whatever the budget, and replies were charged without a limit.

**Fix.** Nothing starts while the budget is exceeded. A reply over 16 KiB that exceeds the client's share or the budget becomes
503, or 504 after a write. One large reply is always sent.

**Test.** `AdmissionTest#unreadRepliesStayWithinTheMemory`.
