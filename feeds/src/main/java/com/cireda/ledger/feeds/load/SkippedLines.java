package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Translation;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;

/**
 * Keeps the lines that are text or damaged rows. Their bytes do not tell which, but text does not
 * have a member's id in the patient's column.
 */
final class SkippedLines {
  private SkippedLines() {}

  /** Gives an error to each line among {@code items} that names a linked patient or its alias. */
  static void markLinkedLines(PatientClient patients, List<LoadItem> items) {
    items.replaceAll(item -> findLine(item).map(line -> assignId(item, line)).orElse(item));
    for (List<LoadItem> lines :
        Iterables.partition(
            Iterables.filter(items, item -> findLine(item).isPresent()),
            PatientClient.MAX_STATEMENT_COUNT)) {
      Tasks.sendIsolatingRefusals(lines, part -> lookUpPatients(patients, part), (_, _) -> {});
    }
  }

  /** Returns the item that opens when the patient id of {@code item} is linked. */
  static Optional<QuarantineItem> findLatentItem(LoadItem item) {
    return findLine(item)
        .filter(_ -> !item.hasErrors())
        .map(line -> {
          LoadItem copy =
              assignId(LoadItem.translateRecord(item.file(), item.format(), item.record()), line);
          addError(copy, line.patientId());
          return copy.toQuarantineItem().markLatent();
        });
  }

  private static void lookUpPatients(PatientClient patients, List<LoadItem> lines) {
    List<PatientStatement> lookups =
        lines.stream()
            .map(item ->
                new PatientStatement.PatientNumber(findLine(item).orElseThrow().patientId(), null))
            .map(number -> PatientStatement.of(number, "lookup"))
            .toList();
    var outcomes = patients.registerPatients(lookups, false, false);
    for (int index = 0; index < lines.size(); index++) {
      if (outcomes.get(index).status().equals("linked")) {
        LoadItem item = lines.get(index);
        findLine(item).orElseThrow().enclosingIds().forEach(item.translation()::addPossiblePatient);
        addError(item, outcomes.get(index).patientId());
      }
    }
  }

  private static void addError(LoadItem item, String patientId) {
    item.translation().setSubjectId(patientId);
    item.translation().setPartTypes(Translation.ALL_TYPES);
    item.translation().addError(findLine(item).orElseThrow().cause());
  }

  private static LoadItem assignId(LoadItem item, Instruction.SkippedLine line) {
    return item.withAssignedId(
        LoadItem.computeDigest(line.patientId() + '\n' + item.record().content().get()));
  }

  private static Optional<Instruction.SkippedLine> findLine(LoadItem item) {
    List<Instruction.SkippedLine> lines = item.listInstructions(Instruction.SkippedLine.class);
    return lines.isEmpty() || !LoadItem.isValidPatientId(lines.getFirst().patientId())
        ? Optional.empty()
        : Optional.of(lines.getFirst());
  }
}
