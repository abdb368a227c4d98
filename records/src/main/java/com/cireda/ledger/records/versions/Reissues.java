package com.cireda.ledger.records.versions;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.ReissueState;
import com.cireda.ledger.model.ReissueStateOrBuilder;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Distinguishes a new report of a retracted or changed record from a resend, for sources whose only
 * order is the time of sending. A report is new if it was first sent after the retraction or
 * change, and that has an earlier revision to refer to. It is then also stored under its reissue
 * revision.
 */
public final class Reissues {
  private Reissues() {}

  /**
   * Returns {@code known} with {@code fact} recorded, and adds what follows to {@code derived}.
   *
   * @param readRevision finds an active revision of the record that the state has no copy of
   * @param readActive lists the active revisions of the record
   */
  public static RecordHolders trackFact(
      RecordHolders known,
      Fact fact,
      List<Fact> derived,
      LongFunction<Optional<Fact>> readRevision,
      Supplier<List<Fact>> readActive) {
    boolean active = fact.getStatus() == Fact.Status.ACTIVE;
    if (fact.getPrefix() || (active && fact.getReissueRevision() == 0 && !known.hasReissues())) {
      return known;
    }
    ReissueState before = known.hasReissues() ? known.getReissues() : createState(known);
    ReissueState.Builder after = before.toBuilder();
    if (!active) {
      after.setRetractionRevision(Math.max(before.getRetractionRevision(), fact.getRevision()));
    } else if (fact.getReissueRevision() == 0) {
      lowerFirstRevision(after, fact.getRevision());
    } else {
      lowerFirstRevision(after, fact.getReissueRevision());
      addReport(after, fact);
    }
    if (after.getRetractionRevision() != 0
        && after.getReportsCount() > 0
        && !hasRetractedRevision(after)) {
      // A state starts from the highest revision, which may have hidden the one that was retracted.
      readActive.get().stream()
          .filter(stored -> stored.getReissueRevision() == 0 && !stored.hasDerivation())
          .forEach(stored -> lowerFirstRevision(after, stored.getRevision()));
    }
    if (fact.getReissueRevision() == 0
        && fact.getRevision() >= before.getLatestSent().getRevision()) {
      after.setLatestSent(fact);
    }

    if (after.getLatestSent().getRecordId().isEmpty() && followsChange(after, fact)) {
      readRevision.apply(after.getLatestSent().getRevision()).ifPresent(after::setLatestSent);
    }
    Fact latest = after.getLatestSent();
    for (int index = 0; index < after.getReportsCount(); index++) {
      Fact report = after.getReports(index);
      if (isNewReport(after, report)) {
        Fact reissued = report.toBuilder().setRevision(report.getReissueRevision()).build();
        // A report keeps its index when an earlier copy replaces it.
        if (index == before.getReportsCount()
            || !report.equals(before.getReports(index))
            || !isNewReport(before, report)) {
          addDerived(after, reissued, derived);
        }
        latest = reissued.getRevision() > latest.getRevision() ? reissued : latest;
      }
    }
    if (latest.getRecordId().isEmpty() && after.hasLatestDerived()) {
      latest = readRevision.apply(latest.getRevision()).orElse(latest);
    }
    // A resend that overtook its original was reissued too high, and stored rows cannot be removed.
    if (after.hasLatestDerived() && isWronglyOutranked(latest, after.getLatestDerived())) {
      addDerived(after, createReplacement(after.getLatestDerived(), latest), derived);
    }
    ReissueState state = after.build();
    return known.hasReissues() && state.equals(before)
        ? known
        : known.toBuilder().setReissues(state).build();
  }

  /** Every revision that precedes the state is active. */
  private static ReissueState createState(RecordHolders known) {
    var state = ReissueState.newBuilder();
    for (RecordHolders.Holder holder : known.getHoldersList()) {
      lowerFirstRevision(state, holder.getHighestRevision());
      state
          .getLatestSentBuilder()
          .setRevision(Math.max(state.getLatestSent().getRevision(), holder.getHighestRevision()))
          .setStatus(Fact.Status.RETRACTED);
    }
    return state.build();
  }

  private static void lowerFirstRevision(ReissueState.Builder state, long revision) {
    if (!state.hasFirstRevision() || revision < state.getFirstRevision()) {
      state.setFirstRevision(revision);
    }
  }

  private static void addReport(ReissueState.Builder state, Fact fact) {
    for (int index = 0; index < state.getReportsCount(); index++) {
      if (isSameReport(state.getReports(index), fact)) {
        Fact repeat = fact;
        if (fact.getReissueRevision() < state.getReports(index).getReissueRevision()) {
          repeat = state.getReports(index);
          state.setReports(index, fact);
        }
        if (repeat.getReissueRevision()
            > Math.max(
                state.getReports(index).getReissueRevision(),
                state.getLatestRepeat().getReissueRevision())) {
          state.setLatestRepeat(repeat);
        }
        return;
      }
    }
    state.addReports(fact);
  }

