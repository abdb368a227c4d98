package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;

import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.rules.RuleBundles;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.api.Ledger;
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
