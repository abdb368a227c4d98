package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Filing;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.RecordInstance;
import com.cireda.ledger.core.model.RecordInstance.Role;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.SourceZones;
import com.cireda.ledger.core.service.legacy.EarlierClaims;
import com.cireda.ledger.core.service.legacy.EarlierReleases;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.timeline.RecordKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows a claim to another patient. The record ids of a claims source need only be unique within
 * a patient, and two patients can have equal claims. So a claim is withdrawn only if its source
 * marks the higher revision as a version of the same claim, and is otherwise disputed.
 */
public final class ClaimMoves {
  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0003";

  private static final String RETRACTION_LABEL = "retracted";

  private record Version(String claimKey, String patientId, long revision) {}

  private ClaimMoves() {}

  /** Returns the withdrawals that follow from {@code rows}. */
  static List<Fact> listWithdrawals(
      List<Fact> rows,
      RecordEntries entries,
      EarlierReleases releases,
      SourceZones zones,
      Proposal proposal) {
    List<Fact> tracked = rows.stream().filter(row -> !hasTemporaryId(row)).toList();
    List<String> keys = tracked.stream().map(ClaimMoves::formatKey).toList();
    entries.loadEntries(keys);
    var markedFilings = new HashMap<Version, Filing>();
    if (releases.hasUpgraded()) {
      tracked.stream()
          .filter(row -> RecordContents.isActive(row) && isMarkedVersion(row))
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
          known.equals(RecordHolders.getDefaultInstance()) && RecordContents.isActive(row);
      RecordHolders before =
          isFirst && releases.hasUpgraded()
              ? trackEarlierClaim(row, markedFilings, entries, proposal)
              : known;
      RecordHolders updated =
          trackRow(before, restoreStart(row, before, zones), entries, withdrawals, proposal);
      if (!updated.equals(known)) {
        entries.putEntry(keys.get(index), updated);
      }
    }
    return withdrawals;
  }

  /**
   * An entry has only instances once two patients keep a claim under its id, and only a holder once
   * a third shows that the source numbers claims within each patient.
   */
  private static RecordHolders trackRow(
      RecordHolders known,
      Fact row,
      RecordEntries entries,
      List<Fact> withdrawals,
      Proposal proposal) {
    if (isPatientScoped(known)) {
      return known;
    }
    if (!RecordContents.isActive(row)) {
      return trackRetraction(known, row, proposal);
    }
    // In this entry, sentAt is a revision.
    RecordInstance instance =
        RecordInstance.newBuilder()
            .setRole(getRole(row))
            .setSentAt(row.getRevision())
            .setPatientId(row.getPatientId())
            .setContentDigest(computeDigest(row))
            .build();
    Fact claim =
        row.getGroupPrefix().isEmpty()
            ? row
            : row.toBuilder().setRecordId(row.getGroupPrefix()).setPrefix(true).build();
    if (known.getHoldersCount() == 0 && known.getInstancesCount() > 0) {
      return trackSeparateClaim(known, row, instance, proposal);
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
      if (!isEqual || isTied || !isMarkedMove(known, row, entries)) {
        if (known.getHoldersCount() == 1) {
          return trackSeparateClaim(
              known.toBuilder().clearHolders().build(), row, instance, proposal);
        }
        RecordConflicts.proposeQuarantine(
            row,
            others.stream()
                .map(holder -> row.toBuilder().setPatientId(holder.getPatientId()).build())
                .toList(),
            "was moved to another patient, but may be the id of several claims. Send each with a higher revision, or retract it; then resolve this item",
            proposal);
        return known.toBuilder().clearInstances().build();
      }
    }
    return addInstance(RecordDirectory.addHolder(known, claim, withdrawals), instance);
  }

  /**
   * Returns the entry of another patient's claim that an earlier release stored under the id of
   * {@code row}. That release stored no mark of a version, so {@code markedFilings} has those that
   * the batch repeats.
   */
  private static RecordHolders trackEarlierClaim(
      Fact row, Map<Version, Filing> markedFilings, RecordEntries entries, Proposal proposal) {
    List<Fact> revisions = EarlierClaims.readOtherClaim(row, entries);
    RecordHolders entry = RecordHolders.getDefaultInstance();
    // The stored claim's server is unknown, and two servers may use one id.
    if (!row.getFiling().getNamespace().isEmpty()
        && row.getFiling().getOrder().getCounter() <= 1
        && revisions.stream()
            .map(RecordContents::hashEssentials)
            .noneMatch(RecordContents.hashEssentials(row)::equals)) {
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
              entries,
              new ArrayList<>(),
              proposal);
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
    return RecordContents.hashEssentials(row).asInt() ^ row.getDaysSupply();
  }

