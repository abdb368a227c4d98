package com.cireda.ledger.records;

import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.WithdrawalPolicy.Content;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.WithdrawalPolicy.Evidence;
import com.cireda.ledger.records.WithdrawalPolicy.Mark;
import com.cireda.ledger.records.WithdrawalPolicy.Order;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Folds the additions, updates, deletions and repeats of allergies, diagnoses or procedures. */
final class ListReducer extends Reducer {
  private static final String ADMITTING_QUALIFIER = "admitting";

  private final List<RowEvent> events;
  private final Map<Long, List<RowEvent>> eventsBySecond;

  ListReducer(ReductionContext context, List<RowEvent> events) {
    super(context);
    this.events = events;
    eventsBySecond = events.stream().collect(Collectors.groupingBy(event -> event.key().second()));
  }

  @Override
  void applyEvent(RowEvent event) {
    boolean isWithdrawal = !event.hasContent() || event.fact().hasValidTo();
    List<RecordState> reachable =
        selectRecords(
            records, item -> isReachable(item, event) && (isWithdrawal || !isLinked(item, event)));
    if (event.getAction() == RecordEvent.Action.CLEAR) {
      selectRecords(reachable, item -> isCleared(item, event))
          .forEach(item -> withdrawItem(item, event));
    } else if (event.getAction() == RecordEvent.Action.DISPUTE) {
      selectRecords(reachable, item -> isOpen(item) && item.doubt == null)
          .forEach(item -> item.addDoubt(Dispute.Cause.CANCELLED_VISIT, event));
    } else if (isWithdrawal) {
      applyEnding(event, reachable);
    } else {
      applyStatement(event, reachable);
    }
  }

  private boolean isReachable(RecordState item, RowEvent event) {
    return isOwn(item, event)
        || ((isLinked(item, event)
                || event.sending().getMergedPatientIdsList().contains(item.getPatientId()))
            && context.isSameMember(item.getPatientId(), event.getPatientId()));
  }

  private static boolean isLinked(RecordState item, RowEvent event) {
    return event.sending().getLinkedPatientIdsList().contains(item.getPatientId());
  }

  /** An item that is listed together with {@code clearing} keeps its start. */
  private boolean isCleared(RecordState item, RowEvent clearing) {
    return item.streamEffective()
            .anyMatch(version ->
                Collections.disjoint(
                    version.getQualifiersList(), clearing.fact().getQualifiersList()))
        && eventsBySecond.getOrDefault(clearing.key().second(), List.of()).stream()
            .noneMatch(other ->
                other.hasContent()
                    && other.key().sharesMessage(clearing.key())
                    && other.getRecordId().equals(item.origin.getRecordId())
                    && mayBeEqual(item.label, other.getLabel()));
  }

