package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.cli.common.ShutdownHook;
import com.cireda.ledger.server.node.Node;
import com.cireda.ledger.server.scheduling.CarrierWatchdog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code node} command. */
@Command(name = "node", description = "Runs one node in the foreground until SIGTERM or SIGINT.")
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "F",
      description = "Configuration file.")
  private Path configFile;

  @Override
  public Integer call() throws Exception {
    ClassArchive.scheduleCreation();
    try (var _ = new CarrierWatchdog(Duration.ofMillis(500), NodeCommand::haltStalledNode)) {
      Node node = Node.start(ClusterDirectory.readCurrentConfig(configFile));
      try (var _ = new ShutdownHook(node::close)) {
        node.awaitTermination();
      }
    }
    return 0;
  }

  /** Ends the process, so that its supervisor restarts it. The logger may be stalled too. */
  private static void haltStalledNode() {
    System.err.println("cireda: no request thread has run for a minute, so the node exits");
    Runtime.getRuntime().halt(CommandLine.ExitCode.SOFTWARE);
  }
}
