package com.cireda.ledger.service.records.claims;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.WithdrawalPolicy;
import com.cireda.ledger.records.WithdrawalPolicy.Content;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.WithdrawalPolicy.Evidence;
import com.cireda.ledger.records.WithdrawalPolicy.Mark;
import com.cireda.ledger.records.WithdrawalPolicy.Order;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import com.cireda.ledger.records.versions.InstanceMatcher;
import com.cireda.ledger.service.records.PatientConflicts;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Follows a claim to another patient. The record ids of a claims source need only be unique within
 * a patient, and two patients can have equal claims. So a claim is withdrawn only if its source
 * marks the higher revision as a version of the same claim, and is otherwise disputed.
 */
public final class ClaimMoves {
  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0003";

  static final String ITEM_ID_PREFIX = "claim";

  private record Version(String claimKey, String patientId, long revision) {}

  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final Proposal proposal;
  private final EqualClaims equalClaims;
  private final List<Fact> rows;
  private final Supplier<ListMultimap<String, Fact>> batchByPatientId;

  public ClaimMoves(Snapshot snapshot, List<Fact> rows, RecordEntries entries, Proposal proposal) {
    this.rows = rows;
    batchByPatientId = Suppliers.memoize(() -> Multimaps.index(rows, Fact::getPatientId));
    this.snapshot = snapshot;
    this.entries = entries;
    this.proposal = proposal;
    equalClaims = new EqualClaims(snapshot, entries, proposal);
  }

  /** Returns the withdrawals and restorations that follow from the rows. */
  public List<Fact> listWithdrawals(EarlierReleases releases, SourceZones zones) {
    List<Fact> tracked = rows.stream().filter(row -> !hasTemporaryId(row)).toList();
    List<String> keys = tracked.stream().map(ClaimMoves::formatKey).toList();
    entries.loadEntries(keys);
    var markedFilings = new HashMap<Version, Filing>();
    if (releases.hasUpgraded()) {
      tracked.stream()
          .filter(row -> FactContents.isActive(row) && isMarkedVersion(row))
          .forEach(row ->
              markedFilings.put(
                  new Version(formatKey(row), row.getPatientId(), row.getRevision()),
                  row.getFiling()));
      entries.loadEntries(
          tracked.stream().map(row -> EarlierClaims.formatEntryId(row.getRecordId())).toList());
    }
    var withdrawals = new ArrayList<Fact>();
    for (int index = 0; index < keys.size(); index++) {
      RecordHolders known = entries.getEntry(keys.get(index));
      Fact row = tracked.get(index);
      boolean isFirst =
          known.getHoldersCount() == 0
              && known.getInstancesCount() == 0
              && FactContents.isActive(row);
      RecordHolders before =
          isFirst && releases.hasUpgraded() ? trackEarlierClaim(row, markedFilings) : known;
      RecordHolders updated = trackRow(before, restoreStart(row, before, zones), withdrawals);
      if (known.getHasFutureVersion()) {
        updated =
            updated.toBuilder()
                .setHasFutureVersion(true)
                .setMisdatedRevision(known.getMisdatedRevision())
                .build();
      }
      if (!updated.equals(known)) {
        entries.putEntry(keys.get(index), updated);
      }
    }
    equalClaims.disputeClaims(batchByPatientId);
    return withdrawals;
  }

