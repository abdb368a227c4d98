package com.cireda.ledger.server.gateway.cds;

import static com.cireda.ledger.server.gateway.json.Texts.escapeMarkdown;

import com.cireda.ledger.engine.evaluation.NamedEvidence;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.UnknownRecords;
import com.cireda.ledger.model.Watermark;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.Staleness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Presents a member's open recommendations as cards. */
final class Cards {
  private static final int MAX_SUMMARY_LENGTH = 139;
  private static final int MAX_EVIDENCE_COUNT = 20;

  private record Card(String summary, String detail, Severity indicator, @Nullable CardId id) {}

  private Cards() {}

  /**
   * Cards have a {@code uuid}, and so accept feedback, only when they come from a package.
   *
   * @param isUnconfirmed whether the call could also describe another member
   */
  static void writeCards(
      JsonWriter json, Advice advice, @Nullable String packageId, boolean isUnconfirmed)
      throws IOException {
    List<Card> cards = new ArrayList<>();
    if (isUnconfirmed) {
      cards.add(
          new Card(
              "Check the patient's name: this id also names another member",
              "These cards were selected by id, birth date and caseload. Prefetch the name, or use the base URL /cds/SOURCE.",
              Severity.WARNING,
              null));
    }
    for (RecommendationView view : advice.recommendations()) {
      if (view.disposition() == RecommendationView.Disposition.OPEN) {
        cards.add(createCard(view, packageId));
      }
    }
    // An empty list would read as "nothing to do", which is unknown while data is missing.
    if (advice.staleness().isStale() || !advice.cannotAssess().isEmpty()) {
      cards.add(createIncompleteCard(advice));
    }
    Demographics patient = advice.member().getDemographics();
    String subject =
        escapeMarkdown(
            "For "
                + (patient.getName().isEmpty()
                    ? "member " + advice.member().getMemberId()
                    : patient.getName())
                + (patient.getBirthDate().isEmpty() ? "" : ", born " + patient.getBirthDate()));
    json.putObjects("cards", cards, (_, card) -> writeCard(json, card, subject));
  }

  private static Card createCard(RecommendationView view, @Nullable String packageId) {
    RecommendationVersion version = view.version();
    List<String> paragraphs = new ArrayList<>(List.of(escapeMarkdown(version.getSummary())));
    paragraphs.addAll(describeStaleness(view.staleness()));
    addList(
        paragraphs,
        "Supporting evidence",
        describeFacts(NamedEvidence.listSupporting(version), version.getSupportingOmittedCount()));
    addList(
        paragraphs,
        "Contradicting evidence",
        describeFacts(
            NamedEvidence.listContradicting(version), version.getContradictingOmittedCount()));
    addList(
        paragraphs,
        "Sources complete through",
        version.getWatermarksList().stream().map(Cards::describeWatermark).toList());
    paragraphs.add(
        escapeMarkdown(
            "Version %s, from version %s of rule %s."
                .formatted(version.getVersion(), version.getRuleVersion(), version.getRuleId())));
    return new Card(
        (view.staleness().isStale() ? "[Stale] " : "") + version.getSummary(),
        String.join("\n\n", paragraphs),
        version.getSeverity(),
        packageId == null
            ? null
            : new CardId(
                version.getMemberId(), packageId, version.getRuleId(), version.getVersion()));
  }

  private static Card createIncompleteCard(Advice advice) {
    List<String> paragraphs = new ArrayList<>(describeStaleness(advice.staleness()));
    addList(
        paragraphs,
        "Rules that cannot be assessed",
        advice.cannotAssess().stream().map(Advice.CannotAssess::title).toList());
    addList(
        paragraphs,
        "Records that are not understood, the newest few per rule",
        advice.cannotAssess().stream()
            .flatMap(rule -> rule.records().items().stream())
            .distinct()
            .map(Cards::describeUnknownRecord)
            .toList());
    return new Card(
        "Decision support is incomplete for this patient",
        String.join("\n\n", paragraphs),
        Severity.WARNING,
        null);
  }

