package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Members;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.SyncRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * When a device synced, and which packages of members with identity changes it then held.
 *
 * @param isComplete false if the device may have committed a sync without a final reply
 * @param floorsByRepeatedTime for each sync that may have committed twice, the earliest time of its
 *     first commit
 * @param receiptsByTime how each sync shows which packages precede it
 */
record DeviceSyncs(
    boolean isComplete,
    NavigableMap<Long, Long> floorsByRepeatedTime,
    NavigableMap<Long, Set<String>> heldByTime,
    Map<Long, Receipt> receiptsByTime) {
  /**
   * The evidence of a sync's order.
   *
   * @param heldOrder the newest held package, as {@link #toOrder}
   * @param savedTime the commit that saved the sync's new actions, or {@link Micros#MIN}
   */
  record Receipt(String heldOrder, long savedTime) {
    /** Actions that were saved before {@code changeTime} show no order for a later commit. */
    boolean followsPackage(String packageId, long changeTime) {
      return savedTime > changeTime || heldOrder.compareTo(toOrder(packageId)) >= 0;
    }
  }

  static DeviceSyncs of(List<SyncAttempt> attempts, Members members) {
    NavigableMap<Long, Set<String>> heldByTime = new TreeMap<>();
    Map<Long, Receipt> receiptsByTime = new HashMap<>();
    NavigableMap<Long, Long> floorsByRepeatedTime = new TreeMap<>();
    long sentThrough = 0;
    for (SyncAttempt attempt : attempts) {
      boolean hasNewActions = attempt.getLastSequence() > sentThrough;
      if (hasNewActions && attempt.operation().mayHaveCommitted()) {
        sentThrough = attempt.getLastSequence();
      }
      if (attempt.isFinal()) {
        if (attempt.mayHaveRepeated()) {
          floorsByRepeatedTime.merge(
              attempt.operation().systemTime(), attempt.operation().floor(), Math::min);
        }
        receiptsByTime.put(
            attempt.operation().systemTime(),
            new Receipt(
                attempt.request().held().stream()
                    .map(held -> toOrder(held.packageId()))
                    .max(Comparator.naturalOrder())
                    .orElse(""),
                hasNewActions ? attempt.getSavedTime() : Micros.MIN));
        heldByTime.put(
            attempt.operation().systemTime(),
            attempt.request().held().stream()
                .filter(held -> members.getGroup(held.memberId()).size() > 1)
                .map(SyncRequest.HeldPackage::packageId)
                .collect(Collectors.toUnmodifiableSet()));
      }
    }
    return new DeviceSyncs(
        attempts.stream()
            .allMatch(attempt -> attempt.isFinal() || !attempt.operation().mayHaveCommitted()),
        floorsByRepeatedTime,
        heldByTime,
        receiptsByTime);
  }

  /**
   * Whether {@code actual} can be the first sync of some kind after {@code after}, if {@code
   * expected} is the first that a reply shows.
   */
  boolean isPossibleTime(long actual, long expected, long after) {
    return actual == expected
        || (actual > after && actual < expected && mayHaveUnseenCommit(actual));
  }

  private boolean mayHaveUnseenCommit(long time) {
    return !isComplete
        || floorsByRepeatedTime.tailMap(time, true).values().stream()
            .anyMatch(floor -> floor <= time);
  }

  /** Returns the first known sync in ({@code after}, {@code through}]. */
  long findFirstTime(long after, long through) {
    Long time = heldByTime.higherKey(after);
    return time == null || time > through ? Micros.NEVER : time;
  }

  /** Returns the first such sync that lacks the package, and cannot have been sent before it. */
  long findConfirmationTime(long after, long through, String packageId) {
    boolean isRecalled = false;
    for (var sync : heldByTime.subMap(after, false, through, true).entrySet()) {
      if (sync.getValue().contains(packageId)) {
        isRecalled = true;
      } else if (isRecalled
          || Objects.requireNonNull(receiptsByTime.get(sync.getKey()))
              .followsPackage(packageId, after)) {
        return sync.getKey();
      }
    }
    return Micros.NEVER;
  }

  /** Returns the part of the id that one sync's packages share, and that sorts by time. */
  private static String toOrder(String packageId) {
    return packageId.substring(0, packageId.indexOf('-') + 1);
  }
}
