package com.cireda.ledger.simulator.checker.wire;

/** A package as the history holds it. */
public sealed interface ReceivedPackage
    permits SyncReply.Envelope, CompactPackage, PackageSummary {}
