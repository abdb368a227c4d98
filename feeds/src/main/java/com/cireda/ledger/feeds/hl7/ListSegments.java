package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.EncounterDiagnoses;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.Translation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Translates an allergy, a diagnosis or a procedure. Every ADT message repeats their lists. */
final class ListSegments {
  /** SNOMED CT's codes, and their usual names. */
  private static final Pattern NO_KNOWN_ALLERGY =
      Pattern.compile("(?i)716186003|160244002|NKA|no known allerg(y|ies)");

  private static final Pattern NO_KNOWN_DRUG_ALLERGY =
      Pattern.compile("(?i)409137002|NKDA|no known drug allerg(y|ies)");

  /** Table 0206. With S or without a code, the segment is part of a whole list. */
  private static final Set<String> ACTION_CODES = Set.of("", "A", "D", "S", "U", "X");

  /** The numbers of a segment's fields; 0 for one that it lacks. */
  private record Layout(String type, int timeField, int actionField, int idField) {}

  private static final Map<String, Layout> LAYOUTS =
      Map.of(
          "AL1", new Layout("allergy", 6, 0, 0),
          "IAM", new Layout("allergy", 11, 6, 7),
          "DG1", new Layout("condition", 5, 21, 20),
          "PR1", new Layout("procedure", 5, 20, 19));

  private final Hl7Segment segment;
  private final MessageContext context;
  private final Layout layout;
  private final boolean isAllergy;
  private final String actionCode;

  /** IAM-17: E for an erroneous entry, I for an inactive one. */
  private final String clinicalStatus;

  private final String listId;

  private ListSegments(Hl7Segment segment, MessageContext context) {
    this.segment = segment;
    this.context = context;
    layout = Objects.requireNonNull(LAYOUTS.get(segment.name()));
    isAllergy = layout.type().equals("allergy");
    actionCode = layout.actionField() == 0 ? "" : segment.getCode(layout.actionField());
    clinicalStatus = segment.name().equals("IAM") ? segment.getCode(17) : "";
    listId =
        layout.type()
            + "/"
            + context.getPatientId()
            + "/"
            + (segment.name().equals("DG1") ? VisitSegments.getVisitId(context) + "/" : "");
  }

  /** A cancelled admission may be an error, or leave the visit and its diagnoses as they were. */
  static void disputeDiagnoses(MessageContext context) {
    if (!VisitSegments.getVisitId(context).isEmpty()) {
      var list = new ListSegments(context.getSegment("DG1"), context);
      list.addEvent(
          Observation.builder(context.getPatientId(), list.listId, context.getEventRevision())
              .status("retracted"),
          "dispute");
    }
  }

  static void translateItem(
      Hl7Segment segment, List<Hl7Segment> following, MessageContext context) {
    new ListSegments(segment, context).addItem(following);
    if (segment.countRepetitions(3) > 1) {
      throw new InvalidRecordException(
          segment.name() + "-3 repeats, and only its first item is read; send a segment for each");
    }
  }

  private void addItem(List<Hl7Segment> following) {
    if (!ACTION_CODES.contains(actionCode)) {
      throw new InvalidRecordException(
          segment.name() + " has the action code '" + actionCode + "'; expected A, D, S, U or X");
    }
    Coding coding =
        isAllergy
            ? segment.getCoding(3)
            : segment.getCoding(3, segment.getText(2), segment.getText(4));
    String scope = isAllergy ? "/" : segment.name().equals("PR1") ? segment.getText(5) + "/" : "";
    String recordId =
        listId
            + scope
            + context.translation.chooseReading(
                coding.code(), Translation.Release.V0_1, segment.getFormerCode(3, coding.code()));
    boolean isDeleted = actionCode.equals("D") || clinicalStatus.equals("E");
    boolean isEnded = isDeleted || clinicalStatus.equals("I");
    if (isAllergy
        && !isEnded
        && (hasAllergen(NO_KNOWN_ALLERGY) || hasAllergen(NO_KNOWN_DRUG_ALLERGY))) {
      addNoKnownAllergy();
      return;
    }
    Observation.Instance instance = createInstance(coding);
    if (segment.name().equals("IAM") && isOutrankedInMessage(recordId, instance, isEnded)) {
      return;
    }
    long revision = context.getEventRevision();
    if (isDeleted) {
      addEvent(
          Observation.builder(context.getPatientId(), recordId, revision)
              .status("retracted")
              .display(coding.display())
              .instance(instance),
          "cancel");
      return;
    }
    String recordedAt = context.getRecordedTime();
    boolean isEncounterDiagnosis =
        context.translation.chooseReading(
            segment.name().equals("DG1") && !VisitSegments.getVisitId(context).isEmpty(),
            Translation.Release.V0_5,
            false);
    Optional<String> start =
        segment
            .findTime(layout.timeField())
            .filter(time ->
                !isEncounterDiagnosis
                    || !EncounterDiagnoses.isOldOnset(
                        time, context.getSegment("PV1").findTime(44).orElse(recordedAt)));
    Observation.Builder fact =
        coding
            .startObservation(layout.type(), context.getPatientId(), recordId, revision)
            .instance(instance)
            .details(isAllergy ? SegmentDetails.formatAllergy(segment, following) : null)
            .validFrom(start.orElse(recordedAt))
            .inherits(start.isEmpty() ? "start" : null)
            .validTo(isEnded ? recordedAt : null);
    if (isAllergy && Set.of("FA", "EA", "AA", "PA", "LA").contains(segment.getCode(2))) {
      fact.qualifier(Qualifiers.NON_DRUG);
    }
    if (segment.name().equals("PR1")) {
      fact.negated(segment.streamRepetitions(16).anyMatch(Coding::isExclusionModifier));
    }
    if (segment.name().equals("DG1") && segment.getCode(6).equals("A")) {
      fact.qualifier(Qualifiers.ADMITTING);
    }
    if (isEncounterDiagnosis) {
      fact.qualifier(Qualifiers.ENCOUNTER_DIAGNOSIS);
    }
    addEvent(fact, isEnded ? "change" : chooseAction());
  }

