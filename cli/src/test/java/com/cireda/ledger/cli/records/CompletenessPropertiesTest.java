package com.cireda.ledger.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.testing.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a truncation or a listener's kill, the data is complete or the watermark is held. */
class CompletenessPropertiesTest {
  private static final int CUT_COUNT = Integer.getInteger("records.cutCount", 8);
  private static final int MESSAGE_COUNT = 200;

  @RegisterExtension final SourceFactory sources = new SourceFactory();

  /** A cut after a line break leaves a well-formed file, which only a stated count can reveal. */
  @ParameterizedTest
  @EnumSource
  void truncatedRecordIsCompleteOrHoldsTheWatermark(RecordKind kind) throws IOException {
    Random random = SourceFactory.createRandom(kind);
    Event event = generateOriginal(kind, random);
    var violations = new Violations();
    for (int cutIndex = 0; cutIndex < CUT_COUNT; cutIndex++) {
      TestSource source = sources.createSource(kind);
      List<String> ids = source.enrollMembers(2);
      String lastRecord = event.formatInput(ids.getLast(), "2");
      // The first cuts are in the last field, where the remainder is most likely to be valid.
      int length =
          cutIndex < 3
              ? lastRecord.length() - 1 - cutIndex
              : random.nextInt(1, lastRecord.length());
      String remainder = lastRecord.substring(0, length).stripTrailing();
      source.importText(kind.format, event.formatInput(ids.getFirst(), "1") + remainder);

      if (source.tryAdvanceWatermark()) {
        assertThat(source.readReadings(ids.getFirst()))
            .containsExactly(event.reading().orElseThrow());
        violations.checkEqual(
            source.readContents(ids.getLast()),
            source.readContents(ids.getFirst()),
            Deliveries.joinLines(remainder));
      }
    }
    violations.assertNone();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 50})
  void killedListenerHasSavedEveryMessageOrHoldsTheWatermark(int savedCountAtKill)
      throws Exception {
    RecordKind kind = RecordKind.HL7_RESULT;
    Event event = generateOriginal(kind, SourceFactory.createRandom(kind));
    TestSource source = sources.createSource(kind);
    List<String> ids = source.enrollMembers(MESSAGE_COUNT);
    Process listener = startListener(source);
    try {
      try (var socket = new Socket(InetAddress.getLoopbackAddress(), readPort(listener))) {
        for (String id : ids) {
          String message = event.formatInput(id, id).replace("|2.5.1\r", "|2.5.1|||NE|NE\r");
          socket.getOutputStream().write(("\u000b" + message + "\u001c\r").getBytes(UTF_8));
        }
        new Polling(Duration.ofMillis(5), Duration.ofMinutes(2))
            .waitUntil(
                "the listener has saved %d messages".formatted(savedCountAtKill),
                () ->
                    savedCountAtKill == 0
                        || !source.readReadings(ids.get(savedCountAtKill - 1)).isEmpty());
        listener.destroyForcibly();
      }
    } finally {
      listener.destroyForcibly().waitFor();
    }

    // The next listener saves what the first had spooled.
    Process successor = startListener(source);
    try {
      readPort(successor);
      if (source.tryAdvanceWatermark()) {
        assertThat(ids.stream().filter(id -> source.readReadings(id).isEmpty()).count())
            .as("lost messages")
            .isZero();
      }
    } finally {
      successor.destroyForcibly().waitFor();
    }
  }

  private static Process startListener(TestSource source) throws IOException {
    List<String> arguments = source.createArguments("mllp");
    arguments.add("--port=0");
    return JavaProcesses.createBuilder(List.of("-Xmx256m"), arguments)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Returns once the listener accepts connections. */
  private static int readPort(Process listener) throws IOException {
    return Integer.parseInt(listener.inputReader(UTF_8).readLine().replaceFirst(".*:", ""));
  }

  private static Event generateOriginal(RecordKind kind, Random random) {
    return RecordModel.generateHistory(kind, random, RecordModel.listDistinctTimes(1)).getFirst();
  }
}
