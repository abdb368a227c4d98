package com.cireda.ledger.benchmarks.endpoints;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a table of each endpoint's wait at each {@link Size}. */
@Command(
    name = "time-endpoints",
    mixinStandardHelpOptions = true,
    description =
        "Prints the median and maximum wait of each endpoint in ms, at three sizes. It adds test"
            + " data and rotates the signing key, so use a disposable cluster.")
public final class EndpointBenchmark implements Callable<Integer> {
  private static final int WARMUP_ROUND_COUNT = 20;
  private static final int ROUND_COUNT = 9;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Directory of a running cluster.")
  private Path clusterDirectory;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new EndpointBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = ClusterFile.read(clusterDirectory);
    List<Timings> columns = new ArrayList<>();
    try (var transport = new Transport(cluster.toTransportOptions())) {
      runRounds(
          Size.USUAL, WARMUP_ROUND_COUNT, new Timings(transport), transport, cluster.adminToken());
      List<Operations> operationsBySize = new ArrayList<>();
      for (Size size : List.of(Size.USUAL, Size.TENFOLD, Size.EXTREME)) {
        columns.add(new Timings(transport));
        operationsBySize.add(
            runRounds(size, ROUND_COUNT, columns.getLast(), transport, cluster.adminToken()));
      }
      for (int round = 0; round < ROUND_COUNT; round++) {
        operationsBySize.forEach(Operations::runCodeMapRound);
      }
    }
    System.out.println("| Operation | Usual | Tenfold | Extreme |\n|---|---|---|---|");
    Timings.formatRows(columns).forEach(System.out::println);
    return 0;
  }

  private static Operations runRounds(
      Size size, int roundCount, Timings timings, Transport transport, String adminToken) {
    System.err.println(roundCount + " rounds at " + size);

    var operations = new Operations(new Fixture(size, transport, adminToken), timings, adminToken);
    for (int round = 0; round < roundCount; round++) {
      operations.runRound();
    }
    return operations;
  }
}
