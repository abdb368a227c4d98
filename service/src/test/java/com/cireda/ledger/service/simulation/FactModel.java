package com.cireda.ledger.service.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.ingestion.IngestionService;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The reference model's facts and sources: one global collection, with no holders or routing. */
final class FactModel {
  final DisputeModel disputes = new DisputeModel();

  private final FilingModel filing = new FilingModel();
  private final Map<Fact, Fact> stampedFactsByContent = new LinkedHashMap<>();
  private final Map<List<String>, Long> highestRevisions = new HashMap<>();
  private final Map<List<String>, Set<Fact>> factsByRecord = new HashMap<>();
  private final Set<Fact> prefixRetractions = new HashSet<>();
  private final Map<String, Source> sources = new TreeMap<>();
  private final Map<String, Long> watermarks = new HashMap<>();
  private final Map<String, Long> statedWatermarks = new HashMap<>();
  private final Map<List<String>, Boolean> isOpenByQuarantineKey = new HashMap<>();

  static Identifier getIdentifier(Fact fact) {
    return Identifier.newBuilder()
        .setSourceId(fact.getSourceId())
        .setPatientId(fact.getPatientId())
        .build();
  }

  static List<String> getRecordKey(Fact fact) {
    return List.of(fact.getSourceId(), fact.getPatientId(), fact.getRecordId());
  }

  void putSource(Source source) {
    sources.put(source.getSourceId(), source);
  }

  boolean hasLinkedScope(Identifier identifier) {
    Source source = sources.get(identifier.getSourceId());
    return source != null && source.getScope() != Source.Scope.ALL;
  }

  void ingestBatch(
      IngestionService.Batch batch, long time, Predicate<List<Identifier>> isOneMember) {
    String sourceId = batch.sourceId();
    for (Fact fact : batch.facts().stream().flatMap(row -> filing.fileRow(row).stream()).toList()) {
      if (sources.get(sourceId).getKind() == Source.Kind.CLAIMS) {
        disputes.addClaim(fact);
      } else {
        disputes.addRow(fact, isOneMember);
      }
      addFact(fact, time);
    }
    disputes.closeDecidedItems(this::listEffective);
    batch.watermark().ifPresent(value -> statedWatermarks.merge(sourceId, value, Math::max));
    batch
        .quarantined()
        .forEach(item ->
            isOpenByQuarantineKey.putIfAbsent(List.of(sourceId, item.getQuarantineId()), true));
    batch.resolvedIds().forEach(id -> isOpenByQuarantineKey.replace(List.of(sourceId, id), false));
    if (statedWatermarks.containsKey(sourceId) && !hasOpenQuarantine(sourceId)) {
      watermarks.put(sourceId, statedWatermarks.get(sourceId));
    }
  }

  /** See {@link DisputeModel#separateRecords}. A claim's key includes its patient. */
  void separateRecords(List<Identifier> moved, Set<Identifier> linked) {
    disputes.separateRecords(
        listEffective(moved).stream()
            .filter(fact -> sources.get(fact.getSourceId()).getKind() != Source.Kind.CLAIMS)
            .toList(),
        listEffective(linked.stream().filter(id -> !moved.contains(id)).toList()));
  }

