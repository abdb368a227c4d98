package com.cireda.ledger.feeds;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Observation;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The last record of a text without a final line break. A complete text can equal a truncated one,
 * so the record is compared with the longer records that it could be the start of.
 *
 * @param stated the translation of the record as it is
 * @param longerValue its translation with a longer last value
 * @param furtherFields its translations with each field that could follow
 * @param endsInRoute whether a truncation could shorten the directions only by their route
 */
public record UnterminatedRecord(
    FeedRecord record,
    Translation stated,
    Translation longerValue,
    Supplier<Stream<Translation>> furtherFields,
    boolean endsInRoute) {
  public static final String REMEDY =
      "import the complete file; if this one is complete, add a line break or set the source's unterminatedFiles (--unterminated-files), and import it again";

  /** The cause of the item of a record that was loaded. */
  public static final String LOADED_CAUSE =
      "the last record was loaded, but has no line break, so it "
          + Translation.TRUNCATION_MARK
          + "; "
          + REMEDY
          + "; resolve this item if it stays open";

  /** The types whose record ids may contain their codes. */
  private static final Set<String> LIST_ITEM_TYPES = Set.of("allergy", "condition", "procedure");

  /** Returns {@code record} as one that is quarantined and holds the watermark. */
  public static FeedRecord refuseRecord(FeedRecord record) {
    return record
        .markTruncated("the last record has no line break, so it")
        .withRefusal(REMEDY + "; then resolve this item");
  }

  public UnterminatedRecord(
      FeedRecord record,
      Translation stated,
      Translation longerValue,
      Supplier<Stream<Translation>> furtherFields) {
    this(record, stated, longerValue, furtherFields, /* endsInRoute= */ false);
  }

  /** Returns the record to load: unchanged if no truncation could have changed its effects. */
  public FeedRecord selectRecord(TextEnd end) {
    if (end == TextEnd.DECLARED
        || Stream.concat(Stream.of(longerValue), furtherFields.get())
            .noneMatch(this::differsFrom)) {
      return record;
    }
    return flagRecord(end);
  }

  /** Returns the record with an error that holds the watermark, loaded if that is reversible. */
  public FeedRecord flagRecord(TextEnd end) {
    // The complete file could not undo a change of another patient or record.
    if (end == TextEnd.UNTRUSTED
        || (longerValue.getErrors().equals(stated.getErrors())
            && !listTargets(longerValue).equals(listTargets(stated)))) {
      return refuseRecord(record);
    }
    return record.withTranslator(translation -> {
      try {
        record.translator().accept(translation);
      } finally {
        translation.markUnknownPatients();
        translation.setPartTypes(
            translation.getObservations().stream()
                .flatMap(fact -> Stream.ofNullable(fact.type()))
                .toList());
        translation.addError(LOADED_CAUSE);
      }
    });
  }

  /** Whether {@code other} has other errors or effects than the record. */
  public boolean differsFrom(Translation other) {
    return !stated.getErrors().equals(other.getErrors())
        || !listEffects(stated).equals(listEffects(other));
  }

  /**
   * Returns comparable values. An unterminated file never sets its watermark. Many complete files
   * end in a comment, a route or before a security label, which must not keep a result or an order
   * from the rules.
   */
  private List<Object> listEffects(Translation translation) {
    var effects = new ArrayList<Object>();
    for (Observation fact : translation.getObservations()) {
      ObjectNode fields = Json.MAPPER.valueToTree(fact);
      fields.remove(List.of("earlierReading", "securityLabels"));
      effects.add(
          fields.without(endsInRoute ? List.of("details", "directions") : List.of("details")));
    }
    for (Instruction instruction : translation.getInstructions()) {
      if (instruction instanceof Instruction.Patient
          || instruction instanceof Instruction.IdentityEvent) {
        effects.add(instruction);
      }
    }
    return effects;
  }

  private static List<Object> listTargets(Translation translation) {
    var targets = new ArrayList<Object>(translation.listPatientIds());
    translation.getInstructions().stream()
        .filter(Instruction.IdentityEvent.class::isInstance)
        .forEach(targets::add);
    for (Observation fact : translation.getObservations()) {
      if (fact.status() != null || !LIST_ITEM_TYPES.contains(String.valueOf(fact.type()))) {
        targets.add(List.of(fact.recordId(), fact.revision()));
      }
    }
    return targets;
  }
}
