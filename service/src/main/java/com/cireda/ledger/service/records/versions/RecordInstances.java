package com.cireda.ledger.service.records.versions;

import static com.cireda.ledger.records.versions.InstanceMatcher.select;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.WithdrawalPolicy;
import com.cireda.ledger.records.WithdrawalPolicy.Content;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.WithdrawalPolicy.Evidence;
import com.cireda.ledger.records.WithdrawalPolicy.Mark;
import com.cireda.ledger.records.WithdrawalPolicy.Order;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import com.cireda.ledger.records.versions.InstanceMatcher;
import com.cireda.ledger.records.versions.Reissues;
import com.cireda.ledger.records.versions.WithdrawalMatcher;
import com.cireda.ledger.service.records.PatientConflicts;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.records.legacy.EarlierWithdrawals;
import com.cireda.ledger.service.records.legacy.ReusedNumbers;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps apart the records to which one issuer gives the same id, such as the results of a reused
 * accession number. The first keeps the id, so a record that was stored without an instance is
 * still found. Another's is {@code ID~DIGEST}.
 */
public final class RecordInstances {
  /** No source can send a control character, so no record has such an id. */
  static final String SECOND_ID_PREFIX = "\u0002";

  private final RecordEntries entries;
  private final Proposal proposal;
  private final InstanceDirectory directory;
  private final EqualDraws equalDraws;
  private final Snapshot snapshot;

  private final GroupCancellations cancellations;
  private final PlaceholderResults placeholders;
  private final EarlierWithdrawals earlierWithdrawals;

  /** The records that a row reached under another id of its member. */
  private final Set<String> joinedIds = new LinkedHashSet<>();

  private final List<Fact> result = new ArrayList<>();

