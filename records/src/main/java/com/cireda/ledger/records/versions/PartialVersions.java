package com.cireda.ledger.records.versions;

import static com.cireda.ledger.records.FactContents.isActive;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.PartialFacts;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Completes a row that states only a change, and has no event, from the revision before it. */
public final class PartialVersions {
  private PartialVersions() {}

  /** An original does not continue an earlier version, though it may repeat one. */
  public static boolean isChange(Fact row) {
    return !row.getFiling().hasInstance()
        || row.getFiling().getInstance().getRoleValue() >= RecordInstance.Role.UPDATE_VALUE;
  }

  /** {@code getSentRevision} gives the revision of one of {@code revisions} on the row's scale. */
  public static Fact completeRow(
      Fact row, List<Fact> revisions, ToLongFunction<Fact> getSentRevision) {
    return revisions.stream()
        .filter(stored ->
            stored.getStatus() != Fact.Status.REASSIGNED
                && getSentRevision.applyAsLong(stored) <= row.getRevision())
        // An ending that found nothing to end hides no content, but a plain retraction does.
        .filter(stored -> isActive(stored) || (!isActive(row) && !stored.hasValidTo()))
        .max(Comparator.comparingLong(getSentRevision).thenComparingLong(Fact::getRevision))
        .flatMap(previous -> completeStored(row, previous))
        .orElse(row);
  }

  /** Returns {@code change} with what {@code previous} adds, if anything. */
  public static Optional<Fact> completeStored(Fact change, Fact previous) {
    if (!isActive(previous)
        || (isActive(change) && change.getValidFrom() <= previous.getValidFrom())) {
      return Optional.empty();
    }
    Fact completed =
        isActive(change)
            ? PartialFacts.inheritStart(change, previous)
            : PartialFacts.applyEnding(change, previous);
    return Optional.of(
        FactContents.getContent(completed).toBuilder()
            .setPatientId(change.getPatientId())
            .setRevision(change.getRevision())
            .setReissueRevision(change.getReissueRevision())
            .setFiling(change.getFiling())
            .setGroupPrefix(change.getGroupPrefix())
            .build());
  }
}
