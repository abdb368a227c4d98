package com.cireda.ledger.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  private static final byte[] CONTENT = "{\"a\": 1}".repeat(1000).getBytes(StandardCharsets.UTF_8);
  private static final Attempt ATTEMPT = new Attempt("n1", "POST", "/v1/visits", 1, 2, 200);

  @TempDir Path directory;

  @Test
  void mergesFilesOfSeveralMachines() throws IOException {
    for (String clockId : List.of("first", "second")) {
      try (var writer = new HistoryWriter(directory.resolve(clockId), clockId)) {
        writer.appendExchange(new Exchange(ATTEMPT, Body.of(CONTENT), Body.of(CONTENT).compress()));
      }
    }

    try (History history = History.open(directory)) {
      assertThat(history.getEntries())
          .extracting(History.Entry::clockId)
          .containsExactly("first", "second");
      History.Entry entry = history.getEntries().getLast();
      assertThat(entry.attempt()).isEqualTo(ATTEMPT);
      assertThat(entry.request().bytes().byteSize()).isLessThan(CONTENT.length / 10);
      assertThat(entry.request().read()).isEqualTo(CONTENT);
      assertThat(entry.reply().read()).isEqualTo(CONTENT);
    }
  }

  @Test
  void refusesTruncatedFile() throws IOException {
    try (var writer = new HistoryWriter(directory, "clock")) {
      writer.appendExchange(new Exchange(ATTEMPT, Body.of(CONTENT), Body.EMPTY));
    }
    try (Stream<Path> files = Files.list(directory)) {
      Path file = files.findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    }

    assertThatThrownBy(() -> History.open(directory)).hasMessageContaining("is truncated");
  }
}
