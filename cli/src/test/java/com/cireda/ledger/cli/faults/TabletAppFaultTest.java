package com.cireda.ledger.cli.faults;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.web.BrowserRunner;
import com.cireda.ledger.testing.Executables;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the browser tests of the web module that kill or restore a cluster of their own. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class TabletAppFaultTest {
  @Test
  void survivesFaultsOfTheDeviceAndOfNodes() throws IOException, InterruptedException {
    BrowserRunner.runFaultFile(
        "device-faults",
        Map.of(
            "CIREDA_HAPROXY",
            Executables.findOrSkipTest("haproxy").toString(),
            "CIREDA_CERTUTIL",
            Executables.findOrSkipTest("certutil").toString()));
  }

  @Test
  void keepsEachDecisionThroughSeededSequences() throws IOException, InterruptedException {
    BrowserRunner.runFaultFile("sequence-faults", Map.of());
  }
}
