package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Relates a finding's evidence to the variants that a timeline has of its records. */
public final class StandingEvidence {
  private StandingEvidence() {}

  public static RuleOutcome.Fires toFinding(RecommendationVersion version) {
    return new RuleOutcome.Fires(
        version.getSeverity(),
        version.getSummary(),
        version.getSupportingList(),
        version.getContradictingList(),
        List.of());
  }

  /**
   * Returns the finding of {@code version}, with each fact that was sent again with further codings
   * in its new form.
   */
  public static RuleOutcome.Fires resolveVariants(
      RecommendationVersion version, Timeline timeline) {
    List<Fact> supporting =
        version.getSupportingList().stream()
            .map(fact -> resolveVariant(fact, timeline))
            .distinct()
            .toList();
    var contradicting = new LinkedHashSet<Fact>();
    for (Fact cited : version.getContradictingList()) {
      Fact resolved = resolveVariant(cited, timeline);
      if (!supporting.contains(resolved) || version.getSupportingList().contains(cited)) {
        contradicting.add(resolved);
      }
    }
    return toFinding(version).withEvidence(supporting, List.copyOf(contradicting));
  }

  /** Omits the other variants of supporting records, which could otherwise displace them. */
  public static List<Fact> listRetainable(RuleOutcome.Fires finding) {
    Set<RecordKey> supportingKeys =
        finding.supporting().stream().map(RecordKey::of).collect(Collectors.toSet());
    return Stream.concat(
            finding.supporting().stream(),
            finding.contradicting().stream()
                .filter(fact -> !supportingKeys.contains(RecordKey.of(fact))))
        .toList();
  }

  /**
   * A variant of a supporting record contradicts it even if no rule reads its code. One that
   * differs only in its details supports too.
   */
  public static RuleOutcome.Fires addUnreadVariants(
      RuleOutcome.Fires finding, Timeline timeline, RuleBundle rules) {
    var contradicting = new ArrayList<>(finding.contradicting());
    var copies = new LinkedHashSet<Fact>();
    var visited = new HashSet<RecordHistory>();
    for (Fact fact : finding.supporting()) {
      RecordHistory history = timeline.getRecords().get(RecordKey.of(fact));
      if (history == null || history.getRevisions().size() == 1 || !visited.add(history)) {
        continue;
      }
      for (Fact variant : history.listEffective()) {
        if (history.differsOnlyInDetails(fact, variant)) {
          copies.add(variant);
        } else if (history.isContradicted(fact) && !rules.isRelevant(variant)) {
          contradicting.add(variant);
        }
      }
    }
    contradicting.removeAll(copies);
    return finding.withEvidence(
        copies.isEmpty()
            ? finding.supporting()
            : Stream.concat(finding.supporting().stream(), copies.stream()).distinct().toList(),
        contradicting);
  }

  /**
   * Returns whether {@code timeline} has neither the revision of {@code cited} nor a replacement.
   */
  public static boolean isUnloaded(Fact cited, Timeline timeline) {
    return listLaterRevisions(cited, timeline).isEmpty();
  }

  /** Lists the revisions of the record from that of {@code cited} on, with prefix retractions. */
  static List<Fact> listLaterRevisions(Fact cited, Timeline timeline) {
    var revisions = new ArrayList<Fact>();
    String recordId = cited.getRecordId();
    for (int length = 1; length <= recordId.length(); length++) {
      var key =
          new RecordKey(cited.getSourceId(), cited.getPatientId(), recordId.substring(0, length));
      RecordHistory history = timeline.getRecords().get(key);
      if (history != null) {
        history.getRevisions().stream()
            .filter(fact ->
                fact.getRecordId().equals(recordId)
                    ? fact.getRevision() >= cited.getRevision()
                    : fact.getPrefix() && fact.getRevision() > cited.getRevision())
            .forEach(revisions::add);
      }
    }
    return revisions;
  }

  /** Returns {@code facts} with {@code added} in place of the other facts of their records. */
  public static List<Fact> putRecords(List<Fact> facts, List<Fact> added) {
    if (added.isEmpty()) {
      return facts;
    }
    Set<RecordKey> addedKeys = added.stream().map(RecordKey::of).collect(Collectors.toSet());
    return Stream.concat(
            facts.stream().filter(fact -> !addedKeys.contains(RecordKey.of(fact))), added.stream())
        .toList();
  }

  private static Fact resolveVariant(Fact fact, Timeline timeline) {
    RecordHistory history = timeline.getRecords().get(RecordKey.of(fact));
    return history == null ? fact : history.resolveVariant(fact);
  }
}
