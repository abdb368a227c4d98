package com.cireda.ledger.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.Main;
import com.cireda.ledger.client.api.Member;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import that fails or is abandoned at any point holds its source's watermark. */
class FailedImportTest {
  private static final String HEADER = "patientId,recordId,type,system,code,validFrom,display\n";
  private static final String ROW = "@a,1,lab,L,K,2026-03-01,Zestril®\n";
  private static final String WATERMARK = "--watermark=2026-03-02T00:00:00Z";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void aFileThatFailsBeforeItsFirstRecordHoldsTheWatermarkUntilItIsRead() throws IOException {
    Path file = feed.writeFile("a.csv", HEADER + ROW);
    Files.writeString(file, Files.readString(file), ISO_8859_1);

    assertThat(feed.runCommand("import", file).exitCode()).isOne();
    assertThat(tryHeartbeat()).isFalse();

    feed.runCommand("import", "--encoding=windows-1252", file).requireSuccess();
    assertThat(tryHeartbeat()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"a.csv, ''", "a.csv, Member;Drug", "a.ndjson, ''", "a.json, {]"})
  void aFileWithoutAReadableRecordHoldsTheWatermark(String name, String text) throws IOException {
    assertThat(feed.runCommand("import", WATERMARK, feed.writeFile(name, text)).exitCode()).isOne();

    assertThat(tryHeartbeat()).isFalse();
  }

  @Test
  void aFileThatIsAbandonedForItsErrorsHoldsTheWatermark() throws IOException {
    String rows =
        IntStream.range(0, 1100)
            .mapToObj(index -> "@%d,%1$d,lab,L,K,03/01/2026,\n".formatted(index))
            .collect(Collectors.joining());

    assertThat(feed.importText("a.csv", HEADER + rows).errorOutput()).contains("stopped at line");

    assertThat(tryHeartbeat()).isFalse();
  }

  @Test
  void aMissingFileHoldsTheWatermarkUntilThatIsStatedWithAFile() throws IOException {
    Path file = feed.writeFile("a.csv", HEADER + ROW);

    assertThat(feed.runCommand("import", WATERMARK, file + ".missing").exitCode()).isOne();
    assertThat(tryHeartbeat()).isFalse();

    feed.runCommand("import", WATERMARK, file).requireSuccess();
    assertThat(tryHeartbeat()).isTrue();
  }

  /** The exception stands for a kill: the importer sends nothing after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterruptedImportHoldsTheWatermarkUntilItIsRepeated(boolean hasMoreFiles)
      throws IOException {
    feed.createSource("lab");
    Path file = feed.writeFile("a.csv", HEADER + ROW.replace("2026-03-01", "unknown"));
    var messages =
        new PrintWriter(new StringWriter()) {
          @Override
          public void println(String line) {
            if (line.contains("a.csv:2")) {
              throw new IllegalArgumentException("interrupted");
            }
          }
        };

    Main.createCommandLine()
        .setErr(messages)
        .execute(
            Stream.of(feed.createArguments("import", file))
                .map(String::valueOf)
                .toArray(String[]::new));
    assertThat(tryHeartbeat()).isFalse();

    Path other = feed.writeFile("b.csv", HEADER + ROW);
    feed.runCommand("import", other);
    assertThat(tryHeartbeat()).isFalse();

    feed.runCommand("import", file, hasMoreFiles ? other : file);
    assertThat(tryHeartbeat()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "'', false",
    "'patientId,recordId,type,system,code,validFrom\na,1,lab,L,K,never\n', true"
  })
  void aSourceThatHasDeliveredNothingLeavesOtherMembersFresh(String text, boolean isHeartbeat)
      throws IOException {
    feed.admin.enrollMembers(
        List.of(new Member(feed.sourceId, "Jo Doe", "1950-01-02", "female", null, List.of())));
    Path file = feed.writeFile("bad.csv", text);
    assertThat(
            CommandResult.runCommand(feed.createArguments("import", "--kind=lab", file)).exitCode())
        .isOne();
    assertThat(listCoveringSources()).doesNotContain(feed.sourceId);

    feed.runCommand("import", isHeartbeat ? WATERMARK : feed.writeFile("a.csv", HEADER + ROW));

    assertThat(feed.readJson("/v1/sources/@").path("scope").asText()).isEqualTo("all");
    assertThat(listCoveringSources()).contains(feed.sourceId);
  }

  private List<String> listCoveringSources() {
    return feed.awaitAdvice("@").findValuesAsText("sourceId");
  }

  /** States a later watermark, and returns whether it has taken effect. */
  private boolean tryHeartbeat() {
    feed.runCommand("import", "--watermark=2026-03-03T00:00:00Z");
    return feed.readWatermark().startsWith("2026-03-03");
  }
}