  /**
   * An entry has only instances once two patients keep a claim under its id, and only a holder once
   * a third shows that the source numbers claims within each patient.
   */
  private RecordHolders trackRow(RecordHolders known, Fact row, List<Fact> withdrawals) {
    if (!FactContents.isActive(row)) {
      return known;
    }
    // In this entry, sentAt is a revision.
    RecordInstance instance =
        RecordInstance.newBuilder()
            .setRole(getRole(row))
            .setSentAt(row.getRevision())
            .setPatientId(row.getPatientId())
            .setContentDigest(computeDigest(row))
            .build();
    if (known.getHoldersCount() == 0 && known.getInstancesCount() == 0) {
      return known.toBuilder()
          .addHolders(PatientConflicts.toHolder(row))
          .addInstances(instance)
          .build();
    }
    if (isPatientScoped(known)) {
      equalClaims.addVersion(row, instance);
      return known;
    }
    Fact claim =
        row.getGroupPrefix().isEmpty()
            ? row
            : row.toBuilder().setRecordId(row.getGroupPrefix()).setPrefix(true).build();
    if (known.getHoldersCount() == 0 && known.getInstancesCount() > 0) {
      return isSupersededRepeat(known, instance) ? known : trackSeparateClaim(known, row, instance);
    }
    List<RecordHolders.Holder> others =
        known.getHoldersList().stream()
            .filter(holder -> !holder.getPatientId().equals(row.getPatientId()))
            .toList();
    if (!others.isEmpty() && !isSettled(known, row, instance)) {
      boolean isEqual =
          known.getInstancesList().stream()
              .anyMatch(other -> other.getContentDigest() == instance.getContentDigest());
      boolean isTied =
          others.stream().anyMatch(holder -> holder.getHighestRevision() == row.getRevision());
      var evidence =
          new Evidence(
              Patient.OTHER_MEMBER,
              WithdrawalPolicy.Key.SAME,
              isEqual && isMarkedMove(known, row, entries) ? Mark.PATIENT_CORRECTION : Mark.CHANGE,
              isEqual ? Content.MATCHING : Content.DIFFERENT,
              isTied ? Order.UNKNOWN : Order.LATER);
      if (WithdrawalPolicy.decide(evidence) != Decision.WITHDRAW) {
        if (known.getHoldersCount() > 1) {
          undoMove(known, claim, withdrawals);
        }
        return trackSeparateClaim(known.toBuilder().clearHolders().build(), row, instance);
      }
    }
    return addInstance(PatientConflicts.moveRecord(known, claim, withdrawals), instance);
  }

  /**
   * {@code claim} shows that its id has several uses, so the version that withdrew another
   * patient's claim may be unrelated to it. That claim is restored and disputed.
   */
  private void undoMove(RecordHolders known, Fact claim, List<Fact> derived) {
    Fact cause =
        PatientConflicts.copyRow(
            claim,
            Collections.max(
                known.getHoldersList(),
                Comparator.comparingLong(RecordHolders.Holder::getHighestRevision)));
    for (RecordHolders.Holder holder : known.getHoldersList()) {
      if (holder.getHighestRevision() < cause.getRevision()) {
        RecordKey key = RecordKey.of(PatientConflicts.copyRow(claim, holder));
        derived.addAll(
            ClaimHistory.read(key, claim.getPrefix(), entries, batchByPatientId.get())
                .listRestorations(cause));
        RecordConflicts.disputeDuplicates(
            snapshot, ITEM_ID_PREFIX, cause, holder.getPatientId(), claim.getRecordId(), proposal);
      }
    }
  }

  /**
   * Returns the entry of another patient's claim that an earlier release stored under the id of
   * {@code row}. That release stored no mark of a version, so {@code markedFilings} has those that
   * the batch repeats.
   */
  private RecordHolders trackEarlierClaim(Fact row, Map<Version, Filing> markedFilings) {
    List<Fact> revisions = EarlierClaims.readOtherClaim(row, entries);
    RecordHolders entry = RecordHolders.getDefaultInstance();
    // The stored claim's server is unknown, and two servers may use one id.
    if (!row.getFiling().getNamespace().isEmpty()
        && row.getFiling().getOrder().getCounter() <= 1
        && revisions.stream()
            .map(FactContents::hashEssentials)
            .noneMatch(FactContents.hashEssentials(row)::equals)) {
      return entry;
    }
    for (Fact stored :
        revisions.stream().sorted(Comparator.comparingLong(Fact::getRevision)).toList()) {
      entry =
          trackRow(
              entry,
              stored.toBuilder()
                  .setGroupPrefix(stored.getPrefix() ? "" : row.getGroupPrefix())
                  .setFiling(
                      markedFilings.getOrDefault(
                          new Version(formatKey(row), stored.getPatientId(), stored.getRevision()),
                          Filing.newBuilder().setTieTo(row.getFiling().getTieTo()).build()))
                  .build(),
              new ArrayList<>());
    }
    return entry;
  }

  /** Whether a third patient has used the id of the claim of {@code row}. */
  static boolean hasPatientScopedId(Fact row, RecordEntries entries) {
    entries.loadEntries(List.of(formatKey(row)));
    return isPatientScoped(entries.getEntry(formatKey(row)))
        || EarlierClaims.hasPatientScopedId(row, entries);
  }