  private static boolean isNewReport(ReissueStateOrBuilder state, Fact report) {
    return (hasRetractedRevision(state)
            && report.getReissueRevision() > state.getRetractionRevision())
        || (followsActiveChange(state, report) && hasChangedReport(state));
  }

  /** Whether {@code report} was sent after a revision that outranks it. */
  private static boolean followsChange(ReissueStateOrBuilder state, Fact report) {
    long revision = state.getLatestSent().getRevision();
    return report.getRevision() < revision && revision < report.getReissueRevision();
  }

  /** A report that only repeats the change is not new. */
  private static boolean followsActiveChange(ReissueStateOrBuilder state, Fact report) {
    Fact change = state.getLatestSent();
    return followsChange(state, report)
        && change.getStatus() == Fact.Status.ACTIVE
        && !(isSameReport(change, report) && change.getValidTo() == report.getValidTo());
  }

  private static boolean hasChangedReport(ReissueStateOrBuilder state) {
    return state.getReportsList().stream()
        .anyMatch(report -> report.getReissueRevision() <= state.getLatestSent().getRevision());
  }

  /** Lists the reports that would be effective if they were new, but may be resends. */
  public static List<Fact> listAmbiguousReports(ReissueState state) {
    if (hasRetractedRevision(state)) {
      boolean isWithdrawn =
          state.getLatestSent().getRevision() == state.getRetractionRevision()
              && state.getReportsList().stream()
                  .noneMatch(report -> report.getReissueRevision() > state.getRetractionRevision());
      return isWithdrawn
              && state.getLatestRepeat().getReissueRevision() > state.getRetractionRevision()
          ? List.of(state.getLatestRepeat())
          : List.of();
    }
    return state.getRetractionRevision() == 0
        ? state.getReportsList().stream()
            .filter(report -> followsActiveChange(state, report) && !hasChangedReport(state))
            .toList()
        : state.getReportsList().stream()
            .filter(report -> report.getReissueRevision() > state.getLatestSent().getRevision())
            .toList();
  }

  private static boolean hasRetractedRevision(ReissueStateOrBuilder state) {
    return state.hasFirstRevision() && state.getFirstRevision() < state.getRetractionRevision();
  }

  /** Ignores what a resend may add or reword, such as the display text or a comment. */
  public static boolean isSameReport(Fact first, Fact second) {
    return first.getPatientId().equals(second.getPatientId())
        // The id of a result names its test, but that of an order does not name its drug.
        && (first.getType() != Fact.Type.MEDICATION_ORDER
            || first.getCode().equals(second.getCode()))
        && first.getValidFrom() == second.getValidFrom()
        && first.getValue() == second.getValue()
        && first.getValueText().equals(second.getValueText())
        && first.getComparator().equals(second.getComparator());
  }

  private static void addDerived(ReissueState.Builder state, Fact fact, List<Fact> derived) {
    derived.add(fact);
    if (fact.getRevision() > state.getLatestDerived().getRevision()) {
      state.setLatestDerived(fact);
    }
  }

  private static boolean isWronglyOutranked(Fact latest, Fact stored) {
    // A tie at the revision that the source gave a report is the source's own contradiction.
    boolean outranks =
        stored.getRevision() > latest.getRevision()
            || (stored.getRevision() == latest.getRevision()
                && stored.getRevision() != stored.getReissueRevision());
    return outranks && stored.getRevision() < Long.MAX_VALUE && !hasSameEffect(latest, stored);
  }

  private static boolean hasSameEffect(Fact latest, Fact stored) {
    if (latest.getStatus() != Fact.Status.ACTIVE || stored.getStatus() != Fact.Status.ACTIVE) {
      return latest.getStatus() == stored.getStatus();
    }
    return latest.getReissueRevision() != 0
        ? isSameReport(latest, stored)
        : latest.toBuilder().setRevision(stored.getRevision()).build().equals(stored);
  }

  /** Returns {@code latest} at the revision after that of {@code stored}. */
  private static Fact createReplacement(Fact stored, Fact latest) {
    Fact.Builder replacement =
        latest.getStatus() == Fact.Status.ACTIVE
            ? latest.toBuilder()
            : Fact.newBuilder()
                .setSourceId(stored.getSourceId())
                .setPatientId(stored.getPatientId())
                .setRecordId(stored.getRecordId())
                .setStatus(Fact.Status.RETRACTED);
    return replacement.setRevision(stored.getRevision() + 1).build();
  }
}
