package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.Instruction.WrappedId;
import com.cireda.ledger.feeds.Translation;
import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Files a patient under an id with a spreadsheet's wrapper if a member is linked under that id. */
final class WrappedIds {
  private WrappedIds() {}

  /** Replaces each of {@code items} whose patient is linked under the id as it was sent. */
  static void restoreLinkedIds(PatientClient patients, List<LoadItem> items, boolean enroll) {
    Set<String> linkedIds =
        findLinkedIds(
            patients,
            items.stream()
                .flatMap(WrappedIds::streamIds)
                .flatMap(id -> Stream.of(id.sentId(), id.bareId()))
                .distinct()
                .toList());
    var seenIds = new HashSet<WrappedId>();
    items.replaceAll(item -> {
      WrappedId id = streamIds(item).findFirst().orElse(null);
      if (id == null) {
        return item;
      }
      if (linkedIds.contains(id.sentId())) {
        return translateAgain(item, Translation::keepWrappedId);
      }
      return (!enroll && !linkedIds.contains(id.bareId()) && seenIds.add(id))
          ? translateAgain(
              item,
              translation -> translation.addInstruction(new Instruction.UnlinkedWrappedId(id)))
          : item;
    });
  }

  /** Returns the item that opens if the patient of {@code item} is linked under its wrapped id. */
  static Stream<QuarantineItem> streamLatentItems(LoadItem item) {
    return item.listInstructions(Instruction.UnlinkedWrappedId.class).stream()
        .map(Instruction.UnlinkedWrappedId::id)
        .map(id ->
            new QuarantineItem(
                    "id-" + LoadItem.computeDigest(id.sentId()),
                    item.file(),
                    item.record().line(),
                    "the patient id %s was linked after its rows were saved under %s; link that id to the same member, then resolve this item"
                        .formatted(id.sentId(), id.bareId()),
                    "file",
                    "",
                    List.of(id.sentId()),
                    null)
                .markLatent());
  }

  private static Stream<WrappedId> streamIds(LoadItem item) {
    return item.listInstructions(WrappedId.class).stream()
        .filter(id -> LoadItem.isValidPatientId(id.sentId()));
  }

  private static Set<String> findLinkedIds(PatientClient patients, List<String> ids) {
    var linkedIds = new HashSet<String>();
    for (List<String> batch : Lists.partition(ids, PatientClient.MAX_STATEMENT_COUNT)) {
      Tasks.sendIsolatingRefusals(
          batch,
          part ->
              patients
                  .registerPatients(
                      part.stream()
                          .map(id -> new PatientStatement.PatientNumber(id, null))
                          .map(number -> PatientStatement.of(number, "lookup"))
                          .toList(),
                      false,
                      false)
                  .stream()
                  .filter(outcome -> outcome.status().equals("linked"))
                  .forEach(outcome -> linkedIds.add(outcome.patientId())),
          (_, _) -> {});
    }
    return linkedIds;
  }

  private static LoadItem translateAgain(LoadItem item, Consumer<Translation> preparation) {
    FeedRecord record =
        item.record().withTranslator(preparation.andThen(item.record().translator()));
    return new LoadItem(item.file(), item.format(), record, record.translate(), item.assignedId());
  }
}