  private static List<String> describeStaleness(Staleness staleness) {
    List<String> reasons = new ArrayList<>();
    staleness
        .behindSources()
        .forEach(source -> reasons.add("source " + source.getSourceId() + " is behind"));
    staleness
        .missingKinds()
        .forEach(
            kind -> reasons.add("no " + EnumNames.format(kind) + " source covers the patient"));
    if (staleness.pendingRecompute()) {
      reasons.add("recent changes have not been evaluated yet");
    }
    return reasons.isEmpty()
        ? List.of()
        : List.of("**Stale:** " + escapeMarkdown(String.join("; ", reasons)));
  }

  private static List<String> describeFacts(List<Fact> facts, int omittedCount) {
    List<String> lines =
        new ArrayList<>(facts.stream().limit(MAX_EVIDENCE_COUNT).map(Cards::describeFact).toList());
    if (facts.size() + omittedCount > lines.size()) {
      lines.add("and " + (facts.size() + omittedCount - lines.size()) + " more");
    }
    return lines;
  }

  private static String describeFact(Fact fact) {
    String date =
        fact.getValidFromDate().isEmpty()
            ? Times.formatTime(fact.getValidFrom())
            : fact.getValidFromDate();
    if (fact.hasValidTo()) {
      date +=
          " to "
              + (fact.getValidToDate().isEmpty()
                  ? Times.formatTime(fact.getValidTo())
                  : fact.getValidToDate());
    }
    return Stream.of(
            fact.getNegated() ? "Negated:" : "",
            fact.getCodeName(),
            fact.getDisplay().isEmpty() ? fact.getCode() : fact.getDisplay(),
            fact.getComparator()
                + (fact.hasValue() ? Double.toString(fact.getValue()) : fact.getValueText()),
            fact.getUnit(),
            fact.getDaysSupply() == 0 ? "" : "for " + fact.getDaysSupply() + " days",
            fact.getQualifiersCount() == 0
                ? ""
                : "(" + String.join(", ", fact.getQualifiersList()) + ")",
            fact.getSecurityLabelsCount() == 0
                ? ""
                : "(confidential: " + String.join(", ", fact.getSecurityLabelsList()) + ")",
            "(" + fact.getSourceId() + ", " + date + ")")
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining(" "));
  }

  private static String describeUnknownRecord(UnknownRecords.Item item) {
    return switch (item.getReason()) {
          case UNCLASSIFIED_CODE, UNRECOGNIZED -> "Unknown code: ";
          case NO_USABLE_RESULT -> "No usable result: ";
          case QUARANTINED -> "Quarantined: ";
          case UNLINKED_PATIENT -> "Probably missing records: ";
          case UNCONFIRMED_ORDER -> "Order with an unknown end: ";
        }
        + describeFact(item.getFact());
  }

  private static String describeWatermark(Watermark watermark) {
    return watermark.getSourceId()
        + ": "
        + (watermark.hasTime() ? Times.formatTime(watermark.getTime()) : "unknown");
  }

  private static void addList(List<String> paragraphs, String title, List<String> items) {
    if (!items.isEmpty()) {
      paragraphs.add(
          items.stream()
              .map(item -> "\n- " + escapeMarkdown(item))
              .collect(Collectors.joining("", title + ":\n", "")));
    }
  }

  private static void writeCard(JsonWriter json, Card card, String subject) throws IOException {
    json.put("summary", abbreviateSummary(card.summary()));
    json.put("detail", subject + "\n\n" + card.detail());
    json.put("indicator", card.indicator());
    json.putObject("source", _ -> json.put("label", "Cireda Ledger"));
    if (card.id() != null) {
      String uuid = card.id().format();
      json.put("uuid", uuid);
      json.put("selectionBehavior", "at-most-one");
      json.putObjects(
          "overrideReasons", List.of(OverrideReason.values()), OverrideReason::writeCoding);
      json.putObjects(
          "suggestions",
          List.of("Accept"),
          (_, label) -> {
            json.put("uuid", uuid + ".accept");
            json.put("label", label);
          });
    }
  }

  private static String abbreviateSummary(String summary) {
    return summary.codePointCount(0, summary.length()) <= MAX_SUMMARY_LENGTH
        ? summary
        : summary.substring(0, summary.offsetByCodePoints(0, MAX_SUMMARY_LENGTH - 1)) + "…";
  }
}