  /** As {@link #mayBeCorrection}, for a stored revision, whose role only the entry has. */
  static boolean wasSentAsCorrection(Fact stored, RecordEntries entries) {
    entries.loadEntries(List.of(formatKey(stored)));
    return entries.getEntry(formatKey(stored)).getInstancesList().stream()
        .anyMatch(instance ->
            instance.getPatientId().equals(stored.getPatientId())
                && instance.getSentAt() == stored.getRevision()
                && instance.getRole() != Role.ORIGINAL);
  }

  /**
   * Returns {@code row} with its start in the earlier time zone, if any, in which it equals a known
   * claim.
   */
  private static Fact restoreStart(Fact row, RecordHolders known, SourceZones zones) {
    if (known.getInstancesCount() == 0) {
      return row;
    }
    return zones.getEarlierZones().stream()
        .map(zone ->
            row.toBuilder().setValidFrom(zones.convertTime(row.getValidFrom(), zone)).build())
        .filter(converted ->
            known.getInstancesList().stream()
                .anyMatch(other -> other.getContentDigest() == computeDigest(converted)))
        .findFirst()
        .orElse(row);
  }

  private static int computeDigest(Fact row) {
    return FactContents.hashEssentials(row).asInt() ^ row.getDaysSupply();
  }

  private static boolean isPatientScoped(RecordHolders entry) {
    return entry.getHoldersCount() > 0 && entry.getInstancesCount() == 0;
  }

  public static boolean mayBeCorrection(Fact row) {
    return getRole(row) != Role.ORIGINAL && !hasTemporaryId(row);
  }

  /** Such a row would reopen a dispute that its source has decided. */
  private static boolean isSupersededRepeat(RecordHolders known, RecordInstance instance) {
    return known.getInstancesList().contains(instance)
        && known.getInstancesList().stream()
            .anyMatch(other ->
                other.getPatientId().equals(instance.getPatientId())
                    && other.getSentAt() > instance.getSentAt());
  }

  /** Disputes the claims of two patients that may be revisions of one. */
  private RecordHolders trackSeparateClaim(RecordHolders known, Fact row, RecordInstance instance) {
    List<RecordInstance> others =
        InstanceMatcher.select(
            known.getInstancesList(), other -> !other.getPatientId().equals(row.getPatientId()));
    if (others.stream().map(RecordInstance::getPatientId).distinct().count() > 1) {
      addInstance(known, instance)
          .getInstancesList()
          .forEach(version -> equalClaims.addVersion(row, version));
      return RecordHolders.newBuilder()
          .addHolders(RecordHolders.Holder.newBuilder().setPatientId(row.getPatientId()))
          .build();
    }
    // The id of a FHIR resource, which is a group, is unique on its server.
    if (others.stream()
        .anyMatch(other -> !row.getGroupPrefix().isEmpty() || mayBeOneClaim(instance, other))) {
      RecordConflicts.disputeDuplicates(
          snapshot,
          ITEM_ID_PREFIX,
          row,
          others.getFirst().getPatientId(),
          getClaimId(row),
          proposal);
    }
    return addInstance(known, instance);
  }

  private static boolean mayBeOneClaim(RecordInstance first, RecordInstance second) {
    var evidence =
        new Evidence(
            Patient.OTHER_MEMBER,
            WithdrawalPolicy.Key.UNCERTAIN,
            first.getSentAt() == second.getSentAt()
                    || (first.getRole() == Role.ORIGINAL && second.getRole() == Role.ORIGINAL)
                ? Mark.ORIGINAL
                : Mark.CHANGE,
            first.getContentDigest() == second.getContentDigest()
                ? Content.MATCHING
                : Content.DIFFERENT,
            Order.LATER);
    return WithdrawalPolicy.decide(evidence) == Decision.DISPUTE;
  }

