package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.LatestVersion;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.records.claims.ClaimMoves;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds the versions that lose only to one whose time had not come when it arrived. That time is
 * wrong, so it orders nothing. Nor does the revision that a restoration takes from another patient
 * id.
 */
public final class FutureVersions {
  private static final long MAX_CLOCK_SKEW_MICROS = TimeUnit.MINUTES.toMicros(5);

  /**
   * Readers refuse a time that is over a day ahead, so a greater lead is one of status, not of
   * time.
   */
  private static final long MAX_LEAD_MICROS = TimeUnit.DAYS.toMicros(2);

  /**
   * A reader's revision is a multiple of this for its time, plus a rank that is higher for a
   * change.
   */
  private static final int RANK_COUNT = 4;

  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final Proposal proposal;

  public FutureVersions(Snapshot snapshot, RecordEntries entries, Proposal proposal) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.proposal = proposal;
  }

  /** The entries of {@code rows} must be loaded. */
  public List<Fact> disputeRecords(List<Fact> rows) {
    return disputeRows(
        rows,
        Fact::getRecordId,
        row -> {
          if (row.getPrefix()) {
            return row.getFiling().hasClock() ? entries.readPrefix(RecordKey.of(row)) : List.of();
          }
          long highestRevision =
              RecordEntries.findHighestRevision(entries.getStoredEntry(row.getRecordId()))
                  .orElse(-1);
          return highestRevision > row.getRevision() || isFuture(row, row)
              ? entries.readRevisions(listVersionIds(row))
              : List.of();
        });
  }

  public List<Fact> disputeClaims(List<Fact> rows) {
    List<Fact> candidates = rows.stream().filter(FutureVersions::isDated).toList();
    entries.loadEntries(candidates.stream().map(ClaimMoves::formatKey).toList());
    Set<Fact> outranked = Sets.newIdentityHashSet();
    candidates.stream()
        .filter(row -> ClaimMoves.mayHaveLaterVersion(row, entries) || mayBeRestored(row))
        .forEach(outranked::add);
    candidates.stream()
        .filter(row -> arrivedEarly(row, row))
        .forEach(row -> ClaimMoves.markFutureVersion(row, entries));
    candidates.stream()
        .filter(FutureVersions::followsItsFile)
        .forEach(row -> ClaimMoves.markMisdatedVersion(row, entries));
    if (outranked.isEmpty() && candidates.stream().noneMatch(row -> arrivedEarly(row, row))) {
      return rows;
    }
    entries.selectRecords(
        outranked.stream().flatMap(row -> listVersionIds(row).stream()).toList(),
        outranked.stream().filter(Fact::getPrefix).map(Fact::getRecordId).toList());
    return disputeRows(
        rows,
        RecordKey::of,
        row -> {
          if (!outranked.contains(row)) {
            return List.of();
          }
          return row.getPrefix()
              ? entries.readPrefix(RecordKey.of(row))
              : entries.readRecords(
                  listVersionIds(row).stream()
                      .map(id -> new RecordKey(row.getSourceId(), row.getPatientId(), id))
                      .toList());
        });
  }

  /** Lists the record ids whose revisions can outrank {@code row}. */
  private static List<String> listVersionIds(Fact row) {
    return row.getGroupPrefix().isEmpty()
        ? List.of(row.getRecordId())
        : List.of(row.getRecordId(), row.getGroupPrefix());
  }

  private <K> List<Fact> disputeRows(
      List<Fact> rows, Function<Fact, K> getKey, Function<Fact, List<Fact>> readStored) {
    var batchByKey = new HashMap<K, List<Fact>>();
    rows.stream()
        .filter(row -> isDated(row) && (isAhead(row) || isClaimAdjustment(row)))
        .forEach(row -> batchByKey.put(getKey.apply(row), new ArrayList<>()));
    var result = new ArrayList<Fact>(rows.size());
    for (Fact row : rows) {
      if (!isDated(row)) {
        result.add(row);
        continue;
      }
      List<Fact> batch = batchByKey.getOrDefault(getKey.apply(row), new ArrayList<>());
      var versions = new ArrayList<>(readStored.apply(row));
      versions.addAll(batch);
      entries.countComparedRevisions(batch.size());
      if (!versions.isEmpty() && isUnordered(row, versions)) {
        UnorderedRows.disputeOrder(row, versions, proposal).ifPresent(result::add);
      } else {
        result.add(row);
        batch.add(row);
      }
    }
    return result;
  }

  private boolean isUnordered(Fact row, List<Fact> versions) {
    Fact latest = Collections.max(versions, Comparator.comparingLong(Fact::getRevision));
    if (isHiddenByRestoration(row, versions)) {
      return true;
    }
    // After a dispute, neither the content nor the rank of the latest version need be effective.
    boolean wasDisputed =
        versions.stream()
            .filter(version -> version.getRevision() == latest.getRevision())
            .anyMatch(
                version -> UnorderedRows.isReading(version) || RecordHistory.isResolution(version));
    Fact content = FactContents.getContent(row);
    if (versions.stream()
        .anyMatch(version ->
            !version.hasDerivation()
                && (version.getRevision() == row.getRevision()
                    || (!wasDisputed
                        && version.getRevision() == latest.getRevision()
                        && !version.getPrefix()
                        && FactContents.getContent(version).equals(content))))) {
      return false;
    }
    long rankLead = row.getRevision() % RANK_COUNT - latest.getRevision() % RANK_COUNT;
    if (row.getRevision() < latest.getRevision()) {
      return (rankLead >= 0 || wasDisputed || !FactContents.isActive(latest))
          && ((isFuture(latest, row) && !isFuture(row, row))
              || wasSentEarly(latest, row)
              || isWithinClockSkew(latest, row)
              || hasMisdatedClaim(row, latest)
              || (isClaimAdjustment(row)
                  && precedesOriginal(row, latest.getRevision(), () -> versions)));
    }
    return rankLead < 0
        && FactContents.isActive(latest)
        && isFuture(row, row)
        && Math.abs(computeLeadMicros(latest, row)) < MAX_LEAD_MICROS
        && !isFuture(latest, row);
  }

  /**
   * Whether {@code row} is a correction, and every version that it may correct is dated after it.
   */
  static boolean precedesOriginal(Fact row, long latestRevision, Supplier<List<Fact>> versions) {
    return FactContents.isActive(row)
        && !row.getNegated()
        && row.getRevision() % RANK_COUNT > latestRevision % RANK_COUNT
        && versions.get().stream()
            .filter(version -> !version.hasDerivation())
            .allMatch(version ->
                FactContents.isActive(version) && version.getRevision() > row.getRevision());
  }

  /**
   * Reads, for a delimited claim, the evidence of a wrong time that {@link RecordVersions} reads in
   * an order: {@code latest} is dated after its file, or the correction {@code row} cannot be late.
   */
  private boolean hasMisdatedClaim(Fact row, Fact latest) {
    Source source = snapshot.getSource(row.getSourceId());
    if (source.getKind() != Source.Kind.CLAIMS
        || row.getFiling().hasOrder()
        || row.getFiling().hasEvent()
        || followsItsFile(row)) {
      return false;
    }
    double time = computeTimeMicros(row, row);
    double lead = computeTimeMicros(latest, row) - time;
    entries.loadEntries(List.of(ClaimMoves.formatKey(row)));
    return entries.getEntry(ClaimMoves.formatKey(row)).getMisdatedRevision() == latest.getRevision()
        || (isClaimAdjustment(row)
            && source.hasWatermark()
            && time <= source.getWatermark()
            && lead > 0
            && lead <= RecordVersions.MAX_ZONE_ERROR_MICROS);
  }

  private static boolean followsItsFile(Fact row) {
    long writtenAt = row.getFiling().getDelivery().getWrittenAt();
    return !row.getFiling().hasOrder()
        && writtenAt != 0
        && isWrongLead(computeTimeMicros(row, row) - writtenAt);
  }

  /** Such a row has no {@code order}, so {@link RecordVersions} does not compare it. */
  private static boolean isClaimAdjustment(Fact row) {
    return !row.getFiling().hasOrder()
        && FactContents.isActive(row)
        && row.getFiling().getInstance().getRole() == RecordInstance.Role.CORRECTION;
  }

  /** Whether {@code row} is its patient's latest version, and only a restoration outranks it. */
  private static boolean isHiddenByRestoration(Fact row, List<Fact> versions) {
    List<Fact> higher =
        versions.stream()
            .filter(version -> version.getPatientId().equals(row.getPatientId()))
            .filter(version -> version.getRevision() >= row.getRevision())
            .toList();
    return higher.stream()
            .anyMatch(version ->
                RecordHistory.isRestoration(version) && version.getRevision() > row.getRevision())
        && higher.stream()
            .allMatch(version ->
                version.hasDerivation() || version.getStatus() == Fact.Status.REASSIGNED);
  }

  /**
   * Whether {@code latest} was sent before its own time, and {@code row} after it and on time.
   * Unlike the arrival, this also shows a wrong time in a file that is imported later.
   */
  private boolean wasSentEarly(Fact latest, Fact row) {
    long rowSentAt = row.getFiling().getOrder().getSentAt();
    if (rowSentAt == 0) {
      return false;
    }
    entries.loadEntries(List.of(latest.getRecordId()));
    LatestVersion version = entries.getStoredEntry(latest.getRecordId()).getLatest();
    long latestSentAt =
        (version.getStoredRevision() == latest.getRevision()
                ? version.getOrder()
                : latest.getFiling().getOrder())
            .getSentAt();
    return latestSentAt != 0
        && latestSentAt < rowSentAt
        && isWrongLead(computeTimeMicros(latest, row) - latestSentAt)
        && !isWrongLead(computeTimeMicros(row, row) - rowSentAt);
  }

  /** Whether {@code row} is on time, and {@code latest} may outrank it by clock skew alone. */
  private boolean isWithinClockSkew(Fact latest, Fact row) {
    return arrivedEarly(latest, row)
        && !arrivedEarly(row, row)
        && computeTimeMicros(latest, row) - computeTimeMicros(row, row)
            <= computeLeadMicros(latest, row) + MAX_CLOCK_SKEW_MICROS;
  }

  /** As {@link #isFuture}, without a tolerance for clock skew. */
  private boolean arrivedEarly(Fact version, Fact row) {
    double leadMicros = computeLeadMicros(version, row);
    return leadMicros > 0 && leadMicros < MAX_LEAD_MICROS;
  }

  private boolean isFuture(Fact version, Fact row) {
    return isWrongLead(computeLeadMicros(version, row));
  }

  /** Whether the time of {@code row} had not come when it was sent, or when it arrived. */
  private boolean isAhead(Fact row) {
    return arrivedEarly(row, row)
        || isWrongLead(computeTimeMicros(row, row) - row.getFiling().getOrder().getSentAt());
  }

  private static boolean isWrongLead(double leadMicros) {
    return leadMicros > MAX_CLOCK_SKEW_MICROS && leadMicros < MAX_LEAD_MICROS;
  }

  /** Returns how far the time of {@code version} was ahead at its arrival. */
  private double computeLeadMicros(Fact version, Fact row) {
    return computeTimeMicros(version, row)
        - (version.getSystemTime() == 0 ? snapshot.asOf() : version.getSystemTime());
  }

  /** Returns the time of {@code version}, whose revision is on the scale of {@code row}. */
  private static double computeTimeMicros(Fact version, Fact row) {
    long tick = version.getRevision() / RANK_COUNT;
    long second = row.getFiling().getClock().getSecond() + tick - row.getRevision() / RANK_COUNT;
    return row.getFiling().hasClock() ? second * 1e6 : tick * 1e3;
  }

  /** Only a known claim of a member that has been merged or split can have been restored. */
  private boolean mayBeRestored(Fact row) {
    if (entries.getEntry(ClaimMoves.formatKey(row)).equals(RecordHolders.getDefaultInstance())) {
      return false;
    }
    Member member = snapshot.findMember(snapshot.getHolder(row.getSourceId(), row.getPatientId()));
    return member != null && member.getIdentityVersion() > 1;
  }

  /**
   * With a clock, a row's revision counts seconds. Without one, a dated row's counts milliseconds
   * since the epoch.
   */
  private static boolean isDated(Fact row) {
    Filing filing = row.getFiling();
    return (filing.hasClock() || (filing.hasOrder() && filing.getOrder().getTo() == 0))
        && filing.getRestatementRevision() == 0;
  }
}
