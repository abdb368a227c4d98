package com.cireda.ledger.cli.faults;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.web.BrowserRunner;
import com.cireda.ledger.testing.Executables;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the console in a browser behind HAProxy, while nodes fail. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class ConsoleFaultTest {
  @Test
  void worksThroughTheFailureOfItsNode() throws IOException, InterruptedException {
    BrowserRunner.runFaultFile(
        "console-faults",
        Map.of("CIREDA_HAPROXY", Executables.findOrSkipTest("haproxy").toString()));
  }
}
