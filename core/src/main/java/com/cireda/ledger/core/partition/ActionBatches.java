package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.ActionBatch;
import com.cireda.ledger.core.model.ActionColumns;
import com.cireda.ledger.core.model.Citation;
import com.cireda.ledger.core.model.DecidedAction;
import com.cireda.ledger.core.model.MemberEventOrBuilder;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.WireWriter;
import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Packs one device's actions on one member. Actions that cite the same package and version get the
 * same verdict within a sync, so replicas decide each citation once and never parse the actions.
 */
public final class ActionBatches {
  private static final long NO_TIME = Long.MIN_VALUE;

  private ActionBatches() {}

  /**
   * Writes the fields of the {@link ActionBatch} of {@code actions}, which are in sequence order
   * and filed under {@code memberId}. Returns the index of each action's citation.
   */
  public static int[] packActions(String memberId, List<Action> actions, WireWriter output) {
    int[] citationIndexes = new int[actions.size()];
    for (Action last : listCitations(actions, citationIndexes)) {
      writeCitation(last, output);
    }
    int start = output.beginField(ActionBatch.COLUMNS_FIELD_NUMBER);
    writeColumns(memberId, actions, citationIndexes, output);
    output.endField(start);
    return citationIndexes;
  }

  /** Lists the actions of {@code event} in sequence order, without the event's own member id. */
  public static List<DecidedAction> unpackActions(MemberEventOrBuilder event) {
    ActionColumns columns = Messages.parse(ActionColumns.parser(), event.getActions().getColumns());
    var actions = new ArrayList<DecidedAction>(columns.getKindsCount());
    long sequence = 0;
    long time = 0;
    for (int i = 0; i < columns.getKindsCount(); i++) {
      sequence += columns.getSequenceDeltas(i);
      time += columns.getOccurredAtDeltas(i);
      Citation citation = event.getActions().getCitations(columns.getCitationIndexes(i));
      var action =
          columns.getRemainders(i).toBuilder()
              .setSequence(sequence)
              .setKindValue(columns.getKindsValue(i))
              .setPackageId(citation.getPackageId())
              .setRecommendationId(citation.getRecommendationId())
              .setRecommendationVersion(citation.getVersion());
      if (time != NO_TIME) {
        action.setOccurredAt(time);
      }
      Verdict verdict = event.getVerdicts(columns.getCitationIndexes(i));
      actions.add(DecidedAction.newBuilder().setAction(action.build()).setVerdict(verdict).build());
    }
    return actions;
  }

  /** Returns the last action of each citation, latest first. */
  private static List<Action> listCitations(List<Action> actions, int[] citationIndexes) {
    var lastActions = new ArrayList<Action>();
    for (int i = actions.size() - 1; i >= 0; i--) {
      int index = 0;
      while (index < lastActions.size()
          && !hasSameCitation(lastActions.get(index), actions.get(i))) {
        index++;
      }
      if (index == lastActions.size()) {
        lastActions.add(actions.get(i));
      }
      citationIndexes[i] = index;
    }
    return lastActions;
  }

  private static boolean hasSameCitation(Action first, Action second) {
    return first.getRecommendationId().equals(second.getRecommendationId())
        && first.getRecommendationVersion() == second.getRecommendationVersion()
        && first.getPackageId().equals(second.getPackageId())
        && isValid(first) == isValid(second);
  }

  private static boolean isValid(Action action) {
    return action.getInvalidCause().isEmpty() && action.getKind() != Action.Kind.KIND_UNSPECIFIED;
  }

  private static void writeCitation(Action last, WireWriter output) {
    int start = output.beginField(ActionBatch.CITATIONS_FIELD_NUMBER);
    output.putText(Citation.PACKAGE_ID_FIELD_NUMBER, last.getPackageId());
    output.putText(Citation.RECOMMENDATION_ID_FIELD_NUMBER, last.getRecommendationId());
    output.putVarint(
        Citation.VERSION_FIELD_NUMBER, Integer.toUnsignedLong(last.getRecommendationVersion()));
    output.putVarint(Citation.LAST_KIND_FIELD_NUMBER, isValid(last) ? last.getKindValue() : 0);
    if (last.hasDeferUntil()) {
      output.putSignedVarint(Citation.LAST_DEFER_UNTIL_FIELD_NUMBER, last.getDeferUntil());
    }
    if (last.hasOccurredAt()) {
      output.putSignedVarint(Citation.LAST_OCCURRED_AT_FIELD_NUMBER, last.getOccurredAt());
    }
    output.endField(start);
  }

  private static void writeColumns(
      String memberId, List<Action> actions, int[] citationIndexes, WireWriter output) {
    int start = output.beginField(ActionColumns.SEQUENCE_DELTAS_FIELD_NUMBER);
    long sequence = 0;
    for (Action action : actions) {
      output.appendVarint(action.getSequence() - sequence);
      sequence = action.getSequence();
    }
    output.endField(start);

    start = output.beginField(ActionColumns.OCCURRED_AT_DELTAS_FIELD_NUMBER);
    long time = 0;
    for (Action action : actions) {
      long occurredAt = action.hasOccurredAt() ? action.getOccurredAt() : NO_TIME;
      output.appendVarint(CodedOutputStream.encodeZigZag64(occurredAt - time));
      time = occurredAt;
    }
    output.endField(start);

    start = output.beginField(ActionColumns.CITATION_INDEXES_FIELD_NUMBER);
    for (int index : citationIndexes) {
      output.appendVarint(index);
    }
    output.endField(start);

    start = output.beginField(ActionColumns.KINDS_FIELD_NUMBER);
    for (Action action : actions) {
      output.appendVarint(action.getKindValue());
    }
    output.endField(start);

    for (Action action : actions) {
      writeRemainder(memberId, action, output);
    }
  }

  private static void writeRemainder(String memberId, Action action, WireWriter output) {
    int start = output.beginField(ActionColumns.REMAINDERS_FIELD_NUMBER);
    if (!action.getMemberId().equals(memberId)) {
      output.putText(Action.MEMBER_ID_FIELD_NUMBER, action.getMemberId());
    }
    output.putText(Action.OVERRIDE_REASON_FIELD_NUMBER, action.getOverrideReason());
    output.putText(Action.NOTE_FIELD_NUMBER, action.getNote());
    if (action.hasDeferUntil()) {
      output.putSignedVarint(Action.DEFER_UNTIL_FIELD_NUMBER, action.getDeferUntil());
    }
    output.putText(Action.INVALID_CAUSE_FIELD_NUMBER, action.getInvalidCause());
    for (int index = 0; index < action.getExtraFieldsCount(); index++) {
      output.putBytes(
          Action.EXTRA_FIELDS_FIELD_NUMBER,
          ByteSpan.of(action.getExtraFields(index).toByteArray()));
    }
    output.endField(start);
  }
}
