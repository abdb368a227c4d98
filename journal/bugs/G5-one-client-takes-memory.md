# G5: One client took all sync memory

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Chunked uploads that opened together held 100% of it, and another tablet's syncs all got 429.

**Cause.** The client's share was checked only when a request opened, and a chunked body declares no size.

**Fix.** Every growth checks the share, and slow uploads are counted by what they hold. Revoked tokens hold nothing (G4).

**Test.** `AdmissionTest#uploadsThatOpenTogetherStayWithinTheirClientsShare` and `#slowChunkedUploadsLeaveAQuarterOfTheMemory`.
