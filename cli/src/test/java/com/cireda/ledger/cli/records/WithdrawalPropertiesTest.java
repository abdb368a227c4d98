package com.cireda.ledger.cli.records;

import com.cireda.ledger.cli.records.RecordKind.Format;
import com.cireda.ledger.cli.records.Scenarios.Scenario;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A later row withdraws exactly what it names, or the result is flagged. */
class WithdrawalPropertiesTest {
  private static final int HISTORY_COUNT = Integer.getInteger("records.historyCount", 40) * 4;

  @RegisterExtension final SourceFactory sources = new SourceFactory();

  /** Each draw has the same order number, and is reported, cancelled or both. */
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true"})
  void aCancellationOfAReusedNumberWithdrawsOnlyItsDraw(int numberField, boolean isShuffled)
      throws IOException {
    Random random = SourceFactory.createRandom(RecordKind.HL7_RESULT);
    var scenarios = new ArrayList<Scenario>();
    while (scenarios.size() < HISTORY_COUNT) {
      var messages = new ArrayList<String>();
      var expected = new ArrayList<String>();
      Duration interval = Duration.ofHours(List.of(6, 48, 24 * 20).get(random.nextInt(3)));
      for (int draw = 0, drawCount = random.nextInt(2, 5); draw < drawCount; draw++) {
        Instant drawnAt = RecordModel.FIRST_TIME.plus(interval.multipliedBy(draw));
        int value = 10 + draw;
        String status = List.of("", "F", "F", "P").get(random.nextInt(4));
        if (!status.isEmpty()) {
          messages.add(Hl7Inputs.formatDraw(numberField, drawnAt, 1, "", status, value));
        }
        if (status.isEmpty() || random.nextInt(3) == 0) {
          boolean cancelsOrder = random.nextBoolean();
          messages.add(
              Hl7Inputs.formatDraw(
                  numberField, drawnAt, 2, cancelsOrder ? "X" : "", cancelsOrder ? "" : "X", 0));
        } else if (status.equals("F") || draw == drawCount - 1 || interval.toDays() > 7) {
          expected.add("K=" + value);
        } else {
          // A later report could be this draw's final, with a corrected time.
          messages.add(Hl7Inputs.formatDraw(numberField, drawnAt, 2, "", "F", value));
          expected.add("K=" + value);
        }
      }
      if (isShuffled) {
        Collections.shuffle(messages, random);
      }
      // Without a filler number, each time is a result of its own.
      scenarios.add(
          new Scenario(divideRandomly(messages, random), expected, numberField == 3 || isShuffled));
    }

    Scenarios.checkScenarios(sources.createSource(RecordKind.HL7_RESULT), Format.HL7, scenarios);
  }

  @Test
  void anUndatedOrderThatReturnsToAStatusIsRightOrFlagged() throws IOException {
    var scenarios = new ArrayList<Scenario>();
    List<String> statuses = List.of("active", "on-hold", "stopped", "entered-in-error", "draft");
    for (List<String> history : Lists.cartesianProduct(Collections.nCopies(3, statuses))) {
      List<String> resources =
          history.stream().map(status -> FhirInputs.formatUndatedOrder(status, "drug")).toList();
      for (List<List<String>> files : Scenarios.listDivisions(resources)) {
        scenarios.add(
            new Scenario(
                files.stream().map(file -> String.join("", file)).toList(),
                history.getLast().equals("active") ? List.of("drug") : List.of(),
                !history.getLast().equals("active")
                    || !List.of("draft", "active").containsAll(history)
                    || history.indexOf("active") < history.lastIndexOf("draft")));
      }
    }

    Scenarios.checkScenarios(sources.createSource(RecordKind.FHIR_ORDER), Format.FHIR, scenarios);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV_CLAIM", "FHIR_ORDER"})
  void aChainOfReplacedClaimsLeavesTheLastThatWasAccepted(RecordKind sourceKind)
      throws IOException {
    Random random = SourceFactory.createRandom(sourceKind);
    var scenarios = new ArrayList<Scenario>();
    while (scenarios.size() < HISTORY_COUNT) {
      var resources =
          new ArrayList<>(List.of(FhirInputs.formatClaim(0, 0, "active", "complete", "")));
      List<String> expected = List.of("c0");
      for (int number = 1, prior = 0, count = random.nextInt(2, 5); number < count; number++) {
        String related = FhirInputs.formatRelated("prior", prior, random.nextInt(4));
        boolean isRejected = random.nextInt(4) == 0;
        boolean isVoid = !isRejected && number == count - 1 && random.nextInt(3) == 0;
        resources.add(
            FhirInputs.formatClaim(
                number,
                2 * number,
                isVoid ? "cancelled" : "active",
                isRejected ? "error" : "complete",
                related));
        if (!isRejected) {
          if (random.nextInt(3) == 0) {
            resources.add(
                FhirInputs.formatClaim(
                    prior,
                    2 * number + 1,
                    "active",
                    "complete",
                    FhirInputs.formatRelated("replacedby", number, 0)));
          }
          prior = number;
          expected = isVoid ? List.of() : List.of("c" + number);
        }
      }
      Collections.shuffle(resources, random);
      scenarios.add(new Scenario(divideRandomly(resources, random), expected, false));
    }

    Scenarios.checkScenarios(sources.createSource(sourceKind), Format.FHIR, scenarios);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV_CLAIM", "FHIR_ORDER"})
  void aDelimitedClaimHasTheLinesOfItsLastVersion(RecordKind sourceKind) throws IOException {
    Random random = SourceFactory.createRandom(sourceKind);
    var scenarios = new ArrayList<Scenario>();
    while (scenarios.size() < HISTORY_COUNT) {
      var versions = new ArrayList<String>();
      var expected = new ArrayList<String>();
      boolean hasOneDate = random.nextBoolean();
      for (int number = 1, count = random.nextInt(2, 4); number <= count; number++) {
        String action = hasOneDate || random.nextBoolean() ? "UPDATE" : "INSERT";
        // Versions of one date that differ in a diagnosis contradict each other.
        String diagnosis = !hasOneDate && random.nextBoolean() ? "Z880" : "";
        var text = new StringBuilder();
        expected.clear();
        expected.addAll(diagnosis.isEmpty() ? List.of() : List.of("Z880"));
        for (int line = 1, lineCount = random.nextInt(1, 4); line <= lineCount; line++) {
          expected.add("9921" + line);
          text.append(
              "$patient,c$patient,%s,2026-03-1%d,%d,9921%3$d,%s,0,,0,2026-03-01,2026-03-01\n"
                  .formatted(action, hasOneDate ? 0 : number, line, diagnosis));
        }
        versions.add(text.toString());
      }
      if (!hasOneDate) {
        Collections.shuffle(versions, random);
      }
      scenarios.add(
          new Scenario(
              divideRandomly(versions, random), expected.stream().sorted().toList(), hasOneDate));
    }

    Scenarios.checkScenarios(sources.createSource(sourceKind), Format.CARRIER_CSV, scenarios);
  }

  private static List<String> divideRandomly(List<String> records, Random random) {
    List<List<List<String>>> divisions = Scenarios.listDivisions(records);
    return divisions.get(random.nextInt(divisions.size())).stream()
        .map(file -> String.join("", file))
        .toList();
  }
}
