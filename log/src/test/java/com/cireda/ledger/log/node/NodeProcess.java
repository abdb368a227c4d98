package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.testing.TestCertificate;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A node in a child JVM, which can be paused. It takes commands on its standard input. */
final class NodeProcess implements AutoCloseable {
  private final Process process;
  private final PrintWriter commands;
  private final BufferedReader replies;

  /**
   * Runs {@code mainClass}, whose arguments suit {@link #openLog}, behind {@code commandPrefix}.
   */
  NodeProcess(Class<?> mainClass, List<String> commandPrefix, LogConfig config) throws IOException {
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            config.directory().toString(),
            config.self().nodeId(),
            Integer.toString(config.self().port())));
    config.initialVoters().forEach(voter -> command.add(Integer.toString(voter.port())));
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    commands = new PrintWriter(process.outputWriter(StandardCharsets.UTF_8), true);
    replies = process.inputReader(StandardCharsets.UTF_8);
  }

  /** Answers {@code role} with the node's role, and any other line with a barrier's index. */
  public static void main(String[] arguments) throws IOException {
    try (ReplicatedLog log = openLog(arguments)) {
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        IO.println(
            line.equals("role") ? log.getStatus().role() : log.submitBarrier().join().index());
      }
    }
  }

  static ReplicatedLog openLog(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    List<Peer> voters =
        IntStream.range(3, arguments.length)
            .mapToObj(
                i -> new Peer("n" + (i - 3), TestCluster.HOST, Integer.parseInt(arguments[i])))
            .toList();
    return RatisLog.open(
        new LogConfig(
            "test",
            new HistoryId("test"),
            new Peer(arguments[1], TestCluster.HOST, Integer.parseInt(arguments[2])),
            voters,
            directory,
            TestCluster.toTlsFiles(TestCertificate.locateFiles(directory.getParent())),
            LogState.INITIAL));
  }

  void sendCommand(String command) {
    commands.println(command);
  }

  String readReply() throws IOException {
    return replies.readLine();
  }

  String executeCommand(String command) throws IOException {
    sendCommand(command);
    return readReply();
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