  /**
   * Whether the patient of {@code row}, whose entry must be loaded, may have a higher revision of
   * its claim.
   */
  public static boolean mayHaveLaterVersion(Fact row, RecordEntries entries) {
    RecordHolders entry = entries.getEntry(formatKey(row));
    if (entry.getHasFutureVersion()) {
      return true;
    }
    return isPatientScoped(entry)
        ? isMarkedVersion(row) || (!FactContents.isActive(row) && !row.getPrefix())
        : entry.getInstancesList().stream()
            .anyMatch(known ->
                known.getPatientId().equals(row.getPatientId())
                    && known.getSentAt() > row.getRevision());
  }

  /**
   * Makes {@link #mayHaveLaterVersion} true for the claim id of {@code row}, whose entry must be
   * loaded. An entry lists neither reversals nor the versions of a patient-scoped id.
   */
  public static void markFutureVersion(Fact row, RecordEntries entries) {
    String key = formatKey(row);
    entries.putEntry(key, entries.getEntry(key).toBuilder().setHasFutureVersion(true).build());
  }

  /** As {@link #markFutureVersion}, for a row that is dated after its file was written. */
  public static void markMisdatedVersion(Fact row, RecordEntries entries) {
    String key = formatKey(row);
    entries.putEntry(
        key,
        entries.getEntry(key).toBuilder()
            .setHasFutureVersion(true)
            .setMisdatedRevision(row.getRevision())
            .build());
  }

  static String getClaimId(Fact row) {
    return row.getGroupPrefix().isEmpty() ? row.getRecordId() : row.getGroupPrefix();
  }

  private static RecordHolders addInstance(RecordHolders known, RecordInstance instance) {
    return known.getInstancesList().contains(instance)
            || known.getInstancesCount() >= RecordLimits.MAX_REPORT_COUNT
        ? known
        : known.toBuilder().addInstances(instance).build();
  }

  /**
   * Whether {@code row} agrees with an earlier move: it is a superseded version of the patient who
   * lost the claim, or any but an earlier original of the one who has it.
   */
  private static boolean isSettled(RecordHolders known, Fact row, RecordInstance instance) {
    long highestRevision = RecordEntries.findHighestRevision(known).orElseThrow();
    return known.getHoldersList().stream()
        .filter(holder -> holder.getPatientId().equals(row.getPatientId()))
        .anyMatch(own ->
            own.getHighestRevision() < highestRevision
                ? row.getRevision() < highestRevision
                : isMarkedVersion(row)
                    || row.getRevision() >= highestRevision
                    || known.getInstancesList().contains(instance));
  }

  /** Whether the later of the two patients' versions is marked, and has no original of its own. */
  private static boolean isMarkedMove(RecordHolders known, Fact row, RecordEntries entries) {
    if (known.getHoldersCount() >= RecordLimits.MAX_PATIENT_COUNT) {
      return false;
    }
    if (row.getRevision() < RecordEntries.findHighestRevision(known).orElseThrow()) {
      return known.getInstancesList().stream()
          .allMatch(other -> other.getRole() == Role.CORRECTION);
    }
    // Earlier releases stored claims without an entry.
    return isMarkedVersion(row)
        && (!row.getGroupPrefix().isEmpty()
            || known.getHoldersCount() > 1
            || entries.readRecords(List.of(RecordKey.of(row))).stream()
                .allMatch(stored -> stored.getRevision() >= row.getRevision()));
  }

  /** A source marks a version as a correction, by its number, or by naming the issuer of its id. */
  private static boolean isMarkedVersion(Fact row) {
    return row.getFiling().getInstance().getRole() == Role.CORRECTION
        || row.getFiling().getOrder().getCounter() > 1
        || (!row.getGroupPrefix().isEmpty() && !row.getFiling().getNamespace().isEmpty());
  }

  /** The id of a posted resource identifies it only within its bundle. */
  private static boolean hasTemporaryId(Fact row) {
    return row.getFiling().getInstance().getRecurring()
        && row.getFiling().getInstance().getRole() == Role.ORIGINAL;
  }

  /** A source with ties marks its corrections. Any other's row may be one. */
  private static Role getRole(Fact row) {
    if (isMarkedVersion(row)) {
      return Role.CORRECTION;
    }
    return row.getFiling().getTieTo() == 0 ? Role.UPDATE : Role.ORIGINAL;
  }

  public static String formatKey(Fact row) {
    return KEY_PREFIX + row.getFiling().getNamespace() + '\0' + getClaimId(row);
  }
}
