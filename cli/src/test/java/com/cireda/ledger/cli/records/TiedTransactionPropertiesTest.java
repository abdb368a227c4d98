package com.cireda.ledger.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.records.RecordKind.Format;
import com.cireda.ledger.cli.records.Scenarios.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every valid sequence of a fill's transactions that have one time, in every division into files.
 */
class TiedTransactionPropertiesTest {
  private static final int MAX_TRANSACTION_COUNT = 5;
  private static final String DRUG = "314076";
  private static final String DATE = "2026-03-02";
  private static final String TIMESTAMP = "2026-03-02 00:00:00";

  @RegisterExtension final SourceFactory sources = new SourceFactory();

  /** {@code code} is B1 for a bill, B2 for a reversal or B3 for an adjustment. */
  private record Transaction(String code, int daysSupply) {
    String formatRow(String time) {
      return "$patient,n$patient,%s,%s,%s,%s,%d\n".formatted(time, code, DRUG, DATE, daysSupply);
    }
  }

  @ParameterizedTest
  @CsvSource({"CSV_FILL," + TIMESTAMP, "CSV_CLAIM," + DATE})
  void everyDivisionIsRightOrFlagged(RecordKind kind, String time) throws IOException {
    var scenarios = new ArrayList<Scenario>();
    for (List<Transaction> sequence : listSequences(MAX_TRANSACTION_COUNT)) {
      for (List<List<Transaction>> files : Scenarios.listDivisions(sequence)) {
        scenarios.add(createScenario(sequence, files, time, hasPossibleResend(files)));
      }
    }

    Scenarios.checkScenarios(sources.createSource(kind), kind.format, scenarios);
  }

  @ParameterizedTest
  @CsvSource({"CSV_FILL," + DATE, "CSV_CLAIM," + TIMESTAMP})
  void cumulativeFilesOpenNoItemAndAResendIsRightOrFlagged(RecordKind kind, String time)
      throws IOException {
    var scenarios = new ArrayList<Scenario>();
    for (List<Transaction> sequence : listSequences(MAX_TRANSACTION_COUNT)) {
      var cumulative = new ArrayList<List<Transaction>>();
      for (int length = 1; length <= sequence.size(); length++) {
        cumulative.add(sequence.subList(0, length));
        List<Transaction> first = sequence.subList(0, length);
        List<Transaction> second = sequence.subList(length, sequence.size());
        scenarios.add(createScenario(sequence, List.of(first, second, first), time, true));
      }
      scenarios.add(createScenario(sequence, cumulative, time, false));
    }

    Scenarios.checkScenarios(sources.createSource(kind), kind.format, scenarios);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV_FILL", "CSV_CLAIM"})
  void aLaterSecondFollowsEveryNumberOfTies(RecordKind kind) throws IOException {
    var scenarios = new ArrayList<Scenario>();
    for (List<Transaction> sequence : listSequences(MAX_TRANSACTION_COUNT + 2)) {
      String tied = formatFile(sequence.subList(0, sequence.size() - 1), TIMESTAMP);
      String later = sequence.getLast().formatRow("2026-03-02 00:00:01");
      scenarios.add(new Scenario(List.of(tied, later), predictFacts(sequence), false));
    }

    Scenarios.checkScenarios(sources.createSource(kind), kind.format, scenarios);
  }

  /** Each of the importer's batches has 5,000 rows. */
  @ParameterizedTest
  @EnumSource(names = {"CSV_FILL", "CSV_CLAIM"})
  void aBatchBoundaryBetweenAReversalAndItsRebillOpensNoItem(RecordKind kind) throws IOException {
    TestSource source = sources.createSource(kind);
    List<String> patientIds = source.enrollMembers(100);
    int fillCount = 2000;
    var text = new StringBuilder();
    for (String code : List.of("B1", "B2", "B1")) {
      for (int index = 0; index < fillCount; index++) {
        text.append(
            new Transaction(code, 30)
                .formatRow(DATE)
                .replace("n$patient", "n" + index)
                .replace("$patient", patientIds.get(index % patientIds.size())));
      }
    }

    for (int importCount = 0; importCount < 2; importCount++) {
      source.importText(Format.FILL_CSV, text.toString());

      assertThat(source.readItems().size()).isZero();
      assertThat(source.readReadings(patientIds.getLast())).hasSize(fillCount / patientIds.size());
    }
  }

  /** Lists the sequences that start with a bill, and bill only a fill that is reversed. */
  private static List<List<Transaction>> listSequences(int maxLength) {
    var sequences = new ArrayList<>(List.of(List.of(new Transaction("B1", 90))));
    for (int index = 0; sequences.get(index).size() < maxLength; index++) {
      List<Transaction> sequence = sequences.get(index);
      int daysSupply = sequence.getLast().daysSupply();
      List<Transaction> successors =
          sequence.getLast().code().equals("B2")
              ? List.of(new Transaction("B1", 30), new Transaction("B1", 90))
              : List.of(new Transaction("B2", daysSupply), new Transaction("B3", 120 - daysSupply));
      successors.forEach(
          next -> sequences.add(Stream.concat(sequence.stream(), Stream.of(next)).toList()));
    }
    return sequences.subList(1, sequences.size());
  }

  /** Whether a file has only transactions that earlier files have. Reversals state no content. */
  private static boolean hasPossibleResend(List<List<Transaction>> files) {
    var earlier = new HashSet<Transaction>();
    return files.stream()
        .anyMatch(file ->
            !earlier.addAll(
                file.stream()
                    .map(row -> row.code().equals("B2") ? new Transaction("B2", 0) : row)
                    .toList()));
  }

  private static Scenario createScenario(
      List<Transaction> sequence,
      List<List<Transaction>> files,
      String time,
      boolean mayBeFlagged) {
    return new Scenario(
        files.stream().map(file -> formatFile(file, time)).toList(),
        predictFacts(sequence),
        mayBeFlagged);
  }

  private static List<String> predictFacts(List<Transaction> sequence) {
    Transaction last = sequence.getLast();
    return last.code().equals("B2") ? List.of() : List.of(DRUG + "/" + last.daysSupply());
  }

  private static String formatFile(List<Transaction> transactions, String time) {
    return transactions.stream().map(row -> row.formatRow(time)).collect(Collectors.joining());
  }
}