  /**
   * Restores each record of {@code linked} whose higher revisions are all of patients that {@code
   * undoesCorrection} accepts for its owner. It takes the highest of those revisions.
   */
  void restoreRecords(
      Set<Identifier> linked, BiPredicate<Identifier, Identifier> undoesCorrection, long time) {
    var causesByFact = new LinkedHashMap<Fact, Fact>();
    for (Fact fact : listRevisions(linked)) {
      List<Fact> causes =
          Stream.concat(listReplacingRows(fact).stream(), streamCoveringRows(fact)).toList();
      if (fact.getStatus() == Fact.Status.ACTIVE
          && !isRecoded(fact)
          && !isRestated(fact)
          && !causes.isEmpty()
          && causes.stream()
              .allMatch(
                  cause -> undoesCorrection.test(getIdentifier(fact), getIdentifier(cause)))) {
        causesByFact.put(
            fact, Collections.max(causes, Comparator.comparingLong(Fact::getRevision)));
      }
    }
    causesByFact.forEach((fact, cause) -> {
      Fact.Builder restored = fact.toBuilder().clearSystemTime().setRevision(cause.getRevision());
      restored
          .getDerivationBuilder()
          .setKind(Derivation.Kind.SPLIT)
          .setPatientId(cause.getPatientId())
          .setRecordId(cause.getRecordId())
          .setRevision(cause.getRevision());
      addFact(restored.build(), time);
      disputes.disputeRestoration(fact, listEffective(List.of(getIdentifier(cause))), time);
    });
  }

  /** The patient whose row a split has undone does not replace the restored record again. */
  private List<Fact> listReplacingRows(Fact fact) {
    return stampedFactsByContent.values().stream()
        .filter(other ->
            hasSameRevisions(fact, other)
                && other.getRevision() > fact.getRevision()
                && !other.getPatientId().equals(fact.getDerivation().getPatientId()))
        .toList();
  }

  private Stream<Fact> streamCoveringRows(Fact fact) {
    return stampedFactsByContent.values().stream()
        .filter(other -> other.getPrefix() && other.getRevision() > fact.getRevision())
        .filter(other ->
            fact.getRecordId().startsWith(other.getRecordId())
                && prefixRetractions.stream()
                    .anyMatch(own ->
                        getIdentifier(own).equals(getIdentifier(fact))
                            && hasSameRevisions(own, other)));
  }

  /** Whether the source has sent its own row for the revision that a restoration took. */
  private boolean isRestated(Fact fact) {
    return fact.hasDerivation()
        && streamVariants(fact)
            .anyMatch(
                other -> !other.hasDerivation() && other.getSystemTime() > fact.getSystemTime());
  }

  boolean hasOpenQuarantine(String sourceId) {
    return isOpenByQuarantineKey.entrySet().stream()
        .anyMatch(item -> item.getValue() && item.getKey().getFirst().equals(sourceId));
  }

  boolean isContradicted(Fact fact) {
    return streamVariants(fact)
            .filter(variant -> !isRecoded(variant) && !isRestated(variant))
            .count()
        > 1;
  }

  /**
   * Returns the variant that repeats {@code fact} with the most further codings, or else {@code
   * fact}.
   */
  Fact findRecoding(Fact fact) {
    return streamVariants(fact)
        .filter(other ->
            other.getOtherCodingsCount() > fact.getOtherCodingsCount()
                && other.getOtherCodingsList().containsAll(fact.getOtherCodingsList())
                && removeOtherCodings(other).equals(removeOtherCodings(fact)))
        .max(Comparator.comparingInt(Fact::getOtherCodingsCount))
        .orElse(fact);
  }

  private boolean isRecoded(Fact fact) {
    return !findRecoding(fact).equals(fact);
  }

  private static Fact removeOtherCodings(Fact fact) {
    return fact.toBuilder().clearOtherCodings().clearSystemTime().build();
  }

  Stream<Fact> streamRecord(Fact fact) {
    return factsByRecord.get(getRecordKey(fact)).stream();
  }

  private Stream<Fact> streamVariants(Fact fact) {
    return streamRecord(fact).filter(other -> other.getRevision() == fact.getRevision());
  }

  private void addFact(Fact fact, long time) {
    stampedFactsByContent.putIfAbsent(fact, fact.toBuilder().setSystemTime(time).build());
    factsByRecord
        .computeIfAbsent(getRecordKey(fact), _ -> new LinkedHashSet<>())
        .add(stampedFactsByContent.get(fact));
    highestRevisions.merge(getRevisionKey(fact), fact.getRevision(), Math::max);
    if (fact.getPrefix()) {
      prefixRetractions.add(fact);
    }
  }

