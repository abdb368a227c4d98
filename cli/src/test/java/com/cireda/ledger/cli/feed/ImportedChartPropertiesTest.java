package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.feed.ChartStatements.Statement;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Imports random statements as FHIR, HL7 and CSV, and compares the packages with them. */
class ImportedChartPropertiesTest {
  private static final int MEMBER_COUNT = 20;
  private static final int STATEMENT_COUNT = 60;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void everyCurrentStatementIsShownAndEveryCitedFactAgrees() throws IOException {
    Instant now = Instant.parse(feed.readJson("/v1/sources").required("asOf").asText());
    // The importer compares dates with its own clock, which the cluster's may lead.
    Instant latest = Collections.min(List.of(now, Instant.now()));
    var generator =
        new ChartStatements(
            new Random(Long.getLong("chart.seed", 1)), LocalDate.ofInstant(latest, ZoneOffset.UTC));
    List<String> memberIds =
        IntStream.range(0, MEMBER_COUNT).mapToObj(index -> feed.sourceId + index).toList();
    Map<String, List<Statement>> statements =
        memberIds.stream()
            .flatMap(
                id -> Stream.generate(() -> generator.createStatement(id)).limit(STATEMENT_COUNT))
            .collect(Collectors.groupingBy(Statement::patientId));
    importStatements(
        memberIds, memberIds.stream().flatMap(id -> statements.get(id).stream()).toList());

    int citedCount = 0;
    List<JsonNode> packages = downloadPackages(memberIds, now);
    for (JsonNode payload : packages) {
      List<Statement> own = statements.get(payload.path("memberId").asText());
      JsonNode chart = payload.path("chart");
      assertThat(chart)
          .noneMatch(section ->
              section.path("incomplete").asBoolean() || section.path("omittedCount").asInt() > 0);
      own.stream()
          .filter(
              statement -> mustBeShown(statement, own, LocalDate.ofInstant(now, ZoneOffset.UTC)))
          .forEach(statement ->
              assertThat(chart.path(statement.section()).path("items"))
                  .as("the item of %s", statement)
                  .anyMatch(statement::isShownBy));
      for (JsonNode recommendation : payload.path("recommendations")) {
        for (JsonNode cited : recommendation.path("supporting")) {
          citedCount++;
          assertThat(chart.valueStream().flatMap(section -> section.path("items").valueStream()))
              .as("the item of the cited %s", cited)
              .anyMatch(item -> hasSameContent(item, cited));
        }
      }
    }
    assertThat(packages).hasSize(MEMBER_COUNT);
    assertThat(citedCount).isGreaterThan(MEMBER_COUNT);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  /** A negation matters beside an earlier statement, and a result until three others follow. */
  private static boolean mustBeShown(Statement statement, List<Statement> all, LocalDate today) {
    List<Statement> related =
        all.stream().filter(other -> other.subject().equals(statement.subject())).toList();
    if (statement.isNegated()) {
      return related.stream()
          .anyMatch(other ->
              !other.isNegated()
                  && other.lastDay().isBefore(statement.firstDay())
                  && related.stream()
                      .noneMatch(later ->
                          !later.isNegated() && later.firstDay().isAfter(other.lastDay())));
    }
    return !statement.section().equals("results")
        || (statement.lastDay().isAfter(today.minusDays(360))
            && related.stream()
                    .filter(other -> other.firstDay().isAfter(statement.lastDay()))
                    .count()
                < 3);
  }

  private static boolean hasSameContent(JsonNode item, JsonNode cited) {
    return Stream.of("type", "code", "value", "unit", "directions", "details", "negated")
        .allMatch(field -> item.path(field).equals(cited.path(field)));
  }

  private void importStatements(List<String> memberIds, List<Statement> statements)
      throws IOException {
    feed.createSource("clinic");
    feed.admin.enrollMembers(
        memberIds.stream()
            .map(id ->
                new Member(
                    id,
                    "Jo Doe",
                    "1950-01-02",
                    "female",
                    null,
                    List.of(new Identifier(feed.sourceId, id))))
            .toList());
    feed.runCommand("terminology map", feed.writeFile("codes.csv", ChartStatements.CODE_MAP))
        .requireSuccess();
    for (String extension : ChartStatements.EXTENSIONS) {
      String text =
          statements.stream()
              .filter(statement -> statement.extension().equals(extension))
              .map(Statement::text)
              .collect(
                  Collectors.joining(
                      "", extension.equals("csv") ? ChartStatements.CSV_HEADER : "", ""));
      feed.runCommand("import", feed.writeFile("facts." + extension, text)).requireSuccess();
    }
  }

  private List<JsonNode> downloadPackages(List<String> memberIds, Instant now) throws IOException {
    String deviceId = feed.sourceId;
    var device = new AdminClient(feed.transport, feed.admin.registerDevice(deviceId, deviceId));
    String start = now.plusSeconds(3600).toString();
    feed.admin.post(
        "/v1/visits",
        Map.of(
            "visits",
            memberIds.stream()
                .map(id ->
                    Map.of("visitId", id, "clinicianId", deviceId, "memberId", id, "start", start))
                .toList()));
    var payloads = new ArrayList<JsonNode>();
    for (JsonNode signed :
        device.post("/v1/devices/" + deviceId + "/sync", Map.of("chart", true)).path("packages")) {
      payloads.add(Json.MAPPER.readTree(signed.path("payload").asText()));
    }
    return payloads;
  }
}