  private static boolean isPatientScoped(RecordHolders entry) {
    return entry.getHoldersCount() > 0 && entry.getInstancesCount() == 0;
  }

  public static boolean mayBeCorrection(Fact row) {
    return getRole(row) != Role.ORIGINAL && !hasTemporaryId(row);
  }

  /** Disputes the claims of two patients that may be revisions of one. */
  private static RecordHolders trackSeparateClaim(
      RecordHolders known, Fact row, RecordInstance instance, Proposal proposal) {
    boolean isGroup = !row.getGroupPrefix().isEmpty();
    List<RecordInstance> others =
        InstanceMatcher.select(
            known.getInstancesList(), other -> !other.getPatientId().equals(row.getPatientId()));
    if (others.stream().map(RecordInstance::getPatientId).distinct().count() > 1) {
      return RecordHolders.newBuilder()
          .addHolders(RecordHolders.Holder.newBuilder().setPatientId(row.getPatientId()))
          .build();
    }
    if (!hasRetractedPatient(addInstance(known, instance))
        && others.stream()
            .anyMatch(other ->
                isGroup
                    || (other.getContentDigest() == instance.getContentDigest()
                        && other.getSentAt() != instance.getSentAt()
                        && !(other.getRole() == Role.ORIGINAL
                            && instance.getRole() == Role.ORIGINAL)))) {
      String claimId = isGroup ? row.getGroupPrefix() : row.getRecordId();
      RecordConflicts.proposeItem(
          RecordConflicts.createItem(
                  formatItemId(known, row, isGroup ? 0 : instance.getContentDigest()),
                  row,
                  List.of(row.toBuilder().setPatientId(others.getFirst().getPatientId()).build()),
                  "record '" + claimId + "' " + RecordConflicts.TWO_PATIENTS_CAUSE)
              .toBuilder()
              .addDisputedRecordIds(claimId)
              .build(),
          row,
          proposal);
    }
    return addInstance(known, instance);
  }

  /** A claim that one of its two patients no longer has needs no dispute. */
  private static RecordHolders trackRetraction(RecordHolders known, Fact row, Proposal proposal) {
    // The denial of one line leaves the rest of its claim.
    if (!row.getGroupPrefix().isEmpty()
        || known.getInstancesList().stream()
            .noneMatch(own -> own.getPatientId().equals(row.getPatientId()))) {
      return known;
    }
    RecordHolders updated =
        addInstance(
            known,
            RecordInstance.newBuilder()
                .setRole(Role.CORRECTION)
                .setLabel(RETRACTION_LABEL)
                .setSentAt(row.getRevision())
                .setPatientId(row.getPatientId())
                .build());
    if (!hasRetractedPatient(updated)) {
      return known;
    }
    if (known.getHoldersCount() == 0) {
      updated.getInstancesList().stream()
          .map(RecordInstance::getContentDigest)
          .distinct()
          .forEach(digest ->
              RecordConflicts.proposeResolution(formatItemId(known, row, digest), row, proposal));
    }
    return updated;
  }

  private static boolean hasRetractedPatient(RecordHolders entry) {
    return entry.getInstancesList().stream()
        .filter(instance -> instance.getLabel().equals(RETRACTION_LABEL))
        .anyMatch(retraction ->
            entry.getInstancesList().stream()
                .noneMatch(other ->
                    other.getLabel().isEmpty()
                        && other.getPatientId().equals(retraction.getPatientId())
                        && other.getSentAt() >= retraction.getSentAt()));
  }

  /** A dispute that follows a retraction is another item than the one that it closed. */
  private static String formatItemId(RecordHolders known, Fact row, int contentDigest) {
    long retractionCount =
        known.getInstancesList().stream()
            .map(RecordInstance::getLabel)
            .filter(RETRACTION_LABEL::equals)
            .count();
    return "claim-"
        + Keys.computeDigest(formatKey(row) + '\0' + contentDigest + '\0' + retractionCount);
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

  static String formatKey(Fact row) {
    return KEY_PREFIX
        + row.getFiling().getNamespace()
        + '\0'
        + (row.getGroupPrefix().isEmpty() ? row.getRecordId() : row.getGroupPrefix());
  }
}