  public RecordInstances(
      Snapshot snapshot, RecordEntries entries, EarlierReleases releases, Proposal proposal) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.proposal = proposal;
    directory = new InstanceDirectory(snapshot, entries, releases);
    equalDraws = new EqualDraws(entries, proposal, result);
    placeholders = new PlaceholderResults(entries, directory, proposal);
    earlierWithdrawals = new EarlierWithdrawals(releases, entries, proposal);
    cancellations =
        new GroupCancellations(
            entries, directory, proposal, this::fileRetraction, earlierWithdrawals, result::add);
  }

  /** The entries of {@code rows} must be loaded, and those of the result will be. */
  public List<Fact> assignRecordIds(List<Fact> rows) {
    var relatedIds = new LinkedHashSet<String>();
    var groupIds = new HashSet<String>();
    for (Fact row : rows) {
      if (row.getFiling().hasInstance()) {
        relatedIds.add(getBaseId(row));
        String groupId = row.getPrefix() ? row.getRecordId() : row.getGroupPrefix();
        if (groupIds.add(groupId)) {
          relatedIds.addAll(directory.listGroupedIds(groupId));
        }
        if (!row.getFiling().getInstance().getId().isEmpty()) {
          relatedIds.add(SECOND_ID_PREFIX + row.getFiling().getInstance().getId());
        }
      }
    }
    entries.loadEntries(List.copyOf(relatedIds));
    for (Fact row : rows) {
      if (!row.getFiling().hasInstance()
          || (row.getPrefix() && !cancellations.isCancellation(row))) {
        result.add(row);
      } else if (row.getPrefix()) {
        cancellations.addCancellation(row);
      } else {
        addRow(placeholders.relateRow(row));
      }
    }
    entries.loadEntries(result.stream().map(Fact::getRecordId).toList());
    joinedIds.forEach(id -> PatientConflicts.markJoined(id, entries));
    return result;
  }

  private void addRow(Fact row) {
    String baseId = getBaseId(row);
    RecordInstance stated = row.getFiling().getInstance();
    RecordInstance instance =
        InstanceDirectory.describeFact(
                stated.toBuilder().clearBaseId().clearRecurring(), row, baseId)
            .setSentAt(row.getFiling().getOrder().getSentAt())
            .build();
    var matcher = new InstanceMatcher(instance, isRecurring(row));
    directory.removeReplacedReading(baseId, row, matcher, getSourceKind(row) == Source.Kind.LAB);
    List<RecordInstance> known = directory.listInstances(baseId, row);
    if (known.size() >= RecordLimits.MAX_INSTANCE_COUNT) {
      RecordLimits.proposeQuarantine(
          row, "has " + RecordLimits.MAX_INSTANCE_COUNT + " instances", proposal);
      return;
    }

    for (String suffix :
        known.isEmpty() ? List.of(instance.getSentSuffix()) : chooseSuffixes(row, matcher, known)) {
      select(known, other -> other.getStoredSuffix().equals(suffix))
          .forEach(other -> trackJoin(baseId, other, row));
      Fact filed = row.toBuilder().setRecordId(baseId + suffix).build();
      if (restoreOtherDraw(
          filed, matcher, select(known, other -> other.getStoredSuffix().equals(suffix)))) {
        continue;
      }
      int rowIndex = result.size();
      result.add(filed);
      if (instance.getRole() == Role.CORRECTION && row.getType() == Fact.Type.LAB) {
        equalDraws.separateEqualDraws(
            filed,
            baseId,
            instance,
            select(known, other -> other.getStoredSuffix().equals(suffix)));
      }
      directory.addInstance(baseId, instance.toBuilder().setStoredSuffix(suffix).build());
      if (!stated.getId().isEmpty()) {
        trackSecondId(filed);
      } else if (known.size() > 1) {
        equalDraws.separateUndeletedDraws(filed, baseId, suffix);
      }
      int rowCount = result.size() - rowIndex;
      cancellations.addRecord(filed, baseId, suffix);
      // The stored cancellations arrived first, so their retractions precede the row.
      Collections.rotate(result.subList(rowIndex, result.size()), -rowCount);
    }
  }

  /**
   * Release 0.4.0 filed a deletion with a record of another time. If {@code row} repeats such a
   * deletion, restores that {@code record} and returns true.
   */
  private boolean restoreOtherDraw(Fact row, InstanceMatcher matcher, List<RecordInstance> record) {
    List<RecordInstance> reports = select(record, known -> !WithdrawalMatcher.isWithdrawal(known));
    if (row.getStatus() != Fact.Status.RETRACTED
        || reports.isEmpty()
        || fitsWithdrawal(matcher, reports)) {
      return false;
    }
    return result.addAll(earlierWithdrawals.restoreResult(row.getRecordId(), row));
  }

  /**
   * Whether the reports with the order time of {@code row} are of one specimen. A laboratory may
   * also number serial draws so, which matters for a test that a rule reads.
   */
  private boolean hasOneSpecimen(Fact row) {
    return getSourceKind(row) == Source.Kind.LAB
        && !(row.hasValue()
            && row.getFiling().getInstance().hasGroupTime()
            && snapshot.getEnvironment().rules().describeFact(row).isListed());
  }

  /** A gateway of home devices has no specimens, and may send every reading under one number. */
  private boolean isRecurring(Fact row) {
    return row.getFiling().getInstance().getRecurring()
        || (row.getFiling().getInstance().hasTime() && getSourceKind(row) == Source.Kind.HOME);
  }

  private Source.Kind getSourceKind(Fact row) {
    return snapshot.getSource(row.getSourceId()).getKind();
  }

  private void fileRetraction(Fact retraction, String baseId, RecordInstance instance) {
    entries.loadEntries(List.of(retraction.getRecordId()));
    String suffix = instance.getStoredSuffix();
    select(
            entries.getEntry(baseId).getInstancesList(),
            other -> other.getStoredSuffix().equals(suffix))
        .forEach(other -> trackJoin(baseId, other, retraction));
    result.add(retraction);
    directory.addInstance(baseId, instance);
    equalDraws.separateUndeletedDraws(retraction, baseId, suffix);
    RecordLimits.checkDerivedRowCount(result.size());
  }

  /**
   * Whether a withdrawal, in the row or among the {@code instances} of one record, identifies the
   * other's report. It is true if neither has one.
   */
  private static boolean fitsWithdrawal(InstanceMatcher matcher, List<RecordInstance> instances) {
    RecordInstance stated = matcher.row();
    if (WithdrawalMatcher.isWithdrawal(stated)) {
      return new WithdrawalMatcher(stated, matcher.isRecurring()).decide(instances, true, false)
          == Decision.WITHDRAW;
    }
    List<RecordInstance> withdrawals = select(instances, WithdrawalMatcher::isWithdrawal);
    return withdrawals.isEmpty()
        || stated.getContentDigest() == 0
        || instances.stream()
            .filter(known -> !WithdrawalMatcher.isWithdrawal(known))
            .anyMatch(known -> matcher.hasSameTime(known) || matcher.isChange())
        || withdrawals.stream()
            .map(known -> new WithdrawalMatcher(known, matcher.isRecurring()))
            .anyMatch(other -> other.decide(List.of(stated), true, false) == Decision.WITHDRAW);
  }

  /**
   * Disputes the records that a withdrawal without a record of its own may be meant for. Either the
   * row, which starts the record {@code suffix}, is that withdrawal, or one of {@code known} is.
   */
  private void disputeUnmatched(
      Fact row, String suffix, InstanceMatcher matcher, List<RecordInstance> known) {
    RecordInstance stated = matcher.row();
    boolean isWithdrawal = WithdrawalMatcher.isWithdrawal(stated);
    InstanceDirectory.groupBySuffix(select(known, matcher::hasSameSentId))
        .forEach((otherSuffix, record) -> {
          List<RecordInstance> withdrawals = select(record, WithdrawalMatcher::isWithdrawal);
          boolean hasReport = withdrawals.size() < record.size();
          // A withdrawal that has found its record can only mean another stage of that one.
          if (isWithdrawal
              ? !hasReport
              : withdrawals.isEmpty()
                  || (hasReport && record.stream().noneMatch(matcher::isNear))) {
            return;
          }
          RecordInstance withdrawal =
              isWithdrawal ? directory.allowForZoneChange(stated, row) : withdrawals.getLast();
          List<RecordInstance> reports = isWithdrawal ? record : List.of(stated);
          boolean isOwn = record.stream().anyMatch(other -> directory.isOwn(other, row));
          Decision decision =
              new WithdrawalMatcher(withdrawal, matcher.isRecurring())
                  .decide(reports, isOwn, !isOwn && !isWithdrawal && hasReport);
          // A deletion that arrived first may have reworded the name of its test.
          boolean mayBeReworded =
              decision == Decision.WITHDRAW
                  && !isWithdrawal
                  && !hasReport
                  && withdrawal.getSentAt() != stated.getSentAt()
                  && InstanceMatcher.hasOtherName(stated.getLabel(), withdrawal.getLabel());
          if (decision == Decision.DISPUTE || mayBeReworded) {
            Fact disputed =
                row.toBuilder()
                    .setRecordId(getBaseId(row) + (isWithdrawal ? otherSuffix : suffix))
                    .build();
            if (isWithdrawal && row.getStatus() == Fact.Status.RETRACTED) {
              cancellations.disputeOrRestore(disputed, withdrawal, reports);
            } else {
              cancellations.disputeRecord(disputed, withdrawal, reports);
            }
          }
        });
  }

  private void trackJoin(String baseId, RecordInstance known, Fact row) {
    if (!known.getPatientId().equals(row.getPatientId()) && directory.isOwn(known, row)) {
      joinedIds.add(baseId + known.getStoredSuffix());
    }
  }

  /**
   * Whether {@code row} may be a version of the record that {@code instances} describe. A second
   * report with another value is one only if it has the same time and patient id.
   */
  private static boolean mayReplace(
      Fact row, InstanceMatcher matcher, List<RecordInstance> instances) {
    RecordInstance stated = matcher.row();
    boolean precedesProvisional =
        stated.getRole() == Role.ORIGINAL
            && stated.getSentAt() != 0
            && instances.stream()
                .allMatch(known ->
                    known.getRole() == Role.PROVISIONAL && known.getSentAt() > stated.getSentAt());
    boolean hasOtherFinal =
        instances.stream()
            .anyMatch(known ->
                known.getRole() == Role.ORIGINAL
                    && known.getSentAt() != 0
                    && (stated.getRole() == Role.ORIGINAL
                        || known.getSentAt() < stated.getSentAt()));
    if (matcher.isChange()
        || stated.getContentDigest() == 0
        || !stated.hasTime()
        || !(hasOtherFinal || precedesProvisional)) {
      return true;
    }
    // A value that a correction has replaced does not identify the record.
    boolean isCorrected =
        instances.stream()
            .anyMatch(known -> known.getRole() == Role.CORRECTION && known.getContentDigest() != 0);
    return instances.stream()
        // A final may have replaced the preliminary result of another draw.
        .filter(known ->
            !hasOtherFinal
                || stated.getRole() != Role.ORIGINAL
                || known.getRole() != Role.PROVISIONAL)
        .anyMatch(known ->
            ((!isCorrected || known.getRole() == Role.CORRECTION)
                    && InstanceMatcher.hasContent(known, row))
                || Decision.WITHDRAW
                    == WithdrawalPolicy.decide(
                        new Evidence(
                            known.getPatientId().equals(row.getPatientId())
                                ? Patient.SAME_ID
                                : Patient.MERGED_ID,
                            matcher.hasSameTime(known)
                                ? WithdrawalPolicy.Key.SAME
                                : WithdrawalPolicy.Key.UNCERTAIN,
                            Mark.ORIGINAL,
                            Content.DIFFERENT,
                            Order.LATER)));
  }

  /** Keeps a change that may be meant for any record of {@code suffixes} beside them all. */
  private void disputeChange(Fact row, List<String> suffixes) {
    var recordIds =
        new ArrayList<>(
            suffixes.stream()
                .limit(RecordLimits.MAX_REPORT_COUNT)
                .map(getBaseId(row)::concat)
                .toList());
    if (FactContents.isActive(row)) {
      // A change of the source's time zone alters none of these.
      recordIds.add(
          row.getRecordId()
              + formatSuffix(
                  row.getPatientId(),
                  Long.toString(row.getRevision()),
                  Double.toString(row.getValue()),
                  row.getValueText()));
      result.add(row.toBuilder().setRecordId(recordIds.getLast()).build());
    }
    RecordConflicts.proposeDispute(
        row,
        entries.readRevisions(List.of(getBaseId(row))),
        recordIds,
        "may be the id of several records of the patient, and the change does not say which one it is for, so all are effective. Withdraw the one that it replaces",
        proposal);
  }

  static String formatSuffix(RecordInstance instance) {
    return formatSuffix(
        instance.getPatientId(),
        instance.getId(),
        instance.getLabel(),
        Long.toString(instance.getTime()));
  }

  private static String formatSuffix(String... parts) {
    return "~" + Keys.computeDigest(String.join("\0", parts)).substring(0, 12);
  }

  /**
   * Returns the suffix of each record that the row belongs to, or none if it is disputed or
   * withdrawn.
   */
  private List<String> chooseSuffixes(
      Fact row, InstanceMatcher matcher, List<RecordInstance> known) {
    RecordInstance instance = matcher.row();
    boolean isActive = row.getStatus() == Fact.Status.ACTIVE;
    List<RecordInstance> own = select(known, other -> directory.isOwn(other, row));
    Map<String, List<RecordInstance>> ownBySuffix = InstanceDirectory.groupBySuffix(own);
    List<RecordInstance> candidates = matcher.matchOwn(own);
    Set<String> replaceable =
        listSuffixes(candidates).stream()
            .filter(candidate -> {
              List<RecordInstance> record = ownBySuffix.getOrDefault(candidate, List.of());
              return mayReplace(row, matcher, record)
                  && !matcher.isOtherProvisionalResult(row, record, hasOneSpecimen(row))
                  && fitsWithdrawal(matcher, record);
            })
            .collect(Collectors.toSet());
    List<RecordInstance> matches =
        InstanceMatcher.selectPreferred(
            select(candidates, other -> replaceable.contains(other.getStoredSuffix())),
            other -> other.getPatientId().equals(row.getPatientId()));
    List<String> suffixes = listSuffixes(matches);
    if (!suffixes.isEmpty()) {
      if (!isActive && !instance.hasTime() && instance.getLabel().isEmpty()) {
        return suffixes;
      }
      boolean omitsRows =
          instance.getCount() > 0
              && matches.stream().anyMatch(other -> other.getCount() > instance.getCount());
      boolean withdrawsOtherLabel =
          !isActive
              && !instance.hasTime()
              && instance.getId().isEmpty()
              && matches.stream()
                  .noneMatch(other ->
                      other.getLabel().isEmpty()
                          || InstanceMatcher.mayBeEqual(other.getLabel(), instance.getLabel()));

      if (matcher.isChange() && (suffixes.size() > 1 || omitsRows || withdrawsOtherLabel)) {
        disputeChange(row, suffixes);
        return List.of();
      }
      if (isActive
          && matches.stream().allMatch(ReusedNumbers::isOverwritten)
          && !(matcher.isRecurring()
              && entries.readRevisions(List.of(getBaseId(row))).stream()
                  .noneMatch(ReusedNumbers::isChange))) {
        RecordConflicts.proposeDispute(
            row,
            List.of(),
            List.of(getBaseId(row) + suffixes.getFirst()),
            "is effective again. An earlier release replaced it with a report of the same number for another patient or time. If that was its correction, or it was deleted, send its deletion; then resolve this item",
            proposal);
      }
      boolean mayBeWithdrawn =
          !matcher.isChange()
              && !matcher.isRecurring()
              && listSuffixes(select(known, matcher::hasSameSentId)).size() > 1;
      return mayBeWithdrawn && repeatsWithdrawnReading(row, getBaseId(row) + suffixes.getFirst())
          ? List.of()
          : suffixes.subList(0, 1);
    }
    if (row.getStatus() == Fact.Status.REASSIGNED && WithdrawalMatcher.isWithdrawal(instance)) {
      // A report of the wrong patient says nothing against the results of the right one.
      disputeUnmatched(row, instance.getSentSuffix(), matcher, own);
    }
    // A result's deletion names its patient, and neither moves nor reaches another's record.
    boolean isDeletion =
        row.getStatus() == Fact.Status.RETRACTED && WithdrawalMatcher.isWithdrawal(instance);
    List<RecordInstance> others =
        select(
            known,
            other ->
                !directory.isOwn(other, row)
                    && !isDeletion
                    && !(instance.getContentDigest() != 0
                        && WithdrawalMatcher.isWithdrawal(other)));
    // A withdrawal may precede the link or merge that joins two ids, so it needs no equal content.
    suffixes =
        listSuffixes(
            isActive || instance.getRole() == Role.CORRECTION
                ? select(
                    matcher.matchOthers(markStoredCorrections(row, matcher, others)),
                    other -> isActive || matcher.isNear(other))
                : select(
                    others,
                    other ->
                        !directory.isLinked(other.getPatientId(), row)
                            || !directory.isLinked(row.getPatientId(), row)));
    if (suffixes.size() == 1) {
      return suffixes;
    }
    List<RecordInstance> doubtful = isActive ? List.of() : select(others, matcher::isNear);
    if (!doubtful.isEmpty()) {
      RecordConflicts.proposeDispute(
          row,
          doubtful.stream()
              .map(other -> row.toBuilder().setPatientId(other.getPatientId()).build())
              .toList(),
          listSuffixes(doubtful).stream()
              .limit(RecordLimits.MAX_REPORT_COUNT)
              .map(getBaseId(row)::concat)
              .toList(),
          "is withdrawn for a patient who does not have it, while another does. If it is meant for that one, send it with that patient's id, or withdraw it",
          proposal);
    }
    String suffix = instance.getSentSuffix();
    if (listSuffixes(known).contains(suffix)) {
      suffix += formatSuffix(instance);
    }
    if (instance.getContentDigest() != 0 && listSuffixes(known).contains(suffix)) {
      // A preliminary result of this time has taken that id, and another draw's final after it.
      suffix += formatSuffix(Integer.toString(instance.getContentDigest()));
    }
    if (isActive) {
      checkReuse(row, suffix, matcher, own, others);
    }
    if (isDeletion || instance.getContentDigest() != 0) {
      disputeUnmatched(row, suffix, matcher, known);
    }
    return List.of(suffix);
  }

  /**
   * An instance that was derived from a chart has no sending time or role, but its stored revision
   * shows a correction.
   */
  private List<RecordInstance> markStoredCorrections(
      Fact row, InstanceMatcher matcher, List<RecordInstance> others) {
    return others.stream()
        .map(other ->
            other.getSentAt() == 0 && matcher.hasSameContent(other) && hasStoredChange(row, other)
                ? other.toBuilder()
                    .setRole(Role.CORRECTION)
                    .setSentAt(matcher.row().getSentAt())
                    .build()
                : other)
        .toList();
  }

  private boolean hasStoredChange(Fact row, RecordInstance other) {
    var key =
        new RecordKey(
            row.getSourceId(), other.getPatientId(), getBaseId(row) + other.getStoredSuffix());
    return entries.readRecords(List.of(key)).stream().anyMatch(ReusedNumbers::isChange);
  }

  /** A resend may have a higher revision, which would undo a steward's withdrawal. */
  private boolean repeatsWithdrawnReading(Fact row, String recordId) {
    entries.loadEntries(List.of(recordId));
    if (RecordEntries.findHighestRevision(entries.getStoredEntry(recordId)).orElse(Long.MAX_VALUE)
        >= row.getRevision()) {
      return false;
    }
    List<Fact> revisions =
        entries.readRecords(
            List.of(new RecordKey(row.getSourceId(), row.getPatientId(), recordId)));
    long highestRevision = revisions.stream().mapToLong(Fact::getRevision).max().orElse(-1);
    List<Fact> variants =
        revisions.stream().filter(stored -> stored.getRevision() == highestRevision).toList();
    return variants.stream().anyMatch(RecordHistory::isResolution)
        && variants.stream()
            .filter(FactContents::isActive)
            .allMatch(stored -> Reissues.isSameReport(stored, row));
  }

  /**
   * Flags a row that is stored as another record, but may be a change that its source did not mark.
   */
  private void checkReuse(
      Fact row,
      String suffix,
      InstanceMatcher matcher,
      List<RecordInstance> own,
      List<RecordInstance> others) {
    RecordInstance instance = matcher.row();
    String cause = RecordConflicts.TWO_PATIENTS_CAUSE;
    List<RecordInstance> doubtful =
        select(
            others,
            other ->
                matcher.isChange()
                    || matcher.hasSameContent(other)
                    || (instance.hasTime() && instance.getSentAt() != 0 && matcher.isNear(other)));
    if (doubtful.isEmpty() && instance.hasTime() && matcher.isRecurring() == matcher.isChange()) {
      cause =
          "was sent with two times, names or patient ids, and is effective with both. If it is one record, delete or withdraw the wrong one";
      doubtful =
          select(
              own,
              other ->
                  matcher.hasSameSentId(other)
                      && (matcher.isChange()
                          || matcher.mayBeRedated(other)
                          || matcher.isStageOf(other, own)));
    }
    if (doubtful.isEmpty()) {
      cause =
          "may be a report that rewords the name of another, and both are effective. If they are one test, delete or withdraw the outdated one";
      doubtful =
          select(
              matcher.ignoreNames().matchOwn(own),
              other ->
                  other.getSentAt() != instance.getSentAt()
                      && InstanceMatcher.hasOtherName(instance.getLabel(), other.getLabel()));
    }
    if (!doubtful.isEmpty()) {
      RecordConflicts.proposeItem(
          RecordConflicts.createDispute(
                  RecordConflicts.formatItemId(row),
                  row,
                  doubtful.stream()
                      .map(other -> row.toBuilder().setPatientId(other.getPatientId()).build())
                      .toList(),
                  Stream.concat(Stream.of(suffix), listSuffixes(doubtful).reversed().stream())
                      .limit(RecordLimits.MAX_REPORT_COUNT)
                      .map(getBaseId(row)::concat)
                      .toList(),
                  cause)
              .setDisputesDuplicates(true)
              .build(),
          row,
          proposal);
    }
  }

  /**
   * A change that gives a second id another record id retracts the record under the earlier one.
   */
  private void trackSecondId(Fact row) {
    RecordInstance stated = row.getFiling().getInstance();
    String entryId = SECOND_ID_PREFIX + stated.getId();
    // In this entry a suffix is a whole record id, and the revision gives the order of sending.
    RecordInstance use =
        RecordInstance.newBuilder()
            .setRole(stated.getRole())
            .setPatientId(row.getPatientId())
            .setStoredSuffix(row.getRecordId())
            .setSentAt(row.getRevision())
            .build();
    var kept = new ArrayList<RecordInstance>();
    boolean isLatest = true;
    for (RecordInstance other : entries.getEntry(entryId).getInstancesList()) {
      boolean isEarlier = other.getSentAt() < use.getSentAt();
      RecordInstance earlier = isEarlier ? other : use;
      RecordInstance later = isEarlier ? use : other;
      if (other.getStoredSuffix().equals(use.getStoredSuffix())) {
        if (other.getRole() == use.getRole()) {
          isLatest = false;
          kept.add(later);
          continue;
        }
      } else if (later.getRoleValue() >= Role.UPDATE_VALUE
          && earlier.getSentAt() < later.getSentAt()) {
        result.add(
            Fact.newBuilder()
                .setSourceId(row.getSourceId())
                .setPatientId(earlier.getPatientId())
                .setRecordId(earlier.getStoredSuffix())
                .setRevision(later.getSentAt())
                .setStatus(Fact.Status.RETRACTED)
                .build());
      }
      kept.add(other);
    }
    if (isLatest && kept.size() < RecordLimits.MAX_REPORT_COUNT) {
      kept.add(use);
    }
    entries.putEntry(entryId, RecordHolders.newBuilder().addAllInstances(kept).build());
    RecordLimits.checkDerivedRowCount(result.size());
  }

  private static List<String> listSuffixes(List<RecordInstance> instances) {
    return instances.stream().map(RecordInstance::getStoredSuffix).distinct().toList();
  }

  static String getBaseId(Fact row) {
    String baseId = row.getFiling().getInstance().getBaseId();
    return baseId.isEmpty() ? row.getRecordId() : baseId;
  }
}