  private String chooseAction() {
    // Procedures, and diagnoses without a visit, are not one list. An order or a result repeats
    // only the items that concern it.
    boolean mayBeComplete =
        mayHaveWholeList()
            && (isAllergy
                || (segment.name().equals("DG1") && !VisitSegments.getVisitId(context).isEmpty()));
    return switch (actionCode.isEmpty() && segment.name().equals("IAM") ? "A" : actionCode) {
      case "A" -> "start";
      case "", "S" -> mayBeComplete ? "snapshot" : "mention";
      default -> "change";
    };
  }

  /**
   * A message may have an ended entry beside the active one of its allergen, in any order. The
   * active one stands, unless an action code deletes it afterwards.
   */
  private boolean isOutrankedInMessage(
      String recordId, Observation.Instance instance, boolean isEnded) {
    List<Observation> rows = context.translation.getObservations();
    Predicate<Observation> isSameItem =
        earlier ->
            earlier.recordId().equals(recordId)
                && mayBeSameItem(Objects.requireNonNull(earlier.instance()), instance);
    Predicate<Observation> hasEnded =
        earlier -> earlier.status() != null || earlier.validTo() != null;
    if (isEnded) {
      boolean namesEntry =
          actionCode.equals("D") || (actionCode.equals("U") && instance.id() != null);
      return !namesEntry
          && context.activeAllergyIds.contains(recordId)
          && rows.stream().anyMatch(isSameItem.and(hasEnded.negate()));
    }
    context.activeAllergyIds.add(recordId);
    if (!actionCode.equals("A")) {
      rows.removeIf(isSameItem.and(hasEnded));
    }
    return false;
  }

  private static boolean mayBeSameItem(Observation.Instance first, Observation.Instance second) {
    return (first.id() != null && second.id() != null)
        ? first.id().equals(second.id())
        : Objects.equals(first.label(), second.label());
  }

  /** The list in a merge or a link may be that of only one of its patient ids. */
  private boolean mayHaveWholeList() {
    return context.getSegment("MSH").getCode(9).equals("ADT")
        && !IdentitySegments.isIdentityEvent(context.getEvent());
  }

  private boolean hasAllergen(Pattern pattern) {
    return Stream.of(segment.getText(3), segment.getText(3, 2))
        .anyMatch(pattern.asMatchPredicate());
  }

  /**
   * Only the AL1 segments of an ADT message are a whole list, and a statement about other allergens
   * says nothing of drugs.
   */
  private void addNoKnownAllergy() {
    if (!segment.name().equals("AL1")
        || !mayHaveWholeList()
        || !Set.of("", "DA", "DRUG").contains(segment.getCode(2))
        || segment.getText(3, 2).matches("(?i).*(food|environment|latex).*")) {
      context.translation.addUnsupported("no known allergy that does not replace the list");
      return;
    }
    Observation.Builder fact =
        Observation.builder(context.getPatientId(), listId, context.getEventRevision())
            .status("retracted")
            .prefix();
    addEvent(
        hasAllergen(NO_KNOWN_DRUG_ALLERGY) ? fact.qualifier(Qualifiers.NON_DRUG) : fact, "clear");
  }

  /** A local allergen code may be a placeholder for its text. */
  private Observation.Instance createInstance(Coding coding) {
    String itemId = layout.idField() == 0 ? "" : segment.getText(layout.idField());
    String scope =
        isAllergy
            ? MessageContext.getFirstNonEmpty(segment.getNamespace(7), context.getSender())
            : VisitSegments.getVisitId(context);
    return Observation.Instance.of(
        switch (actionCode) {
          case "U", "D" -> "update";
          case "A" -> "original";
          // An item of a list may repeat one that was added before.
          default -> "provisional";
        },
        itemId.isEmpty()
            ? ""
            : String.join("/", layout.type(), context.getPatientId(), scope, itemId),
        isAllergy && coding.isLocal() ? Objects.toString(coding.display(), "") : "");
  }

  private void addEvent(Observation.Builder fact, String action) {
    context.addEvent(
        fact, new Observation.Event("list", action, listId, context.getSender(), null));
  }
}
