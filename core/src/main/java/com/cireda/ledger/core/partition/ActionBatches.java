package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.ActionBatch;
import com.cireda.ledger.core.model.ActionColumns;
import com.cireda.ledger.core.model.Citation;
import com.cireda.ledger.core.model.DecidedAction;
import com.cireda.ledger.core.model.MemberEventOrBuilder;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.storage.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Packs one device's actions on one member. Actions that cite the same package and version get the
 * same verdict within a sync, so replicas decide each citation once and never parse the actions.
 */
public final class ActionBatches {
  private static final long NO_TIME = Long.MIN_VALUE;

  private record CitationKey(
      String packageId, String recommendationId, int version, boolean invalid) {
    static CitationKey of(Action action) {
      return new CitationKey(
          action.getPackageId(),
          action.getRecommendationId(),
          action.getRecommendationVersion(),
          !action.getInvalidCause().isEmpty() || action.getKind() == Action.Kind.KIND_UNSPECIFIED);
    }
  }

  private ActionBatches() {}

  /**
   * Packs {@code actions}, which are in sequence order and filed under {@code memberId}. {@code
   * citationIndexes} receives the index of the citation of each.
   */
  public static ActionBatch packActions(
      String memberId, List<Action> actions, int[] citationIndexes) {
    var batch = ActionBatch.newBuilder();
    var keys = new HashMap<CitationKey, Integer>();

    for (int i = actions.size() - 1; i >= 0; i--) {
      Action action = actions.get(i);
      CitationKey key = CitationKey.of(action);
      Integer known = keys.putIfAbsent(key, keys.size());
      citationIndexes[i] = known == null ? batch.getCitationsCount() : known;
      if (known == null) {
        batch.addCitations(createCitation(key, action));
      }
    }
    var columns = ActionColumns.newBuilder();
    long sequence = 0;
    long time = 0;
    for (int i = 0; i < actions.size(); i++) {
      Action action = actions.get(i);
      long occurredAt = action.hasOccurredAt() ? action.getOccurredAt() : NO_TIME;
      columns
          .addSequenceDeltas(action.getSequence() - sequence)
          .addOccurredAtDeltas(occurredAt - time)
          .addCitationIndexes(citationIndexes[i])
          .addKindsValue(action.getKindValue())
          .addRemainders(extractRemainder(memberId, action));
      sequence = action.getSequence();
      time = occurredAt;
    }
    return batch.setColumns(columns.build().toByteString()).build();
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

  private static Citation createCitation(CitationKey key, Action last) {
    var citation =
        Citation.newBuilder()
            .setPackageId(key.packageId())
            .setRecommendationId(key.recommendationId())
            .setVersion(key.version())
            .setLastKind(key.invalid() ? Action.Kind.KIND_UNSPECIFIED : last.getKind());
    if (last.hasOccurredAt()) {
      citation.setLastOccurredAt(last.getOccurredAt());
    }
    if (last.hasDeferUntil()) {
      citation.setLastDeferUntil(last.getDeferUntil());
    }
    return citation.build();
  }

  private static Action extractRemainder(String memberId, Action action) {
    var remainder =
        action.toBuilder()
            .clearSequence()
            .clearKind()
            .clearOccurredAt()
            .clearPackageId()
            .clearRecommendationId()
            .clearRecommendationVersion();
    return (action.getMemberId().equals(memberId) ? remainder.clearMemberId() : remainder).build();
  }
}
