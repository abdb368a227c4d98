package com.cireda.ledger.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.Main;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Source;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@EndToEnd
class ImportCommandTest {
  private static final String HEADER = "patientId,recordId,type,system,code,validFrom,validTo\n";
  private static final String WATERMARK = "2026-03-06T00:00:00Z";
  private static final String RESULT =
      """
      {"resourceType": "Observation", "id": "%s", "status": "final", "subject": {"reference": "Patient/@"}, "effectiveDateTime": "2026-03-05", \
      "code": {"coding": [{"system": "http://loinc.org", "code": "%1$s"}]}}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void quarantineHoldsTheWatermarkUntilEveryItemIsReplayedOrResolved() throws IOException {
    feed.createSource("claims");
    Path file =
        feed.writeFile(
            "rows.csv",
            HEADER
                + """
                @,1,claim,CPT,good,2026-03-05,
                @,2,claim,CPT,format,03/05/2026,
                @,3,claim,CPT,period,2026-03-05,2026-03-01
                Total,3
                """);
    CommandResult result = feed.runCommand("import", "--enroll", "--watermark", WATERMARK, file);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput())
        .contains(
            "rows.csv:3: quarantined: validFrom '03/05/2026'",
            "rows.csv:4: quarantined: refused by the cluster",
            "rows.csv:5: quarantined: the row has 2 fields");
    assertThat(feed.readFactField("@", "code")).containsExactly("GOOD");

    assertThat(feed.runCommand("quarantine replay", "--date-format", "MM/dd/yyyy").exitCode())
        .isEqualTo(1);
    List<String> itemIds =
        feed.runCommand("quarantine list")
            .output()
            .lines()
            .limit(2)
            .map(line -> line.split(" ", 2)[0])
            .toList();
    String content = feed.runCommand("quarantine show", itemIds.getFirst()).output();
    feed.runCommand(
            "quarantine replay",
            "--file",
            feed.writeFile("corrected.csv", content.replace("03-01", "03-09")),
            itemIds.getFirst())
        .requireSuccess();
    assertThat(feed.readFactField("@", "code"))
        .containsExactlyInAnyOrder("GOOD", "FORMAT", "PERIOD");
    assertThat(feed.readWatermark()).isEqualTo("none");

    feed.runCommand("quarantine resolve", "--reason", "a total, not a row", itemIds.getLast())
        .requireSuccess();
    assertThat(Instant.parse(feed.readWatermark())).isEqualTo(WATERMARK);
    feed.runCommand("import", file);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void anUnreadableFileWithholdsTheWatermarkAndLeavesTheSourceAsConfigured() throws IOException {
    var configured = new Source("home", Duration.ofHours(5), "linked", "America/Chicago");
    feed.admin.putSource(feed.sourceId, configured);
    Path latin1File =
        Files.write(feed.writeFile("latin1.csv", ""), (HEADER + "é").getBytes(ISO_8859_1));
    CommandResult result =
        feed.runCommand(
            "import",
            "--enroll",
            "--watermark",
            WATERMARK,
            latin1File,
            feed.writeFile("good.csv", HEADER + "@,1,vital,LN,x,2026-03-05 08:00,\n"));
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("latin1.csv: not valid UTF-8 text", "1 of 2 files");
    assertThat(feed.readFactField("@", "validFrom"))
        .map(Instant::parse)
        .containsExactly(Instant.parse("2026-03-05T14:00:00Z"));
    assertThat(feed.readWatermark()).isEqualTo("none");
    assertThat(feed.runCommand("import", "--kind", "lab", latin1File).errorOutput())
        .contains("has kind home");
    assertThat(feed.admin.findSource(feed.sourceId)).contains(configured);
  }

  @Test
  void aBulkExportAppliesDeletionsAndThenItsTransactionTime() throws IOException {
    feed.admin.putSource(
        feed.sourceId, new Source("clinic", null, "linked", "UTC", true, null, null));
    feed.writeFile("results", RESULT.formatted("kept") + RESULT.formatted("deleted"));
    feed.writeFile(
        "deletions",
        """
        {"resourceType": "Bundle", "type": "transaction", "entry": [{"request": {"method": "DELETE", "url": "Observation/deleted"}}]}\
        """);
    feed.importText(
            "manifest.json",
            """
            {"transactionTime": "%s", "output": [{"url": "results"}], "deleted": [{"url": "deletions"}], "error": []}\
            """
                .formatted(WATERMARK))
        .requireSuccess();
    assertThat(feed.readFactField("@", "code")).containsExactly("kept");
    assertThat(Instant.parse(feed.readWatermark())).isEqualTo(WATERMARK);

    feed.importText(
            "Patient.ndjson",
            """
            {"resourceType": "Patient", "id": "@", "name": [{"text": "Jo"}], "birthDate": "1950-01-02"}\
            """)
        .requireSuccess();
    assertThat(feed.readJson("/v1/members/@").path("birthDate").asText()).isEqualTo("1950-01-02");
  }

  @Test
  void aDeletionCoversEveryComponentButNotARecreatedResource() throws IOException {
    String component = "{\"code\": {\"text\": \"answer\"}}";
    String survey =
        RESULT
            .formatted("survey")
            .replace(
                "\"status\"",
                "\"meta\": {\"lastUpdated\": \"%s\"}, \"component\": [%s], \"status\"");
    feed.importText(
            "first.ndjson",
            survey.formatted("2026-03-05T00:00:00Z", (component + ",").repeat(11) + component))
        .requireSuccess();
    feed.writeFile(
        "deletions",
        """
        {"resourceType": "Bundle", "type": "transaction", "entry": [{"request": {"method": "DELETE", "url": "Observation/survey"}}]}\
        """);
    feed.importText(
            "manifest.json",
            """
            {"transactionTime": "%s", "output": [], "deleted": [{"url": "deletions"}]}\
            """
                .formatted(WATERMARK))
        .requireSuccess();
    assertThat(feed.readFacts("@")).isEmpty();

    feed.importText("again.ndjson", survey.formatted("2026-03-07T00:00:00Z", component))
        .requireSuccess();
    assertThat(feed.readFactField("@", "recordId"))
        .containsExactlyInAnyOrder("Observation/survey", "Observation/survey#1");
  }

  @Test
  void eitherSideOfAPatientLinkMergesOnce() throws IOException {
    String patient =
        """
        {"resourceType": "Patient", "id": "%s", "link": [{"type": "%s", "other": {"reference": "Patient/%s"}}]}
        """;
    feed.importText("a.ndjson", RESULT.formatted("x") + patient.formatted("@new", "replaces", "@"))
        .requireSuccess();
    assertThat(feed.readFactField("@new", "code")).containsExactly("x");
    assertThat(feed.importText("b.ndjson", patient.formatted("@", "replaced-by", "@new")).output())
        .contains("0 identity changes, 0 quarantined");
  }

  @Test
  void enrolmentNeverLinksAnotherPersonWithTheSameId() throws IOException {
    feed.admin.enrollMembers(
        List.of(new Member(feed.sourceId, "Someone Else", "1940-01-01", "male", null, List.of())));
    CommandResult result =
        feed.importText(
            "a.ndjson",
            RESULT.formatted("x")
                + """
                {"resourceType": "Patient", "id": "@", "birthDate": "1950-01-02"}\
                """);
    assertThat(result.errorOutput()).contains("a.ndjson:2: quarantined", "do not confirm");
    assertThat(feed.readFacts("@")).isEmpty();
    assertThat(feed.readQuarantine()).hasSize(2);
  }

  @Test
  void anAdjustmentRetractsTheLinesThatItDrops() throws IOException {
    feed.createSource("claims");
    String header =
        "DML_IND|BENE_ID|CLM_ID|LINE_NUM|NCH_WKLY_PROC_DT|CLM_FROM_DT|LINE_1ST_EXPNS_DT|PRNCPAL_DGNS_CD|PRNCPAL_DGNS_VRSN_CD|HCPCS_CD\n";
    String row = "%s|@|%s|%d|01-Mar-2026|20-Feb-2026|20-Feb-2026|E119|0|%s\n";
    feed.importText(
            "1.csv",
            header
                + row.formatted("INSERT", "c", 1, "83036")
                + row.formatted("INSERT", "c", 2, "85610")
                + row.formatted("INSERT", "c2", 1, "99495")
                + row.formatted("INSERT", "c2", 2, "99496"))
        .requireSuccess();
    feed.importText("2.csv", header + row.formatted("UPDATE", "c", 1, "83037")).requireSuccess();
    assertThat(feed.readFactField("@", "code"))
        .containsExactlyInAnyOrder("E119", "83037", "E119", "99495", "99496");
    feed.importText("3.csv", header + row.formatted("DELETE", "c2", 1, "")).requireSuccess();
    feed.importText("late.csv", header + row.formatted("INSERT", "c", 3, "80048")).requireSuccess();
    assertThat(feed.readFactField("@", "code")).containsExactlyInAnyOrder("E119", "83037");
  }

  @Test
  void anOriginalThatArrivesAfterItsAdjustmentLeavesNoDroppedLine() throws IOException {
    feed.createSource("claims");
    String claim =
        """
        {"resourceType": "Claim", "id": "%s", "meta": {"versionId": "%d"}, "status": "active", \
        "patient": {"reference": "Patient/@"}, "billablePeriod": {"start": "2026-03-05"}, %s"item": [%s]}
        """;
    String item = "{\"productOrService\": {\"coding\": [{\"system\": \"CPT\", \"code\": \"%d\"}]}}";
    String related =
        """
        "related": [{"claim": {"reference": "Claim/prior"}, "relationship": {"coding": [{"code": "prior"}]}}],\
        """;
    feed.importText(
            "later.ndjson",
            claim.formatted("c", 2, "", item.formatted(1))
                + claim.formatted("replacement", 1, related, item.formatted(2)))
        .requireSuccess();
    feed.importText(
            "earlier.ndjson",
            claim.formatted("c", 1, "", item.formatted(3) + "," + item.formatted(4))
                + claim.formatted("prior", 2, "", item.formatted(5))
                + claim.formatted("c2", 1, "", item.formatted(6)))
        .requireSuccess();
    assertThat(feed.readFactField("@", "code")).containsExactlyInAnyOrder("1", "2", "6");
  }

  @Test
  void resumesAfterAnInterruptionWithoutLosingRows() throws IOException {
    feed.createSource("claims");
    String rows =
        IntStream.range(0, 70_000)
            .mapToObj(index -> "@" + index % 70 + "," + index + ",claim,CPT,1,2026-03-05,\n")
            .collect(Collectors.joining());
    Path file = feed.writeFile("rows.csv", HEADER + "bad row\n" + rows);
    // The rows exceed what can be in flight, so the bad row is reported before the last is read.
    // Stalling there makes the next record
    // write a checkpoint, and failing its progress message interrupts the import.
    var interrupting =
        new PrintWriter(new StringWriter()) {
          private boolean stalled;

          @Override
          public void println(String line) {
            if (stalled) {
              stalled = false;
              throw new IllegalArgumentException("interrupted");
            }
            if (line.contains("rows.csv:2")) {
              stalled = true;
              new CompletableFuture<>().completeOnTimeout(line, 1100, TimeUnit.MILLISECONDS).join();
            }
          }
        };
    String[] arguments =
        Arrays.stream(feed.createArguments("import", "--enroll", file))
            .map(String::valueOf)
            .toArray(String[]::new);
    assertThat(Main.createCommandLine().setErr(interrupting).execute(arguments)).isEqualTo(1);

    CommandResult resumed = CommandResult.runCommand((Object[]) arguments);
    assertThat(resumed.errorOutput()).contains("Resuming after", "it quarantined 1");
    assertThat(resumed.exitCode()).isEqualTo(1);
    assertThat(IntStream.range(0, 70).map(index -> feed.readFacts("@" + index).size()))
        .containsOnly(1000);
    assertThat(feed.readQuarantine()).hasSize(1);
  }
}
