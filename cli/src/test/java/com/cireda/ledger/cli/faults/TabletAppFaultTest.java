package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.Executables;
import com.cireda.ledger.cli.JavaProcesses;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.cluster.PortRange;
import java.io.IOException;
import java.util.List;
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
    runBrowserTests(
        "device-faults",
        Map.of(
            "CIREDA_HAPROXY",
            Executables.findOrSkipTest("haproxy").toString(),
            "CIREDA_CERTUTIL",
            Executables.findOrSkipTest("certutil").toString()));
  }

  @Test
  void keepsEachDecisionThroughSeededSequences() throws IOException, InterruptedException {
    runBrowserTests("sequence-faults", Map.of());
  }

  static void runBrowserTests(String name, Map<String, String> variables)
      throws IOException, InterruptedException {
    ProcessBuilder cireda = JavaProcesses.createBuilder(List.of(), List.of());
    var builder =
        new ProcessBuilder(
            "../web/run-npm", "run", "--silent", "test-file", "target/test/" + name + ".test.js");
    Map<String, String> environment = builder.environment();
    environment.putAll(cireda.environment());
    environment.putAll(variables);
    environment.put("CIREDA_COMMAND", Json.MAPPER.writeValueAsString(cireda.command()));
    environment.put(
        "CIREDA_CHROMIUM",
        Executables.findOrSkipTest("chromium", "chromium-browser", "google-chrome").toString());
    try (var ports = PortRange.reserveFreeRange()) {
      environment.put("CIREDA_BASE_PORT", Integer.toString(ports.getBasePort()));
      Process tests = builder.redirectErrorStream(true).start();
      tests.inputReader().lines().forEach(System.out::println);
      assertThat(tests.waitFor()).as("the exit status of %s", name).isZero();
    }
  }
}
