package com.cireda.ledger.service.records.splits;

import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.identity.MergedIds;
import com.cireda.ledger.service.records.legacy.UnattributedWithdrawals;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares a shared chart with the one that lacks what each side of a split did to the other. */
public final class CrossWithdrawals {
  private final SplitSides sides;
  private final Timeline shared;
  private final UnattributedWithdrawals unattributed;

  /** The facts that a row of the other side caused, with that row. */
  private final IdentityHashMap<Fact, Derivation> causes = new IdentityHashMap<>();

  private final ListMultimap<RecordKey, Fact> causedPrefixes = ArrayListMultimap.create();
  private final Map<String, List<String>> mergedIdsByPatientId = new HashMap<>();

  private CrossWithdrawals(SplitSides sides, Timeline shared) {
    this.sides = sides;
    this.shared = shared;
    unattributed = new UnattributedWithdrawals(sides.snapshot(), shared, sides::areSeparated);
  }

  public static List<RestoredRecord> listRestorations(SplitSides sides) {
    return sides.readTimeline(shared -> listRestorations(sides, shared));
  }

  public static List<RestoredRecord> listRestorations(SplitSides sides, Timeline shared) {
    return new CrossWithdrawals(sides, shared).compareCharts();
  }

  private List<RestoredRecord> compareCharts() {
    var ownFacts = ChartBlock.newBuilder();
    for (RecordHistory history : shared.getRecords().values()) {
      var causingIds = new HashSet<String>();
      for (Fact fact : history.getRevisions()) {
        findCause(fact, causingIds)
            .ifPresentOrElse(
                cause -> {
                  causes.put(fact, cause);
                  causingIds.add(cause.getPatientId());
                },
                () -> ownFacts.addFacts(fact));
        if (fact.getPrefix() && causes.containsKey(fact)) {
          causedPrefixes.put(RecordKey.of(fact), fact);
        }
      }
    }
    var restored = new ArrayList<RestoredRecord>();
    if (!causes.isEmpty()) {
      Map<RecordKey, RecordHistory> ownRecords =
          Timeline.ofBlocks(
                  List.of(ownFacts.build()),
                  _ -> true,
                  sides.snapshot().getEnvironment().engineVersion())
              .getRecords();
      shared
          .getRecords()
          .forEach((key, history) -> {
            RecordHistory own = ownRecords.get(key);
            compareRecord(key, history, own == null ? List.of() : own.listEffective())
                .ifPresent(restored::add);
          });
    }
    return restored;
  }

  private Optional<RestoredRecord> compareRecord(
      RecordKey key, RecordHistory history, List<Fact> ownFacts) {
    List<Fact> effective = history.listEffective();
    Set<Fact> contents =
        effective.stream().map(FactContents::getContent).collect(Collectors.toSet());
    List<Fact> missing =
        ownFacts.stream()
            .filter(fact -> !contents.contains(FactContents.getContent(fact)))
            .toList();
    if (missing.isEmpty() && (effective.isEmpty() || !ownFacts.isEmpty())) {
      return Optional.empty();
    }
    return streamWithdrawals(key, history)
        .max(Comparator.comparingLong(Fact::getRevision))
        .map(withdrawal -> {
          Derivation cause =
              Objects.requireNonNull(causes.get(withdrawal)).toBuilder()
                  .setKind(Derivation.Kind.SPLIT)
                  .build();
          // A resolution would cancel the same content at its own revision.
          long revision =
              LongMath.saturatedAdd(
                  withdrawal.getRevision(), RecordHistory.isResolution(withdrawal) ? 1 : 0);
          List<Fact> facts =
              missing.stream()
                  .map(fact ->
                      FactContents.getContent(fact).toBuilder()
                          .setRevision(revision)
                          .setDerivation(cause)
                          .build())
                  .toList();
          RecordHistory other =
              shared
                  .getRecords()
                  .get(new RecordKey(key.sourceId(), cause.getPatientId(), key.recordId()));
          return new RestoredRecord(
              facts,
              (facts.isEmpty() ? effective : facts).getFirst(),
              cause.getPatientId(),
              other == null ? List.of() : other.listEffective(),
              streamWithdrawals(key, history)
                  .allMatch(fact -> fact.hasDerivation() && !RecordHistory.isResolution(fact)));
        });
  }

  private Stream<Fact> streamWithdrawals(RecordKey key, RecordHistory history) {
    return Stream.concat(
        history.getRevisions().stream().filter(causes::containsKey),
        IntStream.rangeClosed(1, key.recordId().length())
            .mapToObj(end ->
                new RecordKey(key.sourceId(), key.patientId(), key.recordId().substring(0, end)))
            .flatMap(prefix -> causedPrefixes.get(prefix).stream()));
  }

  /**
   * {@code causingIds} have taken over the record of {@code fact}, so their later rows correct
   * nothing.
   */
  private Optional<Derivation> findCause(Fact fact, Set<String> causingIds) {
    if (!fact.hasDerivation()) {
      return unattributed.inferCause(fact);
    }
    Derivation derivation = fact.getDerivation();
    Stream<Derivation> candidates =
        switch (derivation.getKind()) {
          case MERGE -> Stream.of(derivation);
          // A source that has merged two patients sends the records of both under one id, and may
          // do so before its merge arrives.
          case PATIENT_CORRECTION ->
              Stream.of(derivation)
                  .filter(cause ->
                      causingIds.contains(cause.getPatientId())
                          || listMergedIds(fact).contains(cause.getPatientId()));
          case RESOLUTION -> streamResolvedPatients(fact);
          default -> Stream.empty();
        };
    return candidates
        .filter(cause -> sides.areSeparated(fact.getPatientId(), cause.getPatientId()))
        .findFirst();
  }

  private List<String> listMergedIds(Fact fact) {
    return mergedIdsByPatientId.computeIfAbsent(
        fact.getPatientId(), _ -> MergedIds.listIds(sides.snapshot(), fact, Long.MAX_VALUE));
  }

  /**
   * A steward who took the two for one person may have withdrawn the record because of the other's.
   */
  private Stream<Derivation> streamResolvedPatients(Fact resolution) {
    Snapshot then = sides.snapshot().rewindTo(resolution.getSystemTime());
    return sides.nextHolders().keySet().stream()
        .filter(id -> then.hasSameHolder(sides.sourceId(), id, resolution.getPatientId()))
        .map(id -> Derivation.newBuilder().setPatientId(id).build());
  }
}
