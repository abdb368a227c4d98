package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.writes.FeedKey;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The standing version that a key of the worklist's index lists.
 *
 * @param version without its evidence
 */
record WorklistEntry(
    FeedKey key,
    MemberState memberState,
    RecommendationState state,
    RecommendationVersion version) {
  /** Bounds {@link #findUndeliveredStart}. Earlier versions count as undelivered. */
  private static final int MAX_CHECKED_VERSION_COUNT = 64;

  /** Returns the entries of those {@code keys} whose state passes {@code filter}. */
  static List<WorklistEntry> readEntries(
      Snapshot snapshot, List<FeedKey> keys, Predicate<RecommendationState> filter) {
    long feedStartTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.EVENT_FEED);
    return readCandidates(snapshot, readStates(snapshot, keys), filter).stream()
        .filter(entry -> entry.isListed(feedStartTime))
        .toList();
  }

  /** Returns the entries of a member's standing versions that pass {@code filter}, in key order. */
  static List<WorklistEntry> readMemberEntries(
      Snapshot snapshot, String memberId, Predicate<RecommendationState> filter) {
    MemberState memberState =
        Snapshot.parseState(snapshot.readRows(snapshot.planStateRead(memberId)));
    var entries = new ArrayList<WorklistEntry>();
    for (RecommendationState state : memberState.getRecommendationsList()) {
      if (!state.hasWithdrawal() && filter.test(state)) {
        VersionId id = VersionId.of(memberId, state);
        RecommendationVersion version =
            Recommendations.removeEvidence(snapshot.streamVersions(List.of(id)).next());
        FeedKey key =
            FeedKey.ofVersion(
                Recommendations.getWaitingSince(version), id, state.getSeverityValue());
        entries.add(new WorklistEntry(key, memberState, state, version));
      }
    }
    entries.sort(Comparator.comparing(entry -> entry.key().encode(), Arrays::compareUnsigned));
    return entries;
  }

  /** Returns those of {@code keys} that list a version at {@code snapshot}, or may do so later. */
  static Set<FeedKey> selectLiveKeys(Snapshot snapshot, List<FeedKey> keys) {
    List<Map.Entry<FeedKey, MemberState>> states = readStates(snapshot, keys);
    Set<FeedKey> liveKeys =
        states.stream()
            .filter(item -> isIssuedLater(item.getKey(), item.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(HashSet::new));
    readCandidates(snapshot, states, _ -> true).stream()
        .filter(entry -> entry.isAtWaitingTime() || !entry.memberState().getIsListedByWait())
        .forEach(entry -> liveKeys.add(entry.key()));
    return liveKeys;
  }

  long getWaitingSince() {
    return Recommendations.getWaitingSince(version);
  }

  /**
   * Returns the start of the wait, the end of its last deferral, or the time of the last version
   * that replaced a held one, whichever is latest.
   */
  long findUndeliveredStart(Snapshot snapshot) {
    int firstNumber = Recommendations.getFirstWaitingVersion(version);
    Decision last = state.hasDecision() ? state.getDecision() : state.getPreviousDecision();
    long startTime =
        state.hasDecision() || last.getVersion() >= firstNumber
            ? Math.max(last.getSystemTime(), last.getDeferUntil())
            : getWaitingSince();
    int oldestNumber = Math.max(firstNumber, version.getVersion() - MAX_CHECKED_VERSION_COUNT);
    RecommendationVersion later = version;
    while (later.getVersion() > oldestNumber && later.getSystemTime() > startTime) {
      var replacedId = new VersionId(key.id(), key.ruleId(), later.getVersion() - 1);
      RecommendationVersion replaced = snapshot.streamVersions(List.of(replacedId)).next();
      var before = new HeldVersions(snapshot.rewindTo(later.getSystemTime() - 1));
      if (!before.selectHeld(List.of(replaced)).isEmpty()) {
        return later.getSystemTime();
      }
      later = replaced;
    }
    return startTime;
  }

  /**
   * Engine version 4 listed a version from before the feed at the time of its announcement, which
   * holds until the member's first evaluation under a later engine version.
   */
  private boolean isListed(long feedStartTime) {
    return (getWaitingSince() < feedStartTime && !memberState.getIsListedByWait())
        ? memberState.getIsInFeed() && !isAtWaitingTime()
        : isAtWaitingTime();
  }

  private boolean isAtWaitingTime() {
    return key.systemTime() == getWaitingSince();
  }

  /** The key of an inherited wait has an earlier time than its version. */
  private static boolean isIssuedLater(FeedKey key, MemberState memberState) {
    int index = Recommendations.findIndex(memberState, key.ruleId());
    return index < 0 || memberState.getRecommendations(index).getVersion() < key.version();
  }

  private static List<Map.Entry<FeedKey, MemberState>> readStates(
      Snapshot snapshot, List<FeedKey> keys) {
    Iterator<List<Row>> answers =
        snapshot.streamRows(keys.stream().map(key -> snapshot.planStateRead(key.id())).toList());
    return keys.stream().map(key -> Map.entry(key, Snapshot.parseState(answers.next()))).toList();
  }

  /** Selects the keys that name the first waiting version of a standing one, at any time. */
  private static List<WorklistEntry> readCandidates(
      Snapshot snapshot,
      List<Map.Entry<FeedKey, MemberState>> states,
      Predicate<RecommendationState> filter) {
    record Candidate(FeedKey key, MemberState memberState, RecommendationState state) {}
    var candidates = new ArrayList<Candidate>();
    for (Map.Entry<FeedKey, MemberState> item : states) {
      FeedKey key = item.getKey();
      RecommendationState state = Recommendations.findStanding(item.getValue(), key.ruleId());
      if (state != null
          && (state.getVersion() == key.version()
              || (key.status() == Severity.CRITICAL_VALUE
                  && state.getSeverity() == Severity.CRITICAL))
          && filter.test(state)) {
        candidates.add(new Candidate(key, item.getValue(), state));
      }
    }
    var versions = new HashMap<VersionId, RecommendationVersion>();
    snapshot
        .streamVersions(
            candidates.stream()
                .map(item -> VersionId.of(item.key().id(), item.state()))
                .distinct()
                .toList())
        .forEachRemaining(version ->
            versions.put(VersionId.of(version), Recommendations.removeEvidence(version)));
    return candidates.stream()
        .map(item ->
            new WorklistEntry(
                item.key(),
                item.memberState(),
                item.state(),
                Objects.requireNonNull(versions.get(VersionId.of(item.key().id(), item.state())))))
        .filter(entry ->
            Recommendations.getFirstWaitingVersion(entry.version()) == entry.key().version())
        .toList();
  }
}