  /** Counts the active revisions that {@code fact}'s record has had and that were replaced. */
  long countReplacedRevisions(Fact fact) {
    return listRevisions(List.of(getIdentifier(fact))).stream()
        .filter(other -> other.getRecordId().equals(fact.getRecordId()))
        .filter(other -> other.getStatus() == Fact.Status.ACTIVE && isReplaced(other))
        .count();
  }

  List<Fact> listRevisions(Collection<Identifier> identifiers) {
    return stampedFactsByContent.values().stream()
        .filter(fact -> identifiers.contains(getIdentifier(fact)))
        .toList();
  }

  /** Lists the effective facts, with each record's variants together. */
  List<Fact> listEffective(Collection<Identifier> identifiers) {
    return listRevisions(identifiers).stream()
        .filter(fact -> fact.getStatus() == Fact.Status.ACTIVE && !isReplaced(fact))
        .collect(groupingBy(FactModel::getRecordKey, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  boolean hasSameRevisions(Fact first, Fact second) {
    return getRevisionKey(first).equals(getRevisionKey(second));
  }

  boolean isReplaced(Fact fact) {
    return (fact.hasDerivation()
            ? isRestated(fact) || !listReplacingRows(fact).isEmpty()
            : fact.getRevision() < highestRevisions.get(getRevisionKey(fact)))
        || isCovered(fact)
        || isRecoded(fact);
  }

  /** A prefix retraction follows its record to a higher revision that names another patient. */
  boolean isCovered(Fact fact) {
    return prefixRetractions.stream()
        .anyMatch(retraction ->
            getIdentifier(retraction).equals(getIdentifier(fact))
                && fact.getRecordId().startsWith(retraction.getRecordId())
                && fact.getRevision() < highestRevisions.get(getRevisionKey(retraction)));
  }

  /** Returns whether the record of {@code fact} is retracted or belongs to another patient. */
  boolean isWithdrawn(Fact fact) {
    return isReplaced(fact)
        && listEffective(List.of(getIdentifier(fact))).stream()
            .noneMatch(other -> other.getRecordId().equals(fact.getRecordId()));
  }

  /** Returns -1 for a source without a watermark. */
  long getWatermark(String sourceId) {
    return watermarks.getOrDefault(sourceId, -1L);
  }

  long getStaleAt(String sourceId) {
    return getWatermark(sourceId) + sources.get(sourceId).getMaxLagMicros();
  }

  /** Returns the watermarks of the sources that count for a member. */
  Map<String, Long> listWatermarks(
      Collection<Source.Kind> kinds, Collection<Identifier> identifiers) {
    var result = new TreeMap<String, Long>();
    sources.forEach((id, source) -> {
      if (kinds.contains(source.getKind())
          && (source.getScope() == Source.Scope.ALL
              || identifiers.stream()
                  .anyMatch(identifier -> identifier.getSourceId().equals(id)))) {
        result.put(id, getWatermark(id));
      }
    });
    return result;
  }

  List<String> listBehindSources(
      Collection<Source.Kind> kinds, Collection<Identifier> identifiers, long time) {
    return listWatermarks(kinds, identifiers).keySet().stream()
        .filter(id -> time > getStaleAt(id))
        .toList();
  }

  Set<Source.Kind> listBehindKinds(Collection<Identifier> identifiers, long time) {
    Set<Source.Kind> kinds = EnumSet.range(Source.Kind.LAB, Source.Kind.HOME);
    kinds.removeIf(kind ->
        !listWatermarks(Set.of(kind), identifiers).isEmpty()
            && listBehindSources(Set.of(kind), identifiers, time).isEmpty());
    return kinds;
  }

  /** Only a claim's key includes its patient. */
  private List<String> getRevisionKey(Fact fact) {
    return sources.get(fact.getSourceId()).getKind() == Source.Kind.CLAIMS
        ? getRecordKey(fact)
        : List.of(fact.getSourceId(), fact.getRecordId());
  }
}
