package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Catalog;
import com.cireda.ledger.simulator.checker.model.FactTimeline;
import com.cireda.ledger.simulator.checker.model.IdentityChange;
import com.cireda.ledger.simulator.checker.model.MemberState;
import com.cireda.ledger.simulator.checker.model.Members;
import com.cireda.ledger.simulator.checker.model.Row;
import com.cireda.ledger.simulator.checker.model.VersionRange;
import com.cireda.ledger.simulator.checker.rules.Conclusion;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.rules.Truth;
import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.checker.wire.Identifier;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Trace;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares one answer of an identity change's trace with the checker's own lists. */
record TraceCheck(
    Read read,
    IdentityChange change,
    Catalog catalog,
    Map<String, DeviceSyncs> syncsByDevice,
    Findings findings) {

  void checkTrace(
      FactTimeline facts,
      Map<String, MemberReplay> replays,
      List<ShownState> packages,
      List<SentAction> actions) {
    findings.addCount("traceReads", 1);
    Trace trace = Json.convert(read.loadAnswer(), Trace.class);
    List<Row> moved = facts.listRecords(change.identifiers()).flatMap(List::stream).toList();
    Set<Evidence> movedFacts =
        selectEvidence(
            moved,
            row ->
                row.window().isCertainAt(change.time())
                    && !row.fact().status().equals(Fact.REASSIGNED));
    compareItems(
        "fact",
        Set.copyOf(trace.facts()),
        movedFacts,
        selectEvidence(moved, row -> row.window().isPossibleAt(change.time()))::contains);

    Set<Trace.Version> versions = Set.copyOf(trace.recommendationVersions());
    Map<String, Integer> endedIdentityVersions = new HashMap<>();
    for (String memberId : catalog.members().getGroup(change.fromMemberId())) {
      if (change.getMemberIds().contains(memberId) || isMergedIntoSplitMember(memberId)) {
        catalog
            .members()
            .findState(memberId, change.time() - 1)
            .ifPresent(state -> endedIdentityVersions.put(memberId, state.identityVersion()));
      }
    }
    checkVersions(
        versions,
        endedIdentityVersions,
        replays,
        memberId -> isRestoredOrMoved(memberId) ? listFactsOfSplitMember(facts) : movedFacts);
    Set<String> packageIds =
        checkPackages(
            trace,
            packages,
            shown ->
                isAffected(shown, endedIdentityVersions, versions)
                    || (shown.chart() != null
                        && mayShowFacts(shown, endedIdentityVersions, change.identifiers())),
            // A summary does not tell whether its package had a chart.
            shown ->
                (shown.chart() != null || !shown.isComplete())
                    && mayShowFacts(
                        shown,
                        endedIdentityVersions,
                        shown.memberId().equals(change.fromMemberId())
                            ? change.identifiers()
                            : getIdentifiersOfSplitMember()));

    List<SentAction> citing =
        actions.stream()
            .filter(sent ->
                sent.time() <= read.getTime() && packageIds.contains(sent.action().packageId()))
            .toList();
    compareItems(
        "action",
        Set.copyOf(trace.actions()),
        citing.stream()
            .filter(sent -> sent.verdict() != null && !sent.verdict().startsWith("rejected"))
            .map(SentAction::getKey)
            .collect(Collectors.toSet()),
        citing.stream().map(SentAction::getKey).collect(Collectors.toSet())::contains);
  }

  private boolean isMergedIntoSplitMember(String memberId) {
    Members members = catalog.members();
    String fromId = change.fromMemberId();
    return members.findSurvivor(fromId, change.time()).equals(fromId)
        && members.findSurvivor(memberId, change.time() - 1).equals(fromId);
  }

  private boolean isRestoredOrMoved(String memberId) {
    return isMergedIntoSplitMember(memberId)
        && (catalog.members().findSurvivor(memberId, change.time()).equals(change.intoMemberId())
            || catalog
                .members()
                .findState(memberId, change.time() - 1)
                .map(MemberState::mergedInto)
                .filter(this::isRestoredOrMoved)
                .isPresent());
  }

  /**
   * Returns whether the package precedes a split, and its member had one of {@code identifiers}.
   */
  private boolean mayShowFacts(
      ShownState shown, Map<String, Integer> endedIdentityVersions, Set<Identifier> identifiers) {
    return catalog
            .members()
            .findSurvivor(change.fromMemberId(), change.time())
            .equals(change.fromMemberId())
        && endedIdentityVersions.containsKey(shown.memberId())
        && shown.time() < change.time()
        && catalog
            .members()
            .findState(shown.memberId(), shown.time())
            .filter(state -> !Collections.disjoint(state.identifiers(), identifiers))
            .isPresent();
  }

  private Set<Identifier> getIdentifiersOfSplitMember() {
    return catalog
        .members()
        .findState(change.fromMemberId(), change.time() - 1)
        .map(MemberState::identifiers)
        .orElse(change.identifiers());
  }

  private Set<Evidence> listFactsOfSplitMember(FactTimeline facts) {
    Set<Identifier> identifiers = getIdentifiersOfSplitMember();
    return selectEvidence(facts.listRecords(identifiers).flatMap(List::stream).toList(), _ -> true);
  }

  /** Versions that no reply showed are bounded by the version numbers that the model allows. */
  private void checkVersions(
      Set<Trace.Version> listed,
      Map<String, Integer> endedIdentityVersions,
      Map<String, MemberReplay> replays,
      Function<String, Set<Evidence>> listTracedFacts) {
    Set<Trace.Version> required = new HashSet<>();
    Set<Trace.Version> allowed = new HashSet<>();
    endedIdentityVersions.forEach((memberId, endedIdentityVersion) -> {
      MemberReplay replay = Objects.requireNonNull(replays.get(memberId));
      Set<Evidence> tracedFacts = listTracedFacts.apply(memberId);
      for (Rule rule : Rule.values()) {
        String id = memberId + ":" + rule.getId();
        VersionRange start = replay.getModel().getRangeBeforeChange(rule, change.time() - 1);
        VersionRange end = replay.getModel().getRangeBeforeChange(rule, change.time());
        int lastListed =
            listed.stream()
                .filter(item -> item.recommendationId().equals(id))
                .mapToInt(Trace.Version::version)
                .max()
                .orElse(0);
        for (int number = 1;
            number <= Math.min(end.max(), Math.max(end.min(), lastListed));
            number++) {
          var version = new Trace.Version(id, number);
          Truth isAffected =
              isAffected(
                  replay.getObservedVersions().get(version), endedIdentityVersion, tracedFacts);
          if (isAffected != Truth.FALSE) {
            (isAffected == Truth.TRUE || number > start.max() ? required : allowed).add(version);
          }
        }
      }
    });
    compareItems("version", listed, required, allowed::contains);
  }

  private static Truth isAffected(
      MemberReplay.@Nullable ObservedVersion observed,
      int endedIdentityVersion,
      Set<Evidence> tracedFacts) {
    if (observed == null) {
      return Truth.UNKNOWN;
    }
    if (observed.identityVersion() >= endedIdentityVersion) {
      return observed.identityVersion() == endedIdentityVersion ? Truth.TRUE : Truth.FALSE;
    }
    ShownState.Content content = observed.content();
    if (content == null || content.isShortened()) {
      return Truth.UNKNOWN;
    }
    Conclusion conclusion = content.conclusion();
    return Collections.disjoint(conclusion.supporting(), tracedFacts)
            && Collections.disjoint(conclusion.contradicting(), tracedFacts)
        ? Truth.FALSE
        : Truth.TRUE;
  }

  private static boolean isAffected(
      ShownState shown, Map<String, Integer> endedIdentityVersions, Set<Trace.Version> versions) {
    return endedIdentityVersions.getOrDefault(shown.memberId(), 0) == shown.identityVersion()
        || shown.versions().stream()
            .anyMatch(version ->
                versions.contains(
                    new Trace.Version(
                        shown.memberId() + ":" + version.rule().getId(), version.number())));
  }

  private Set<String> checkPackages(
      Trace trace,
      List<ShownState> packages,
      Predicate<ShownState> isAffected,
      Predicate<ShownState> mayBeAffected) {
    Set<String> knownIds = packages.stream().map(ShownState::packageId).collect(Collectors.toSet());
    Set<String> listed = new HashSet<>();
    Set<String> fromLostReplies = new HashSet<>();
    for (Trace.TracedPackage item : trace.packages()) {
      listed.add(item.packageId());
      DeviceSyncs syncs =
          syncsByDevice.getOrDefault(
              item.deviceId(), new DeviceSyncs(true, new TreeMap<>(), new TreeMap<>(), Map.of()));
      if ((!syncs.isComplete() || !syncs.floorsByRepeatedTime().isEmpty())
          && !knownIds.contains(item.packageId())) {
        fromLostReplies.add(item.packageId());
      }
      checkSyncTime(
          item, item.recalledAt(), syncs, syncs.findFirstTime(change.time(), read.getTime()));
      checkSyncTime(
          item,
          item.confirmedAt(),
          syncs,
          syncs.findConfirmationTime(change.time(), read.getTime(), item.packageId()));
    }
    Set<String> required =
        packages.stream()
            .filter(isAffected.or(mayBeAffected.and(shown -> listed.contains(shown.packageId()))))
            .map(ShownState::packageId)
            .collect(Collectors.toSet());
    compareItems("package", listed, required, fromLostReplies::contains);
    return required;
  }

  private void checkSyncTime(
      Trace.TracedPackage item, @Nullable String timestamp, DeviceSyncs syncs, long expected) {
    long actual = timestamp == null ? Micros.NEVER : Micros.parse(timestamp);
    if (!syncs.isPossibleTime(actual, expected, change.time())) {
      findings.reportViolation(
          Violation.Kind.RECALL,
          "%s shows %s; the device's first such sync was %s"
              .formatted(read, item, expected == Micros.NEVER ? "never" : Micros.format(expected)));
    }
  }

  private <T> void compareItems(
      String noun, Set<T> listed, Set<T> required, Predicate<T> isAllowed) {
    required.stream()
        .filter(item -> !listed.contains(item))
        .forEach(item ->
            findings.reportViolation(
                Violation.Kind.IDENTITY_TRACE, read + " lacks " + noun + " " + item));
    listed.stream()
        .filter(item -> !required.contains(item) && !isAllowed.test(item))
        .forEach(item ->
            findings.reportViolation(
                Violation.Kind.IDENTITY_TRACE, read + " lists unaffected " + noun + " " + item));
  }

  private static Set<Evidence> selectEvidence(List<Row> rows, Predicate<Row> predicate) {
    return rows.stream()
        .filter(predicate)
        .map(row -> row.fact().toEvidence())
        .collect(Collectors.toSet());
  }
}
