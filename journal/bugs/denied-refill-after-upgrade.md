# A denied refill that 0.2.0 stored kept its alert

**Who found it:** a model tester.

**How it showed:** Release 0.2.0 stored ORC-1 `DF` like a change, so it reactivated the order. The upgrade disputed that only after a stop that named its drug, and only if the denial had no end.

**Fix:** The scan disputes each current order that such a revision extends past the end of its latest new order, stop or cancellation. Of five such histories that 0.2.0 imported, it disputed one before and all five now. A real extension by `XO` has the same stored form, so it is disputed too.

**Not detectable:** A denial of an order whose start and end the ledger never received, and a denial with an RXD segment, are stored exactly like an ordinary order and fill. Flagging them would flag every HL7 fill. Importing the message again quarantines the fill, and leaves the order. The source must cancel either.

**Test:** `LossAfterUpgradeTest.anOrderThatADeniedRefillMayHaveContinuedIsDisputed`.
