# A denied refill that 0.2.0 stored kept its alert

**Who found it:** a model tester.

**How it showed:** Release 0.2.0 stored ORC-1 `DF` like a change, so it reactivated the order. The upgrade disputed that only after a stop that named its drug, and only if the denial had no end.

**Fix:** The scan disputes each current order that such a revision extends past the end of its latest new order, stop or cancellation. Of five such histories that 0.2.0 imported, it disputed one before and all five now. A real extension by `XO` has the same stored form, so it is disputed too.

A denial of an order that the ledger never received has no earlier end to compare with. Its revision still shows that its ORC-1 was not `NW`, so the scan disputes each
current order without a new-order message, stop or cancellation. An order that started with `NW` raises nothing. A source that announced its orders with `OK` or `XO` gets one item per current order.

**Neither a repair nor a flag is possible for a fill (DF1):** A denial with an RXD segment and the fill that it denies differ only in ORC-1. Release 0.2.0 used that field for the rank alone, which is 0 for
both. The importer sent observations, so neither the log nor a store has the message, and the ORC of an RDS message stored no order. The two histories are equal byte for byte: any flag for one is
raised by every HL7 fill. Importing the message again quarantines it, which flags the patient, and the source can cancel the fill.

Disputing only the HL7 fills of the 180 days before the upgrade was tried. For 100 members with one monthly prescription and no denial, it opened 600 items and flagged all 100, so it was dropped.

**Tests:** `LossAfterUpgradeTest`: `anOrderThatADeniedRefillMayHaveContinuedIsDisputed`, `aCurrentOrderThatOnlyADeniedRefillMayHaveStatedIsDisputed`, and the known issue `aFillThatADeniedRefillStatedIsDisputed`.