  private void applyStatement(RowEvent event, List<RecordState> reachable) {
    boolean isUpdate =
        event.fact().getFiling().getInstance().getRole() == RecordInstance.Role.UPDATE;
    List<RecordState> identified = isUpdate ? resolveItemId(reachable, event) : List.of();
    List<RecordState> sameCode =
        selectSameCode(selectRecords(reachable, item -> isOwn(item, event)), event);
    List<RecordState> compatible = matchItems(sameCode, event);
    List<RecordState> matches = selectRecords(compatible, item -> !isOtherEntry(item, event));
    if (event.getAction() == RecordEvent.Action.START) {
      List<RecordState> seeds = listUnidentifiedSeeds(matches, event);
      matches =
          selectRecords(
              matches,
              item ->
                  !seeds.contains(item)
                      || item.latest.getDetails().getListed()
                      || item.latest.key().second() == event.key().second());
    }
    List<RecordState> doubtful = List.of();
    if (isUpdate && identified.isEmpty() && matches.size() != 1) {
      List<RecordState> renamed =
          selectRecords(
              sameCode,
              item ->
                  item.isEffective()
                      && isOnlySender(item, event)
                      && mayBeEqual(item.itemId, event.getItemId()));
      orphanCount += renamed.isEmpty() ? 1 : 0;
      matches = renamed.size() == 1 ? renamed : matches;
      doubtful =
          renamed.size() > 1
              ? renamed
              : renamed.isEmpty() ? listUnidentifiedSeeds(reachable, event) : List.of();
    }
    String sender = event.getDetails().getSender();
    matches = preferRecords(matches, item -> item.senders.contains(sender));
    matches =
        preferRecords(
            matches, item -> item.streamEffective().anyMatch(version -> isRepeat(version, event)));
    RecordState target = matches.isEmpty() ? addRecord(event) : matches.getLast();
    // An update may give an identified item another code, and so another record.
    identified.stream()
        .filter(item -> !item.equals(target))
        .forEach(item -> withdrawItem(item, event));
    Fact version =
        target
            .streamEffective()
            .findFirst()
            .map(previous -> restateItem(previous, event))
            .orElse(event.fact());
    target.applyChange(event, _ -> version);
    if (!sender.isEmpty()) {
      // A facility that corrects a shared entry leaves it to the others.
      selectRecords(
              compatible,
              item -> item.senders.size() > 1 && !item.latest.key().sharesMessage(event.key()))
          .forEach(item -> item.removeSender(sender));
      target.senders.add(sender);
    }
    doubtful.forEach(item -> item.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event));
  }

  /**
   * Returns the items that the identifier of {@code event} names. If the source has added several
   * codes under it, the event's code selects one, and the others are disputed.
   */
  private static List<RecordState> resolveItemId(List<RecordState> reachable, RowEvent event) {
    List<RecordState> identified = selectRecords(reachable, item -> hasSameItemId(item, event));
    List<RecordState> sameCode = selectSameCode(identified, event);
    // An item that an update gave another code can still be named by its former code.
    if (sameCode.stream()
        .noneMatch(
            item -> item.isEffective() || item.latest.getItemKey().equals(event.getItemKey()))) {
      return identified;
    }
    selectRecords(identified, item -> isOpen(item) && !sameCode.contains(item))
        .forEach(item -> item.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event));
    return sameCode;
  }

  /**
   * Earlier releases did not store identifiers, so any of these may be the one that {@code event}
   * names.
   */
  private static List<RecordState> listUnidentifiedSeeds(
      List<RecordState> reachable, RowEvent event) {
    return selectRecords(
        reachable,
        item ->
            !event.getItemId().isEmpty()
                && item.itemId.isEmpty()
                && item.latest.getAction() == RecordEvent.Action.SEED);
  }

  /**
   * A repeat keeps the first report, so that it does not change the evidence of a recommendation.
   */
  private static Fact restateItem(Fact previous, RowEvent event) {
    if (event.fact().getFiling().getInstance().getRole() == RecordInstance.Role.UPDATE) {
      return completeStart(event, previous);
    }
    if (isRepeat(previous, event)) {
      return previous;
    }
    if (!event.inheritsStart()
        || previous.getFiling().getInherits() == Inheritance.START
        || previous.hasValidTo()) {
      return event.fact();
    }
    return PartialFacts.copyStart(event.fact(), previous).toBuilder()
        .setFiling(previous.getFiling())
        .build();
  }

  private static boolean isRepeat(Fact previous, RowEvent event) {
    Fact row = event.fact();
    return row.getSystem().equals(previous.getSystem())
        && row.getCode().equals(previous.getCode())
        && row.getQualifiersList().equals(previous.getQualifiersList())
        && row.getNegated() == previous.getNegated()
        && (row.getDetails().isEmpty() || row.getDetails().equals(previous.getDetails()))
        && !previous.hasValidTo()
        && Lists.transform(previous.getOtherCodingsList(), Coding::getCode)
            .containsAll(Lists.transform(row.getOtherCodingsList(), Coding::getCode))
        && (event.inheritsStart() || row.getValidFrom() == previous.getValidFrom());
  }

  /** Applies a deletion, or an item that is no longer active. */
  private void applyEnding(RowEvent event, List<RecordState> reachable) {
    List<RecordState> sameCode = selectSameCode(reachable, event);
    var targets = new LinkedHashSet<>(resolveItemId(reachable, event));
    sameCode.stream()
        .collect(
            Collectors.groupingBy(
                RecordState::getPatientId, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(items -> {
          List<RecordState> matches = matchItems(items, event);
          // The addition of an ended entry may be about another entry than the active one.
          boolean isAmbiguous =
              matches.stream().map(item -> List.of(item.itemId, item.label)).distinct().count() != 1
                  || (event.isOriginal() && isOpen(matches.getFirst()));
          if (isAmbiguous && matches.stream().noneMatch(targets::contains)) {
            selectRecords(
                    matches.isEmpty() ? items : matches,
                    item -> isOpen(item) && mayBeEqual(item.itemId, event.getItemId()))
                .forEach(item -> item.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event));
            targets.addAll(selectRecords(matches, item -> !isOpen(item)));
          } else {
            targets.addAll(matches);
          }
        });
    targets.forEach(item -> withdrawItem(item, event));
    listUnidentifiedSeeds(sameCode, event)
        .forEach(item -> item.addDoubt(Dispute.Cause.AMBIGUOUS_TARGET, event));
    if (targets.stream()
        .noneMatch(
            item -> isOwn(item, event) && item.origin.getItemKey().equals(event.getItemKey()))) {
      withdrawItem(addRecord(event), event);
    }
  }

  /** Ends or withdraws {@code item}, unless a facility other than the event's still reports it. */
  private void withdrawItem(RecordState item, RowEvent event) {
    String sender = event.getDetails().getSender();
    Patient patient = relatePatients(item, event);
    WithdrawalPolicy.Key key =
        !isOpen(item) || isOnlySender(item, event)
            ? WithdrawalPolicy.Key.SAME
            : WithdrawalPolicy.Key.UNCERTAIN;
    if (WithdrawalPolicy.decide(
            new Evidence(patient, key, Mark.CHANGE, Content.MATCHING, Order.LATER))
        == Decision.WITHDRAW) {
      if (isSentAfterDenial(item, event)) {
        item.addDoubt(Dispute.Cause.UNKNOWN_ORDER, event);
        return;
      }
      boolean staysEnded =
          event.hasContent()
              && event.fact().hasValidTo()
              && item.origin.getRecordId().equals(event.getRecordId());
      item.applyChange(
          event, version -> staysEnded ? endItem(version, event) : RecordState.WITHDRAWN);
      item.senders.clear();
    } else if (patient != Patient.LINKED_ID) {
      item.removeSender(sender);
      item.addDoubt(Dispute.Cause.OTHER_SENDER, event);
    } else if (isOpen(item)) {
      item.addDoubt(Dispute.Cause.OTHER_PATIENT, event);
    }
  }

  /** Such an item was delayed, or is new and has the recorded time of an older event. */
  private static boolean isSentAfterDenial(RecordState item, RowEvent event) {
    return event.getAction() == RecordEvent.Action.CLEAR
        && event.key().sentAt() != 0
        && item.latest.key().second() < event.key().second()
        && item.latest.key().sentAt() > event.key().sentAt();
  }

  /**
   * A deletion names its item, so an unknown facility may be the item's. That does not do for a
   * whole list.
   */
  private static boolean isOnlySender(RecordState item, RowEvent event) {
    String sender = event.getDetails().getSender();
    if (event.getAction() == RecordEvent.Action.CLEAR) {
      return event.getDetails().getSynthetic()
          || item.senders.equals(sender.isEmpty() ? Set.of() : Set.of(sender));
    }
    return sender.isEmpty()
        || Set.of(sender).containsAll(item.senders)
        || (hasSameItemId(item, event) && item.senders.size() == 1 && !item.hasFormerSender);
  }

  /** A list that repeats an ended item does not move its end. */
  private static Fact endItem(Fact version, RowEvent event) {
    return version.hasValidTo()
            && event.fact().getFiling().getInstance().getRole() == RecordInstance.Role.PROVISIONAL
        ? version
        : completeStart(event, version);
  }

  private static List<RecordState> selectSameCode(List<RecordState> items, RowEvent event) {
    String itemKey = event.getItemKey();
    return selectRecords(
        items,
        item ->
            item.origin.getRecordId().endsWith(itemKey)
                && item.origin.getItemKey().equals(itemKey));
  }

  /**
   * Selects by identifier, or else the compatible {@code items}, of which the active ones come
   * first.
   */
  private static List<RecordState> matchItems(List<RecordState> items, RowEvent event) {
    List<RecordState> matches =
        selectRecords(
            items,
            item ->
                hasSameItemId(item, event)
                    || (mayBeEqual(item.itemId, event.getItemId())
                        && mayHaveSameText(item, event)));
    matches = preferRecords(matches, item -> hasSameItemId(item, event));
    matches =
        preferRecords(
            matches, item -> !item.label.isEmpty() && item.label.equals(event.getLabel()));
    matches = preferRecords(matches, RecordState::isEffective);
    if (!event.fact().hasValidTo()) {
      matches = preferRecords(matches, ListReducer::isOpen);
    }
    return matches.isEmpty() || matches.stream().anyMatch(ListReducer::isOpen)
        ? matches
        : List.of(matches.getLast());
  }

  /** A list does not say whether it is complete, so an item that a later one omits is disputed. */
  @Override
  void finishFold() {
    var listTimes = new HashMap<List<String>, StatementTime>();
    var rowTimes = new HashMap<List<Object>, StatementTime>();
    var listedIds = new HashSet<List<String>>();
    var admittingRows = new HashMap<List<String>, RowEvent>();
    for (RowEvent event : events) {
      if (event.getAction() == RecordEvent.Action.SNAPSHOT) {
        listedIds.add(List.of(event.getRecordId(), event.getDetails().getSender()));
        if (isAdmitting(event)) {
          admittingRows.merge(
              List.of(event.getPatientId(), event.getDetails().getSender()),
              event,
              BinaryOperator.maxBy(Comparator.comparing(StatementTime::of)));
        }
        StatementTime time = StatementTime.of(event);
        rowTimes.merge(getRowKey(event), time, Comparators::max);
        for (String sender : List.of("", event.getDetails().getSender())) {
          listTimes.merge(List.of(event.getPatientId(), sender), time, Comparators::max);
        }
      }
    }
    Function<RecordState, List<String>> getCode =
        item -> List.of(item.origin.getRecordId(), item.label);
    Function<RecordState, StatementTime> getTime =
        item -> rowTimes.getOrDefault(getRowKey(item.latest), StatementTime.of(item.latest));
    Map<List<String>, StatementTime> itemTimes =
        records.stream()
            .filter(ListReducer::isOpen)
            .collect(Collectors.toMap(getCode, getTime, Comparators::max));
    for (RecordState item : records) {
      RowEvent latest = item.latest;
      boolean isListed =
          latest.getAction() == RecordEvent.Action.SNAPSHOT
              || (latest.getAction() == RecordEvent.Action.MENTION
                  && listedIds.contains(
                      List.of(latest.getRecordId(), latest.getDetails().getSender())))
              || (latest.getAction() == RecordEvent.Action.SEED && latest.getDetails().getListed());
      if (isListed
          && item.doubt == null
          && itemTimes
                  .getOrDefault(getCode.apply(item), StatementTime.NONE)
                  .compareTo(
                      listTimes.getOrDefault(
                          List.of(item.getPatientId(), latest.getDetails().getSender()),
                          StatementTime.NONE))
              < 0) {
        RowEvent replacement =
            admittingRows.get(List.of(item.getPatientId(), latest.getDetails().getSender()));
        if (!isAdmitting(latest)) {
          item.addDoubt(Dispute.Cause.OMITTED, latest);
        } else if (replacement != null
            && StatementTime.of(replacement).compareTo(getTime.apply(item)) > 0) {
          withdrawItem(item, replacement);
        }
      }
    }
  }

  /** Only another admitting diagnosis replaces one. A list without any says nothing about it. */
  private static boolean isAdmitting(RowEvent event) {
    return event.fact().getQualifiersList().contains(ADMITTING_QUALIFIER);
  }

  /** Equal for the rows that state one item at one recorded time. */
  private static List<Object> getRowKey(RowEvent event) {
    return List.of(event.getRecordId(), event.getLabel(), event.key().second());
  }

  /**
   * One list, or two facilities, may have a code with two dates or types. Neither corrects the
   * other.
   */
  private static boolean isOtherEntry(RecordState item, RowEvent event) {
    boolean isInSameList =
        item.latest.getAction() == event.getAction()
            && item.latest.getItemId().isEmpty()
            && event.getItemId().isEmpty()
            && item.latest.key().sharesMessage(event.key());
    return (isInSameList || !(isOnlySender(item, event) || hasSameItemId(item, event)))
        && item.streamEffective().noneMatch(version -> isRepeat(version, event));
  }

  /** A local code, whose text is its label, may equal an unrelated standard one. */
  private static boolean mayHaveSameText(RecordState item, RowEvent event) {
    if (item.label.isEmpty() == event.getLabel().isEmpty()) {
      return item.label.equals(event.getLabel());
    }
    RowEvent unlabelled = item.label.isEmpty() ? item.latest : event;
    return mayBeEqual(
        item.label + event.getLabel(), unlabelled.fact().getDisplay().toLowerCase(Locale.ROOT));
  }

  private static boolean isOwn(RecordState item, RowEvent event) {
    return item.getPatientId().equals(event.getPatientId());
  }

  private static boolean isOpen(RecordState item) {
    return item.streamEffective().anyMatch(version -> !version.hasValidTo());
  }

  private static boolean hasSameItemId(RecordState item, RowEvent event) {
    return !item.itemId.isEmpty() && item.itemId.equals(event.getItemId());
  }
}
