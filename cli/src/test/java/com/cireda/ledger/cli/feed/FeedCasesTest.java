package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.feed.RecordMutations.Mutation;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Source;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Imports files with faults that are common in feeds, and reads what a clinician would see. */
class FeedCasesTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/feed-cases");

  /** Every date in the files moves by the days from this one to the cluster's. */
  private static final LocalDate WRITTEN_FOR = LocalDate.of(2027, 1, 9);

  private static final Pattern DATE = Pattern.compile("\\b(?:19|20)\\d\\d(-?)[01]\\d\\1[0-3]\\d");

  /** A file and its member, a rule, and the rule's outcome. */
  private static final String EXPECTED =
      """
      order-namespace, metformin-renal, critical
      order-namespace-cancel, metformin-renal, critical
      patient-authority, metformin-renal, critical
      patient-id-order, metformin-renal, critical
      death-corrected, metformin-renal, critical
      two-drug-codings, metformin-renal, critical
      two-lab-codings, metformin-renal, critical
      oid-system, metformin-renal, critical
      changed-lab-code, metformin-renal, critical
      unit-truncated, metformin-renal, critical
      unit-exponent, metformin-renal, critical
      oul-and-rde, metformin-renal, critical
      expired-validity, metformin-renal, critical
      birth-date-corrected, statin-gap, info
      inr-cancelled, inr-overdue, warning
      inr-empty, inr-overdue, warning
      potassium-hemolyzed, hyperkalemia-raas, critical
      combination-drug, hyperkalemia-raas, critical
      message-offset, hyperkalemia-raas, critical
      brand-drug, anticoagulant-nsaid, critical
      zero-days-supply, opioid-benzodiazepine, critical
      undated-reaction, drug-allergy, critical
      local-drug-code, metformin-renal, cannotAssess
      text-allergy, drug-allergy, cannotAssess
      text-al1, drug-allergy, cannotAssess
      topical-route, anticoagulant-nsaid, clear
      rejected-claim, metformin-renal, clear
      negative-quantity, metformin-renal, critical quarantined
      test-message, metformin-renal, critical quarantined
      blank-status, hyperkalemia-raas, cannotAssess quarantined
      administration, metformin-renal, cannotAssess quarantined
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void eachCaseGivesItsOutcome() throws IOException {
    Instant now = Instant.parse(feed.readJson("/v1/sources").required("asOf").asText());
    long dayCount = ChronoUnit.DAYS.between(WRITTEN_FOR, LocalDate.ofInstant(now, ZoneOffset.UTC));
    List<Object> arguments = new ArrayList<>(List.of("--enroll", "--watermark", now));
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      for (Path file : files.sorted().toList()) {
        arguments.add(
            feed.writeFile(
                file.getFileName().toString(), shiftDates(Files.readString(file), dayCount)));
      }
    }
    feed.runCommand("import", arguments.toArray());
    List<String[]> cases = EXPECTED.lines().map(line -> line.split(", ", -1)).toList();
    addCurrentSources(cases.stream().map(fields -> fields[0]).toList(), now);

    List<String> quarantinedIds =
        feed.readQuarantine().stream().map(item -> item.at("/patientIds/0").asText()).toList();
    assertThat(cases)
        .map(fields ->
            "%s, %s, %s%s"
                .formatted(
                    fields[0],
                    fields[1],
                    readOutcome(fields[0], fields[1]),
                    quarantinedIds.contains(fields[0]) ? " quarantined" : ""))
        .containsExactlyElementsOf(EXPECTED.lines().toList());
  }

  @Test
  void preservesOrFlagsAlert() throws IOException {
    Instant now = Instant.parse(feed.readJson("/v1/sources").required("asOf").asText());
    // The importer compares dates with its own clock, which the cluster's may lead.
    LocalDate day =
        LocalDate.ofInstant(Collections.min(List.of(now, Instant.now())), ZoneOffset.UTC)
            .minusDays(2);
    List<Mutation> controls = new RecordMutations(day, feed.sourceId + "c").listUndamaged();
    List<Mutation> mutations =
        new RecordMutations(day, feed.sourceId + "m")
            .listDamaged(new Random(Long.getLong("mutation.seed", 1)));
    List<Mutation> all = Stream.concat(controls.stream(), mutations.stream()).toList();
    feed.runCommand(
            "import",
            "--enroll",
            "--watermark",
            now,
            feed.writeFile(
                "other.csv",
                RecordMutations.CSV_HEADER
                    + all.stream().map(Mutation::otherRow).collect(Collectors.joining())))
        .requireSuccess();
    for (var file :
        all.stream()
            .collect(
                Collectors.groupingBy(
                    Mutation::extension,
                    Collectors.mapping(Mutation::content, Collectors.joining())))
            .entrySet()) {
      feed.importText(
          "damaged." + file.getKey(),
          (file.getKey().equals("csv") ? RecordMutations.CSV_HEADER : "") + file.getValue());
    }
    addCurrentSources(all.stream().map(Mutation::memberId).toList(), now);

    assertThat(controls)
        .allSatisfy(control ->
            assertThat(readOutcome(control.memberId(), control.ruleId())).isEqualTo("critical"));
    assertThat(mutations)
        .filteredOn(mutation ->
            !Set.of("critical", "cannotAssess")
                .contains(readOutcome(mutation.memberId(), mutation.ruleId())))
        .map(mutation -> mutation.content().replace('\r', ' ').strip())
        .isEmpty();
  }

  /** Conclusions from absence need a current source of every kind. */
  private void addCurrentSources(List<String> memberIds, Instant now) {
    List<String> kinds = List.of("lab", "pharmacy", "claims", "adt", "home");
    for (String kind : kinds) {
      String sourceId = feed.sourceId + kind;
      new FeedClient(
              feed.transport,
              sourceId,
              feed.admin.putSource(sourceId, new Source(kind, null, "linked", null)))
          .sendWatermark(now);
    }
    feed.admin.post(
        "/v1/members",
        Map.of(
            "members",
            memberIds.stream()
                .map(memberId ->
                    Map.of(
                        "memberId",
                        memberId,
                        "identifiers",
                        kinds.stream()
                            .map(kind -> new Identifier(feed.sourceId + kind, memberId))
                            .toList()))
                .toList()));
  }

  private String readOutcome(String memberId, String ruleId) {
    JsonNode advice = feed.awaitAdvice(memberId);
    JsonNode recommendation = FeedFixture.findByRule(advice.path("recommendations"), ruleId);
    if (advice.path("stale").asBoolean()) {
      return advice.toString();
    }
    if (!recommendation.isMissingNode()) {
      return recommendation.path("severity").asText();
    }
    if (!FeedFixture.findByRule(advice.path("cannotAssess"), ruleId).isMissingNode()) {
      return "cannotAssess";
    }
    return advice.path("recommendations").isEmpty() && advice.path("cannotAssess").isEmpty()
        ? "clear"
        : advice.toString();
  }

  private static String shiftDates(String text, long dayCount) {
    return DATE.matcher(text)
        .replaceAll(date -> {
          DateTimeFormatter format =
              date.group(1).isEmpty()
                  ? DateTimeFormatter.BASIC_ISO_DATE
                  : DateTimeFormatter.ISO_LOCAL_DATE;
          return LocalDate.parse(date.group(), format).plusDays(dayCount).format(format);
        });
  }
}
