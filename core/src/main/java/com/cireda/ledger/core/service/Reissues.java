package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.ReissueState;
import java.util.ArrayList;
import java.util.List;

/**
 * Distinguishes a new report of a retracted record from a resend, for sources whose only order is
 * the time of sending. A report is new if it was first sent after the retraction, and the
 * retraction has an earlier revision to refer to. It is then also stored under its reissue
 * revision.
 */
final class Reissues {
  private Reissues() {}

  /** Returns {@code known} with {@code fact} recorded, and adds what follows to {@code derived}. */
  static RecordHolders trackFact(RecordHolders known, Fact fact, List<Fact> derived) {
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
    ReissueState state = after.build();
    List<Fact> newBefore = listNewReports(before);
    List<Fact> newAfter = listNewReports(state);
    for (Fact report : newAfter) {
      if (!newBefore.contains(report)) {
        derived.add(report.toBuilder().setRevision(report.getReissueRevision()).build());
      }
    }
    for (Fact report : newBefore) {
      // An earlier copy that arrives late shows that the reissued report was a resend.
      if (active && newAfter.stream().noneMatch(other -> isSameReport(report, other))) {
        derived.add(createRetraction(report));
      }
    }
    return known.hasReissues() && state.equals(before)
        ? known
        : known.toBuilder().setReissues(state).build();
  }

  /** Every revision that precedes the state is active. */
  private static ReissueState createState(RecordHolders known) {
    var state = ReissueState.newBuilder();
    known
        .getHoldersList()
        .forEach(holder -> lowerFirstRevision(state, holder.getHighestRevision()));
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
        if (fact.getReissueRevision() < state.getReports(index).getReissueRevision()) {
          state.setReports(index, fact);
        }
        return;
      }
    }
    state.addReports(fact);
  }

  private static List<Fact> listNewReports(ReissueState state) {
    var reports = new ArrayList<Fact>();
    if (state.hasFirstRevision() && state.getFirstRevision() < state.getRetractionRevision()) {
      for (Fact report : state.getReportsList()) {
        if (report.getReissueRevision() > state.getRetractionRevision()) {
          reports.add(report);
        }
      }
    }
    return reports;
  }

  /** Ignores what a resend may add or reword, such as the display text or a comment. */
  private static boolean isSameReport(Fact first, Fact second) {
    return first.getPatientId().equals(second.getPatientId())
        && first.getValidFrom() == second.getValidFrom()
        && first.getValue() == second.getValue()
        && first.getValueText().equals(second.getValueText())
        && first.getComparator().equals(second.getComparator());
  }

  private static Fact createRetraction(Fact report) {
    return Fact.newBuilder()
        .setSourceId(report.getSourceId())
        .setPatientId(report.getPatientId())
        .setRecordId(report.getRecordId())
        .setRevision(report.getReissueRevision() + 1)
        .setStatus(Fact.Status.RETRACTED)
        .build();
  }
}
