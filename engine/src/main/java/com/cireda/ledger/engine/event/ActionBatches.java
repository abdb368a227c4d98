package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ActionColumns;
import com.cireda.ledger.model.Citation;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.MemberEventOrBuilder;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Packs one device's actions on one member. Actions that cite the same package and version get the
 * same verdict within a sync, so replicas decide each citation once and never parse the actions.
 *
 * <pre>
 * citationCount  citation*  (citationIndex  kind  sequenceDelta  occurredAtDelta  remainder)*
 * </pre>
 *
 * A remainder is a serialized {@link Action} with the fields that nothing else holds.
 */
public final class ActionBatches {

  public record CountedAction(DecidedAction action, int count) {}

  private ActionBatches() {}

  /**
   * Packs {@code actions}, which are in sequence order and filed under {@code memberId}. Returns
   * the index of each action's citation.
   */
  public static int[] packActions(String memberId, List<FlatAction> actions, WireWriter output) {
    int[] citationIndexes = new int[actions.size()];
    List<FlatAction> lastActions = listCitations(actions, citationIndexes);
    var codec = new CitationCodec();
    output.appendVarint(lastActions.size());
    for (FlatAction last : lastActions) {
      codec.writeCitation(memberId, last, getCitationKind(last), output);
    }
    long sequence = 0;
    for (int index = 0; index < actions.size(); index++) {
      FlatAction action = actions.get(index);
      output.appendVarint(citationIndexes[index]);
      output.appendVarint(action.kind());
      output.appendVarint(action.sequence() - sequence);
      sequence = action.sequence();
      codec.writeOccurredAt(action.occurredAt(), output);
      writeRemainder(memberId, action, output);
    }
    return citationIndexes;
  }

  /** Returns the citations by descending sequence of their last action. */
  static List<FlatCitation> unpackCitations(ByteSpan packed) {
    var input = new WireReader(packed);
    var codec = new CitationCodec();
    int count = input.isAtEnd() ? 0 : (int) input.readVarint();
    var citations = new ArrayList<FlatCitation>(count);
    while (citations.size() < count) {
      citations.add(codec.readCitation(input));
    }
    return citations;
  }

  /** Lists the actions of {@code event} in sequence order, without the event's own member id. */
  public static List<DecidedAction> unpackActions(String memberId, MemberEventOrBuilder event) {
    return unpackActions(memberId, event, _ -> true);
  }

  public static List<DecidedAction> unpackActions(
      String memberId, MemberEventOrBuilder event, Predicate<Verdict> filter) {
    if (event.getActions().getPacked().isEmpty()) {
      return unpackColumns(event).stream()
          .filter(action -> filter.test(action.getVerdict()))
          .toList();
    }
    return unpackSelected(
        memberId, event, citationIndex -> filter.test(event.getVerdicts(citationIndex)));
  }

  /**
   * Lists in sequence order each citation's last action, with the count of the citation's actions.
   * An event of storage format 1 lists every action.
   */
  public static List<CountedAction> countActions(String memberId, MemberEventOrBuilder event) {
    if (event.getActions().getPacked().isEmpty()) {
      return Lists.transform(unpackColumns(event), action -> new CountedAction(action, 1));
    }
    int[] totalCounts = new int[event.getVerdictsCount()];
    var _ =
        unpackSelected(
            memberId,
            event,
            citationIndex -> {
              totalCounts[citationIndex]++;
              return false;
            });
    int[] seenCounts = new int[totalCounts.length];
    var counts = new ArrayList<Integer>();
    List<DecidedAction> lastActions =
        unpackSelected(
            memberId,
            event,
            index -> ++seenCounts[index] == totalCounts[index] && counts.add(totalCounts[index]));
    return Streams.zip(lastActions.stream(), counts.stream(), CountedAction::new).toList();
  }

  /** Calls {@code selector} once per action, in sequence order, with the index of its citation. */
  private static List<DecidedAction> unpackSelected(
      String memberId, MemberEventOrBuilder event, IntPredicate selector) {
    ByteSpan packed = ByteSpan.of(event.getActions().getPacked().toByteArray());
    return unpackSelected(memberId, packed, event::getVerdicts, selector);
  }

