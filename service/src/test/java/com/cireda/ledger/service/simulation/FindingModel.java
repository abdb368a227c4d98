package com.cireda.ledger.service.simulation;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.service.simulation.MemberModel.SavedAction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The reference model's findings. Each has a code of its own, which no rule reads, and follows the
 * member for whom it was recorded. Nobody files a disputed one.
 */
final class FindingModel {
  /**
   * A finding or, if {@code flaggedAt} is not zero, the flag of a member whose it may be.
   *
   * @param identifiers those of the owner when it was stored
   * @param mergedIds the members that then stood for the owner
   */
  private record Item(
      SavedAction saved,
      long flaggedAt,
      String ownerId,
      Set<Identifier> identifiers,
      Set<String> mergedIds) {}

  final Set<SavedAction> disputed = new HashSet<>();

  /** The findings whose retraction awaits review. */
  final Set<Fact> retractable = new HashSet<>();

  private final List<Item> items = new ArrayList<>();
  private final Map<String, MemberModel> members;

  FindingModel(Map<String, MemberModel> members) {
    this.members = members;
  }

  void applyAction(SavedAction saved) {
    Action action = saved.action();
    if (action.getKind() == Action.Kind.OBSERVE) {
      items.add(createItem(saved, 0, action.getMemberId()));
    } else {
      items.removeIf(
          item -> item.saved().action().getObservation().equals(action.getObservation()));
    }
  }

  /** Flags {@code holderIds}, the members that a conflicting action may concern. */
  void referAction(SavedAction saved, Set<String> holderIds) {
    if (saved.action().getKind() == Action.Kind.OBSERVE) {
      holderIds.forEach(holderId -> items.add(createItem(saved, saved.time(), holderId)));
    } else if (holderIds.stream()
        .flatMap(holderId -> listFindings(holderId).stream())
        .anyMatch(
            other -> other.action().getObservation().equals(saved.action().getObservation()))) {
      retractable.add(saved.action().getObservation());
    }
  }

  /** Call it before a split, and run the result once the members have their new identifiers. */
  Runnable prepareSplit(MemberModel from, MemberModel into, List<Identifier> moved, long time) {
    List<Item> held = streamItems(from.memberId).toList();
    return () -> {
      for (Item item : held) {
        boolean stays = resolveMerges(item.ownerId()).equals(from.memberId);
        String otherId = (stays ? into : from).memberId;
        if (item.mergedIds().contains(otherId)
            || !Collections.disjoint(item.identifiers(), stays ? moved : from.identifiers)) {
          Item flag = createItem(item.saved(), time, otherId);
          if (!items.contains(flag)) {
            items.add(flag);
          }
          if (item.flaggedAt() == 0) {
            disputed.add(item.saved());
          }
        }
      }
    };
  }

  List<SavedAction> listFindings(String memberId) {
    return streamItems(memberId).filter(item -> item.flaggedAt() == 0).map(Item::saved).toList();
  }

  /** Returns the member's flags as the rules see them. */
  Stream<Fact> streamMarkers(String memberId) {
    return streamItems(memberId)
        .filter(item -> item.flaggedAt() != 0)
        .map(item ->
            Fact.newBuilder()
                .setPatientId(item.ownerId())
                .setRecordId(
                    item.saved().action().getObservation().getCode() + "/" + item.flaggedAt())
                .setQuarantineId(item.saved().action().getObservation().getCode())
                .setSystemTime(item.flaggedAt())
                .addPossibleTypes(Fact.Type.VITAL)
                .setPossibleFinding(item.saved().action().getObservation())
                .build());
  }

  private Stream<Item> streamItems(String memberId) {
    return items.stream().filter(item -> resolveMerges(item.ownerId()).equals(memberId));
  }

  private Item createItem(SavedAction saved, long flaggedAt, String ownerId) {
    return new Item(
        saved,
        flaggedAt,
        ownerId,
        Set.copyOf(members.get(ownerId).identifiers),
        members.keySet().stream()
            .filter(id -> resolveMerges(id).equals(ownerId))
            .collect(Collectors.toSet()));
  }

  String resolveMerges(String memberId) {
    String survivorId = members.get(memberId).mergedInto;
    return survivorId.isEmpty() ? memberId : resolveMerges(survivorId);
  }
}
