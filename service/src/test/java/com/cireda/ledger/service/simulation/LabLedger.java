package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.Principal;
import java.util.Random;

/** A simulated cluster with the bundled rules and one source, whose id is {@code lab}. */
record LabLedger(Ledger ledger, Principal lab) {
  static LabLedger create() {
    var random = new Random(0);
    var cluster = new SimulatedCluster(random, new Scheduler(random), new Coverage(), 1_000_000);
    var ledger = new Ledger(cluster.connectGateway(_ -> {}));
    ledger.getRules().bootstrapRules(RuleBundles.readBundledSource());
    var source = Source.newBuilder().setSourceId("lab").setKind(Source.Kind.LAB);
    return new LabLedger(ledger, ledger.getAccess().putSource(ROOT, source.build()).principal());
  }
}
