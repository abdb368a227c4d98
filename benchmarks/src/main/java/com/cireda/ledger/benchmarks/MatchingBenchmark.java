package com.cireda.ledger.benchmarks;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.matching.MatchPopulation;
import com.cireda.ledger.simulator.matching.MatchReport;
import com.cireda.ledger.simulator.matching.MatchRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the speed and the errors of patient matching. */
@Command(
    name = "time-matching",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Sends a generated roster and feed to a disposable cluster, and compares its links with the"
            + " truth. The exit status is 1 after a false link, or too few links or candidates.")
public final class MatchingBenchmark implements Callable<Integer> {
  private static final int SEARCH_COUNT = 200;

  enum Step {
    ROSTER,
    FEED,
    SEARCH,
    CHECK
  }

  @Option(names = "--dir", required = true, paramLabel = "D", description = "A running cluster.")
  private Path clusterDirectory;

  @Option(names = "--members", paramLabel = "N", description = "Size of the roster.")
  private int memberCount = 2_400_000;

  @Option(names = "--patients", paramLabel = "N", description = "Size of the feed.")
  private int patientCount = 1_000_000;

  @Option(names = "--batch", paramLabel = "N", description = "People per request.")
  private int batchSize = 1000;

  @Option(names = "--seed", paramLabel = "N", description = "Selects the people.")
  private long seed = 1;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      description = "What to run, in order.")
  private List<Step> steps = List.of(Step.values());

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new MatchingBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = ClusterFile.read(clusterDirectory);
    boolean meetsGoals = true;
    try (var transport = new Transport(cluster.toTransportOptions())) {
      var population = new MatchPopulation(seed, memberCount, patientCount);
      var run = new MatchRun(population, batchSize, transport, cluster.adminToken());
      for (Step step : steps) {
        long startNanos = System.nanoTime();
        switch (step) {
          case ROSTER -> run.enrollRoster();
          case FEED -> run.sendFeed();
          case SEARCH -> printSearches(run);
          case CHECK -> meetsGoals = printReport(run.readReport());
        }
        double sentSeconds = (System.nanoTime() - startNanos) / 1e9;
        run.awaitMatcher();
        System.out.printf(
            "%s: %.1f s, matched after %.1f s%n",
            step, sentSeconds, (System.nanoTime() - startNanos) / 1e9);
      }
    }
    return meetsGoals ? 0 : 1;
  }

  private static void printSearches(MatchRun run) {
    printWaits("name and birth date", run.timeSearches(SEARCH_COUNT, true, true));
    printWaits("name", run.timeSearches(SEARCH_COUNT, true, false));
    printWaits("birth date", run.timeSearches(SEARCH_COUNT, false, true));
  }

  private static void printWaits(String query, List<Duration> waits) {
    System.out.printf(
        "search by %s: median %d ms, p99 %d ms, max %d ms%n",
        query,
        waits.get(waits.size() / 2).toMillis(),
        waits.get(waits.size() * 99 / 100 - 1).toMillis(),
        waits.getLast().toMillis());
  }

  private static boolean printReport(MatchReport report) {
    report.falseLinks().stream().limit(10).forEach(System.out::println);
    System.out.printf(
        "%d patients, %d links, %d false; %.2f%% of %d intact linked (%.2f%% with shared numbers); of %d others %.2f%% offered, %d probable;"
            + " false candidates: %d probable, %d possible%n",
        report.patientCount(),
        report.linkCount(),
        report.falseLinks().size(),
        100 * report.getLinkedShare(),
        report.intactCount(),
        100 * report.getLinkedShareWithShared(),
        report.otherCount(),
        100 * report.getOfferedShare(),
        report.otherFlaggedCount(),
        report.falseFlagCount(),
        report.falsePossibleCount());
    return report.meetsGoals();
  }
}