  static List<DecidedAction> unpackSelected(
      String memberId, ByteSpan packed, IntFunction<Verdict> verdictFinder, IntPredicate selector) {
    var input = new WireReader(packed);
    var codec = new CitationCodec();
    var citedIds = new Action[(int) input.readVarint()];
    Arrays.setAll(citedIds, _ -> codec.readCitedIds(memberId, input));
    var actions = new ArrayList<DecidedAction>();
    for (long sequence = 0; !input.isAtEnd(); ) {
      int citationIndex = (int) input.readVarint();
      int kind = (int) input.readVarint();
      sequence += input.readVarint();
      long time = codec.readOccurredAt(input);
      ByteSpan remainder = input.readBytes();
      if (!selector.test(citationIndex)) {
        continue;
      }
      var action = citedIds[citationIndex].toBuilder().setKindValue(kind);
      if (time != FlatDecision.NO_TIME) {
        action.setOccurredAt(time);
      }
      if (remainder.getLength() > 0) {
        action.mergeFrom(remainder.parseMessage(Action.parser()));
      }
      actions.add(
          DecidedAction.newBuilder()
              .setAction(action.setSequence(sequence))
              .setVerdict(verdictFinder.apply(citationIndex))
              .build());
    }
    return actions;
  }

  /** Reads the form of storage format 1. */
  private static List<DecidedAction> unpackColumns(MemberEventOrBuilder event) {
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
      if (time != FlatDecision.NO_TIME) {
        action.setOccurredAt(time);
      }
      Verdict verdict = event.getVerdicts(columns.getCitationIndexes(i));
      actions.add(DecidedAction.newBuilder().setAction(action.build()).setVerdict(verdict).build());
    }
    return actions;
  }

  /**
   * Returns the last action of each citation, latest first. A finding has its own citation, and no
   * other spans it.
   */
  private static List<FlatAction> listCitations(List<FlatAction> actions, int[] citationIndexes) {
    var lastActions = new ArrayList<FlatAction>();
    int firstIndex = 0;
    for (int i = actions.size() - 1; i >= 0; i--) {
      boolean isFinding = actions.get(i).original().hasObservation();
      int index = isFinding ? lastActions.size() : firstIndex;
      while (index < lastActions.size()
          && !hasSameCitation(lastActions.get(index), actions.get(i))) {
        index++;
      }
      if (index == lastActions.size()) {
        lastActions.add(actions.get(i));
      }
      citationIndexes[i] = index;
      if (isFinding) {
        firstIndex = lastActions.size();
      }
    }
    return lastActions;
  }

  private static boolean hasSameCitation(FlatAction first, FlatAction second) {
    return first.recommendationId().equals(second.recommendationId())
        && first.version() == second.version()
        && first.packageId().equals(second.packageId())
        && isValid(first) == isValid(second)
        && first.original().getWasConflict() == second.original().getWasConflict();
  }

  private static int getCitationKind(FlatAction last) {
    if (!isValid(last)) {
      return Action.Kind.KIND_UNSPECIFIED_VALUE;
    }
    if (!last.original().getWasConflict()) {
      return last.kind();
    }
    return last.original().hasObservation()
        ? FlatCitation.FORMER_CONFLICT_FINDING_KIND
        : FlatCitation.FORMER_CONFLICT_KIND;
  }

  private static boolean isValid(FlatAction action) {
    return action.original().getInvalidCause().isEmpty()
        && action.kind() != Action.Kind.KIND_UNSPECIFIED_VALUE;
  }

  private static void writeRemainder(String memberId, FlatAction action, WireWriter output) {
    int start = output.beginDelimited();
    if (!action.memberId().equals(memberId)) {
      output.putText(Action.MEMBER_ID_FIELD_NUMBER, action.memberId());
    }
    output.putText(Action.OVERRIDE_REASON_FIELD_NUMBER, action.overrideReason());
    output.putText(Action.NOTE_FIELD_NUMBER, action.note());
    if (action.hasDeferUntil()) {
      output.putSignedVarint(Action.DEFER_UNTIL_FIELD_NUMBER, action.deferUntil());
    }
    output.putText(Action.INVALID_CAUSE_FIELD_NUMBER, action.original().getInvalidCause());
    for (int index = 0; index < action.original().getExtraFieldsCount(); index++) {
      output.putBytes(
          Action.EXTRA_FIELDS_FIELD_NUMBER,
          ByteSpan.of(action.original().getExtraFields(index).toByteArray()));
    }
    if (action.original().hasObservation()) {
      output.putBytes(
          Action.OBSERVATION_FIELD_NUMBER,
          ByteSpan.of(action.original().getObservation().toByteArray()));
    }
    output.putText(Action.AUTHOR_FIELD_NUMBER, action.original().getAuthor());
    output.endField(start);
  }
}
