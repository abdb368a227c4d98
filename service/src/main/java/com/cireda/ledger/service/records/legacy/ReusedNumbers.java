package com.cireda.ledger.service.records.legacy;

import static com.cireda.ledger.records.versions.InstanceMatcher.select;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.InstanceMatcher;
import com.cireda.ledger.service.records.RecordEntries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Separates the HL7 records that an earlier release stored as the revisions of one, because they
 * share a number. The latest keeps the stored id. Each other gets an id under which its repeat or
 * correction is saved.
 */
public record ReusedNumbers(
    EarlierReleases releases,
    boolean isRecurring,
    BiPredicate<RecordInstance, Fact> hasSameMember) {
  /** No digest starts with this letter. */
  public static final String SUFFIX_MARK = "~r";

  private static final Pattern SEPARATED_SUFFIX = Pattern.compile(SUFFIX_MARK + "\\d+$");

  // The earlier releases' ids of results, orders and visits, and their revisions: a multiple of
  // TIER
  // for the status, four for each second, and a rank that is 0 for a first report.
  private static final Pattern RECORD_ID = Pattern.compile("(^|\\^)(OBX|RXE|PV1)/");
  public static final Pattern RESOURCE_ID = Pattern.compile("[A-Z][a-z][A-Za-z]+/.+");
  public static final long TIER = 2_000_000_000_000L;
  public static final int RANK_COUNT = 4;

  /** Whether an earlier release stored a version of {@code recordId} under another record's id. */
  public static boolean isSeparated(String recordId) {
    return SEPARATED_SUFFIX.matcher(recordId).find();
  }

  /** Whether no row has been saved for the record of {@code instance} since it was separated. */
  public static boolean isOverwritten(RecordInstance instance) {
    return instance.getSentAt() == 0 && instance.getStoredSuffix().contains(SUFFIX_MARK);
  }

  /**
   * A posted FHIR resource never changes its patient. The different ones that an earlier release
   * stored under {@code recordId} keep that id, and no longer withdraw each other.
   */
  public static void separatePostedResources(String recordId, RecordEntries entries) {
    if (!RESOURCE_ID.matcher(recordId).matches()) {
      return;
    }
    RecordHolders entry = entries.getEntry(recordId);
    var restorations = new LinkedHashSet<>(entry.getRestorationsList());
    for (RecordInstance own : entry.getInstancesList()) {
      for (RecordInstance other : entry.getInstancesList()) {
        if (!own.getPatientId().equals(other.getPatientId())
            && (own.getTime() != other.getTime()
                || own.getContentDigest() != other.getContentDigest())) {
          restorations.add(
              RecordHolders.Restoration.newBuilder()
                  .setPatientId(own.getPatientId())
                  .setOtherPatientId(other.getPatientId())
                  .build());
        }
      }
    }
    entries.putEntry(
        recordId, entry.toBuilder().clearRestorations().addAllRestorations(restorations).build());
  }

  public static boolean isChange(Fact stored) {
    return !FactContents.isActive(stored)
        || stored.getRevision() % RANK_COUNT != 0
        || (!isResult(stored) && stored.getRevision() >= TIER);
  }

  public static boolean isProvisional(Fact stored) {
    return getRole(stored) == Role.PROVISIONAL;
  }

  /** Returns the {@code instances} of the active stored revisions, with their stored suffixes. */
  public List<RecordInstance> separateRecords(
      Map<Fact, RecordInstance> instances, List<Fact> history) {
    if (!instances.keySet().stream()
        .allMatch(stored ->
            releases.isFromEarlierRelease(stored)
                && RECORD_ID.matcher(stored.getRecordId()).find())) {
      return List.copyOf(instances.values());
    }
    List<Fact> revisions =
        instances.keySet().stream().sorted(Comparator.comparingLong(Fact::getRevision)).toList();
    boolean hasShiftedTimes = revisions.stream().anyMatch(releases::isFromFirstRelease);
    var separated = new ArrayList<RecordInstance>();
    var highestRevisions = new HashMap<String, Long>();
    for (Fact stored : revisions) {
      RecordInstance instance =
          instances.getOrDefault(stored, RecordInstance.getDefaultInstance()).toBuilder()
              .setRole(getRole(stored))
              .build();
      List<RecordInstance> matches = matchEarlier(stored, instance, separated, hasShiftedTimes);
      separated.add(
          instance.toBuilder()
              .setStoredSuffix(
                  matches.isEmpty()
                      ? instance.getSentSuffix() + SUFFIX_MARK + separated.size()
                      : matches.getLast().getStoredSuffix())
              .build());
      highestRevisions.put(stored.getRecordId(), stored.getRevision());
    }
    Set<RecordKey> wrongPatients = findWrongPatients(history);
    var effectiveSuffixes = new HashSet<String>();
    for (int index = 0; index < revisions.size(); index++) {
      Fact stored = revisions.get(index);
      if (highestRevisions.getOrDefault(stored.getRecordId(), -1L) == stored.getRevision()
          || wrongPatients.contains(RecordKey.of(stored))) {
        effectiveSuffixes.add(separated.get(index).getStoredSuffix());
      }
    }
    return separated.stream()
        .map(instance ->
            effectiveSuffixes.contains(instance.getStoredSuffix())
                ? instance.toBuilder().setStoredSuffix(instance.getSentSuffix()).build()
                : instance)
        .toList();
  }

  private List<RecordInstance> matchEarlier(
      Fact stored, RecordInstance instance, List<RecordInstance> earlier, boolean hasShiftedTimes) {
    // With a sentAt, the matcher tolerates shifted times, and follows equal content to another
    // patient.
    var matcher = new InstanceMatcher(instance.toBuilder().setSentAt(1).build(), isRecurring);
    List<RecordInstance> numbered = select(earlier, matcher::hasSameSentId);
    List<RecordInstance> own =
        (hasShiftedTimes ? matcher : new InstanceMatcher(instance, isRecurring))
            .matchOwn(select(numbered, other -> hasSameMember.test(other, stored)));
    List<RecordInstance> matches =
        own.isEmpty()
            ? matcher.matchOthers(select(numbered, other -> !hasSameMember.test(other, stored)))
            : own;
    return matches.isEmpty() && matcher.isChange() ? numbered : matches;
  }

  /**
   * Finds the withdrawals that the source sent, which unlike derived ones have a revision of their
   * own.
   */
  public static Set<RecordKey> findWrongPatients(List<Fact> history) {
    Set<Long> sentRevisions =
        history.stream()
            .filter(stored -> stored.getStatus() != Fact.Status.REASSIGNED)
            .map(Fact::getRevision)
            .collect(Collectors.toSet());
    return history.stream()
        .filter(stored -> !sentRevisions.contains(stored.getRevision()))
        .map(RecordKey::of)
        .collect(Collectors.toSet());
  }

  private static Role getRole(Fact stored) {
    if (isChange(stored)) {
      return isResult(stored) ? Role.CORRECTION : Role.UPDATE;
    }
    return isResult(stored) && stored.getRevision() < 2 * TIER ? Role.PROVISIONAL : Role.ORIGINAL;
  }

  private static boolean isResult(Fact stored) {
    return stored.getType() == Fact.Type.LAB || stored.getType() == Fact.Type.VITAL;
  }
}
