package com.cireda.ledger.service.records.versions;

import static com.cireda.ledger.records.FactContents.getContent;
import static com.cireda.ledger.records.FactContents.isActive;

import com.cireda.ledger.engine.catalog.DisputeIndex;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.LatestVersion;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.Relation.Role;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.VersionOrder;
import com.cireda.ledger.records.EarlierRows;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.PartialVersions;
import com.cireda.ledger.records.versions.Reissues;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest version of one record at its highest revision where the revisions that were sent
 * have different scales, and completes the versions that state only a change.
 */
public final class RecordVersions {
  enum Relation {
    OLDER,
    SAME,
    NEWER,
    UNKNOWN
  }

  static final long MAX_ZONE_ERROR_MICROS = TimeUnit.HOURS.toMicros(26);

  private static final int CORRECTION_RANK = 2;

  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final EarlierReleases releases;
  private final Proposal proposal;
  private final Fact firstRow;
  private final String entryId;
  private final List<Fact> result;
  private final List<Fact> added = new ArrayList<>();
  private @Nullable List<Fact> revisions;
  private long highestRevision;
  private @Nullable LatestVersion latest;

  /** A repeat that a later row of the batch follows is part of a resent history. */
  private Fact lastRow = Fact.getDefaultInstance();

  private RecordVersions(
      Snapshot snapshot,
      RecordEntries entries,
      EarlierReleases releases,
      Proposal proposal,
      Fact firstRow,
      String entryId,
      List<Fact> result) {
    this.entryId = entryId;
    this.snapshot = snapshot;
    this.entries = entries;
    this.releases = releases;
    this.proposal = proposal;
    this.firstRow = firstRow;
    this.result = result;
    RecordHolders entry = entries.getEntry(entryId);
    highestRevision = RecordEntries.findHighestRevision(entry).orElse(-1);
    latest = entry.hasLatest() ? entry.getLatest() : null;
  }

  /**
   * Returns {@code rows} with their final revisions and content, without those that change nothing.
   */
  public static List<Fact> orderVersions(
      Snapshot snapshot,
      List<Fact> rows,
      RecordEntries entries,
      EarlierReleases releases,
      Proposal proposal) {
    var result = new ArrayList<Fact>(rows.size());
    var records = new HashMap<String, RecordVersions>();
    // The entries do not show the batch's prefix retractions yet.
    var prefixRetractions = new HashMap<String, Fact>();
    Map<String, Fact> lastRows = indexLastRows(rows, Fact::getRecordId);
    for (Fact row : rows) {
      if (row.getPrefix()) {
        prefixRetractions.merge(
            row.getRecordId(),
            row,
            BinaryOperator.maxBy(Comparator.comparingLong(Fact::getRevision)));
      }
      records
          .computeIfAbsent(
              row.getRecordId(),
              _ -> {
                var record =
                    new RecordVersions(
                        snapshot, entries, releases, proposal, row, row.getRecordId(), result);
                record.lastRow = lastRows.getOrDefault(row.getRecordId(), row);
                return record;
              })
          .addRow(
              row, prefixRetractions.getOrDefault(row.getGroupPrefix(), Fact.getDefaultInstance()));
    }
    return result;
  }

  /**
   * As {@link #orderVersions}, for a claims source. Its directory has only the rows with an order,
   * by patient, so the highest revision is read from the chart.
   */
  public static List<Fact> orderClaimVersions(
      Snapshot snapshot,
      List<Fact> rows,
      RecordEntries entries,
      EarlierReleases releases,
      Proposal proposal) {
    entries.loadEntries(
        rows.stream()
            .filter(row -> row.getFiling().hasOrder())
            .map(row -> RecordEntries.formatClaimEntryId(RecordKey.of(row)))
            .toList());
    var result = new ArrayList<Fact>(rows.size());
    var records = new HashMap<String, RecordVersions>();
    Map<RecordKey, Fact> lastRows = indexLastRows(rows, RecordKey::of);
    for (Fact row : rows) {
      if (!row.getFiling().hasOrder()) {
        result.add(row);
        continue;
      }
      records
          .computeIfAbsent(
              RecordEntries.formatClaimEntryId(RecordKey.of(row)),
              entryId -> {
                var record =
                    new RecordVersions(snapshot, entries, releases, proposal, row, entryId, result);
                record.lastRow = lastRows.getOrDefault(RecordKey.of(row), row);
                record.loadClaimRevisions();
                return record;
              })
          .addRow(row, Fact.getDefaultInstance());
    }
    return result;
  }

  private static <K> Map<K, Fact> indexLastRows(List<Fact> rows, Function<Fact, K> getKey) {
    var lastRows = new HashMap<K, Fact>();
    rows.stream()
        .filter(row -> isUndated(row.getFiling().getOrder()))
        .forEach(row -> lastRows.put(getKey.apply(row), row));
    return lastRows;
  }

  private void loadClaimRevisions() {
    revisions = new ArrayList<>();
    if (!firstRow.getPrefix() && (latest != null || releases.hasUpgraded())) {
      revisions.addAll(entries.readRecords(List.of(RecordKey.of(firstRow))));
    }
    highestRevision =
        revisions.stream()
            .filter(stored -> stored.getStatus() != Fact.Status.REASSIGNED)
            .mapToLong(Fact::getRevision)
            .max()
            .orElse(-1);
  }

  private void addRow(Fact sent, Fact prefixRetraction) {
    Filing filing = sent.getFiling();
    if (sent.getPrefix()
        || highestRevision == Long.MAX_VALUE
        || !(filing.hasOrder()
            || filing.getInherits() != Inheritance.INHERITANCE_UNSPECIFIED
            || getShift(sent) != 0)) {
      addFact(sent);
      return;
    }
    if (mayFollowWithdrawal(sent)) {
      UnorderedRows.disputeOrder(sent, listRevisions(), proposal).ifPresent(this::addFact);
      return;
    }
    if (highestRevision < 0) {
      addLatest(sent, sent.getRevision(), filing.getOrder());
      return;
    }
    if (repeatsDisputedFill(sent)) {
      return;
    }
    LatestVersion current = findLatest(sent);
    Fact row =
        removeKnownReissue(
            filing.getInherits() == Inheritance.INHERITANCE_UNSPECIFIED
                ? sent
                : PartialVersions.completeRow(
                    sent, listRevisions(), stored -> getSentRevision(stored, sent)));
    Relation relation = compareVersions(row, current);
    if (prefixRetraction.getRevision() > current.getSentRevision()
        ? mayFollowCancellation(row, prefixRetraction)
        : relation == Relation.OLDER
            && (mayReturnToContent(row, current)
                || (isTiedWithChange(row, current) && !isPartOfCancellation(row)))) {
      relation = Relation.UNKNOWN;
    }
    if (relation != Relation.SAME && mayBeSecondFill(row)) {
      relation = Relation.UNKNOWN;
    }
    switch (relation) {
      case NEWER -> {
        checkRepeatedRefusal(sent);
        addLatest(row, Math.max(row.getRevision(), highestRevision + 1), filing.getOrder());
      }
      case SAME -> {
        checkRepeatedDeletion(row);
        addSame(row, current);
      }
      case OLDER -> addOlder(row, current);
      case UNKNOWN ->
          UnorderedRows.disputeOrder(
                  row,
                  Stream.concat(listRevisions().stream(), Stream.of(prefixRetraction)).toList(),
                  proposal)
              .ifPresent(this::addFact);
    }
  }

  /**
   * Whether {@code row} and the latest version are fills of one id that differ in both time and
   * supply. Neither is marked as a change, so they may be two partial fills.
   */
  private boolean mayBeSecondFill(Fact row) {
    return isUnmarkedFill(row)
        && highestRevision % SourceZones.REVISIONS_PER_SECOND == 0
        && !isRepeat(row)
        && listRevisions().stream()
            .filter(stored -> isActive(stored) && stored.getRevision() == highestRevision)
            .anyMatch(stored ->
                stored.getValidFrom() != row.getValidFrom()
                    && stored.hasDaysSupply()
                    && row.hasDaysSupply()
                    && stored.getDaysSupply() != row.getDaysSupply());
  }

  /** A resend has a later time, but does not tell whether there were two fills. */
  private boolean repeatsDisputedFill(Fact row) {
    return isUnmarkedFill(row)
        && hasContent(row, stored -> stored.getRevision() == highestRevision)
        && listRevisions().stream()
            .anyMatch(stored ->
                stored.getRevision() == highestRevision && UnorderedRows.isReading(stored));
  }

  private static boolean isUnmarkedFill(Fact row) {
    return row.getType() == Fact.Type.MEDICATION_DISPENSE
        && row.getFiling().getRelation().getRole() == Role.SIBLING;
  }

  /**
   * Whether {@code row} is a new preliminary result that was sent after the withdrawal that
   * outranks it. An earlier release stored a cancellation as a prefix, whose arrival bounds its
   * sending.
   */
  private boolean mayFollowWithdrawal(Fact row) {
    long sentAt = row.getFiling().getOrder().getSentAt();
    if (!isActive(row)
        || !row.getFiling().hasInstance()
        || row.getFiling().getInstance().getRole() != RecordInstance.Role.PROVISIONAL
        || sentAt == 0
        || !entryId.equals(row.getRecordId())
        || (highestRevision <= row.getRevision()
            && (row.getGroupPrefix().isEmpty()
                || !entries.getEntry(row.getGroupPrefix()).hasPrefixRetraction()))) {
      return false;
    }
    long topRevision = listRevisions().stream().mapToLong(Fact::getRevision).max().orElse(-1);
    List<Fact> variants =
        listRevisions().stream()
            .filter(stored -> stored.getRevision() == topRevision && !stored.hasDerivation())
            .toList();
    if (topRevision <= row.getRevision()
        || variants.isEmpty()
        || variants.stream().anyMatch(FactContents::isActive)) {
      return false;
    }
    long withdrawnAt =
        latest != null && latest.getStoredRevision() == topRevision
            ? latest.getOrder().getSentAt()
            : variants.getFirst().getSystemTime();
    return withdrawnAt != 0
        && withdrawnAt < sentAt
        && !hasContent(row, stored -> !UnorderedRows.isReading(stored));
  }

  /**
   * Whether nothing but its status ranks {@code row} below {@code current}, and a resend or a late
   * delivery is not the only explanation. A source cannot take back a result's or a visit's
   * progress, but it can undo a stop, a refutation or a withdrawal.
   */
  private boolean mayReturnToContent(Fact row, LatestVersion current) {
    VersionOrder order = row.getFiling().getOrder();
    if (!isUndated(order)
        || !row.equals(lastRow)
        || !current.hasOrder()
        || hasExportOrder(order, current.getOrder())
        || hasContent(
            row, stored -> stored.getRevision() == highestRevision && !stored.hasDerivation())) {
      return false;
    }
    return covers(order, current.getSentRevision())
        || (!isRepeat(row)
            && row.getRevision() > 0
            && listRevisions().stream()
                .anyMatch(stored -> isActive(stored) && stored.getRevision() == row.getRevision()));
  }

  /** Whether {@code row} repeats a result, or is a text, in the message that cancels its order. */
  private boolean isPartOfCancellation(Fact row) {
    return added.stream()
        .anyMatch(fact ->
            !isActive(fact)
                && fact.getFiling().hasInstance()
                && fact.getFiling().getInstance().getBaseId().isEmpty()
                && !mayFollowCancellation(row, fact));
  }

  /**
   * The message of {@code cancellation} may repeat its order's results, or replace them with a
   * text.
   */
  private boolean mayFollowCancellation(Fact row, Fact cancellation) {
    Filing filing = row.getFiling();
    long revision = cancellation.getRevision();
    boolean mayShareMessage = filing.getDelivery().equals(cancellation.getFiling().getDelivery());
    if ((mayShareMessage && !row.hasValue()) || isRepeat(row)) {
      return false;
    }
    return isTiedWithChange(row, LatestVersion.newBuilder().setSentRevision(revision).build())
        || (isActive(row)
            && filing.getOrder().getSentAt() != 0
            && row.getRevision() < revision
            && covers(filing.getOrder(), revision));
  }

  /**
   * Within one second of sending, the revisions rank by status, which is only the usual order. It
   * decides nothing for a new version that arrives after {@code change}, unless the change has no
   * other version to refer to.
   */
  private boolean isTiedWithChange(Fact row, LatestVersion change) {
    VersionOrder order = row.getFiling().getOrder();
    long revision = Math.max(row.getRevision(), row.getReissueRevision());
    if (!isActive(row)
        || !row.getFiling().hasClock()
        || order.getSentAt() == 0
        || revision >= change.getSentRevision()) {
      return false;
    }
    boolean hasSameSecond =
        revision / SourceZones.REVISIONS_PER_SECOND
            == change.getSentRevision() / SourceZones.REVISIONS_PER_SECOND;
    boolean isUnordered =
        order.getSentAt() == change.getOrder().getSentAt()
            ? hasSameSecond
            : hasSameSecond
                && order.getSentAt() > change.getOrder().getSentAt()
                && !covers(order, change.getSentRevision());
    return isUnordered
        && !isRedelivery(row)
        && !hasContent(row, stored -> stored.getRevision() == change.getStoredRevision())
        && listRevisions().stream()
            .anyMatch(
                stored -> isActive(stored) && stored.getRevision() != change.getStoredRevision());
  }

  /** A start may be inherited, and an earlier release may have read other content. */
  private boolean isRedelivery(Fact row) {
    return listRevisions().stream()
        .filter(stored -> isActive(stored) && getSentRevision(stored, row) == row.getRevision())
        .anyMatch(stored ->
            releases.isFromEarlierRelease(stored)
                || EarlierRows.hasSameInput(stored, row)
                || getContent(stored)
                    .equals(
                        getContent(
                            row.getFiling().getInherits() == Inheritance.START
                                ? row.toBuilder().setValidFrom(stored.getValidFrom()).build()
                                : row)));
  }

  /**
   * Earlier releases stored an undated claim alike whether it was paid or denied. A denial is
   * therefore the latest version, or the repeat of one that a paid version followed.
   */
  private void checkRepeatedRefusal(Fact sent) {
    if (!isActive(sent)
        && sent.getFiling().getTieTo() != 0
        && !sent.getGroupPrefix().isEmpty()
        && releases.hasUpgraded()
        && listRevisions().stream().allMatch(FactContents::isActive)
        && listRevisions().stream().anyMatch(releases::isFromEarlierRelease)) {
      RecordConflicts.proposeQuarantine(
          sent,
          listRevisions(),
          "is withdrawn by a denial without a time, which may be older than the paid version. If it was paid, send it with meta.lastUpdated; then resolve this item",
          proposal);
    }
  }

  /** An undated deletion after a kept reading is either a resend or the reading's deletion. */
  private void checkRepeatedDeletion(Fact row) {
    VersionOrder order = row.getFiling().getOrder();
    if (row.getStatus() == Fact.Status.RETRACTED
        && !order.getDated()
        && order.getSentAt() == 0
        && order.getCounter() == 0
        && row.getFiling().getTieTo() == 0
        && listRevisions().stream()
            .anyMatch(stored ->
                stored.getRevision() == highestRevision && UnorderedRows.isReading(stored))
        && snapshot
            .catalog()
            .getDisputes()
            .listItemIds(DisputeIndex.truncateKey(RecordKey.of(row)))
            .stream()
            .map(itemId ->
                snapshot.catalog().getQuarantine().get(row.getSourceId(), itemId, snapshot.asOf()))
            .noneMatch(item -> item != null && item.getResolution().isEmpty())) {
      UnorderedRows.disputeOrder(
              row,
              listRevisions(),
              itemId -> RecordConflicts.findUnresolvedId(snapshot, row.getSourceId(), itemId),
              proposal)
          .ifPresent(this::addFact);
    }
  }

  private LatestVersion findLatest(Fact row) {
    if (latest != null && latest.getStoredRevision() == highestRevision) {
      return latest;
    }
    var version =
        LatestVersion.newBuilder()
            .setStoredRevision(highestRevision)
            .setSentRevision(highestRevision)
            .setRenumbered(latest != null && latest.getRenumbered());
    if (getShift(row) != 0 && listRevisions().stream().anyMatch(releases::isFromFirstRelease)) {
      listRevisions().stream()
          .filter(stored -> stored.getRevision() <= highestRevision)
          .max(
              Comparator.<Fact>comparingLong(stored -> getSentRevision(stored, row))
                  .thenComparingLong(Fact::getRevision))
          .ifPresent(stored ->
              version
                  .setStoredRevision(stored.getRevision())
                  .setSentRevision(getSentRevision(stored, row))
                  .setRenumbered(true));
    }
    return version.build();
  }

  private Relation compareVersions(Fact row, LatestVersion current) {
    VersionOrder own = row.getFiling().getOrder();
    VersionOrder other = current.getOrder();
    if (mayFollowEarlierRejection(row)) {
      return Relation.UNKNOWN;
    }
    if (own.getCounter() != 0
        && other.getCounter() != 0
        && own.getCounter() != other.getCounter()
        && !(own.getDated() && other.getDated())) {
      return compareNumbers(own.getCounter(), other.getCounter());
    }
    Relation relation = compareNumbers(row.getRevision(), current.getSentRevision());
    boolean isIncomparable =
        covers(own, current.getSentRevision()) || covers(other, row.getRevision());
    if ((isIncomparable || relation == Relation.SAME || (isUndated(own) && isUndated(other)))
        && hasExportOrder(own, other)) {
      return hasContent(row, stored -> stored.getRevision() == highestRevision)
          ? Relation.SAME
          : compareNumbers(own.getCurrentAt(), other.getCurrentAt());
    }
    if (relation != Relation.OLDER
        && row.getRevision() < highestRevision
        && hasContent(
            row,
            stored ->
                stored.getRevision() == row.getRevision()
                    && (getShift(row) == 0 || !releases.isFromFirstRelease(stored)))
        && (relation == Relation.NEWER
            || !hasContent(row, stored -> stored.getRevision() == current.getStoredRevision()))) {
      // A later version was already stored above this one.
      return Relation.OLDER;
    }
    if (relation == Relation.SAME
        && isIncomparable
        && row.getRevision() == 0
        && !hasContent(row, stored -> stored.getRevision() == highestRevision)) {
      // One of the two states no fact, and the other has the lowest status.
      return isActive(row) ? Relation.NEWER : Relation.UNKNOWN;
    }
    if (relation == Relation.SAME) {
      return comparePatients(row, current);
    }

    if (isIncomparable) {
      return compareSendings(row, current, relation);
    }
    if (contradictsTimeOrder(row, current, relation)) {
      return Relation.UNKNOWN;
    }
    // Earlier releases accepted revisions from future times, which no correction can outrank.
    if (relation != Relation.OLDER || !isCorrectionOfUnorderedVersion(row, current)) {
      return relation;
    }
    if (isRecreation(row)) {
      return Relation.NEWER;
    }
    boolean followsDeletion =
        listRevisions().stream()
            .filter(stored -> isFinalDeletion(stored, row))
            .anyMatch(deletion ->
                hasContent(row, stored -> stored.getSystemTime() > deletion.getSystemTime()));
    return isRepeat(row) && !followsDeletion ? Relation.OLDER : Relation.UNKNOWN;
  }

  /**
   * Whether other evidence contradicts {@code timeRelation}, the order of two dated versions. This
   * shows a wrong future time that had passed when its version arrived.
   */
  private boolean contradictsTimeOrder(Fact row, LatestVersion current, Relation timeRelation) {
    VersionOrder own = row.getFiling().getOrder();
    VersionOrder other = current.getOrder();
    if (!current.hasOrder() || !hasOwnTime(own) || !hasOwnTime(other)) {
      return false;
    }
    boolean hasOppositeExportOrder =
        own.getCurrentAt() != 0
            && other.getCurrentAt() != 0
            && compareNumbers(other.getCurrentAt(), own.getCurrentAt()) == timeRelation;
    boolean hasHigherCounter = other.getCounter() != 0 && own.getCounter() > other.getCounter();
    return (hasOppositeExportOrder
            || (timeRelation == Relation.OLDER
                && (hasHigherCounter
                    || isPastItsWatermark(row, current)
                    || FutureVersions.precedesOriginal(
                        row, current.getSentRevision(), this::listRevisions))))
        && ((hasOppositeExportOrder && isHiddenByEarlierRelease(row))
            || (!isRedelivery(row)
                && !hasContent(
                    row,
                    stored ->
                        !stored.hasDerivation()
                            && (stored.getRevision() == highestRevision
                                || stored.getRevision() == row.getRevision()))));
  }

  /**
   * Releases up to 0.4.0 stored {@code row} below the latest version without comparing exports or
   * sendings.
   */
  private boolean isHiddenByEarlierRelease(Fact row) {
    return hasContent(row, stored -> releases.predatesReaders(stored.getSystemTime()))
        && !hasContent(row, stored -> stored.getRevision() == highestRevision);
  }

  /**
   * Whether {@code row}, a correction, cannot be a late delivery, because its source has already
   * been complete through its time. The time of {@code current} may then be in a wrong zone.
   */
  private boolean isPastItsWatermark(Fact row, LatestVersion current) {
    long time = row.getFiling().getOrder().getCurrentAt();
    long lead = current.getOrder().getCurrentAt() - time;
    Source source = snapshot.getSource(row.getSourceId());
    return time != 0
        && lead > 0
        && lead <= MAX_ZONE_ERROR_MICROS
        && source.hasWatermark()
        && time <= source.getWatermark()
        && row.getRevision() % SourceZones.REVISIONS_PER_SECOND >= CORRECTION_RANK;
  }

  /** Release 0.1.0 stored a deletion without a time far above every dated version. */
  private boolean isFinalDeletion(Fact stored, Fact row) {
    return !isActive(stored)
        && releases.isFromFirstRelease(stored)
        && row.getFiling().getOrder().getDated()
        && stored.getRevision() / 2 > row.getRevision();
  }

  /** Earlier releases stored the rejection of an undated fill as a cancellation, which is final. */
  private boolean mayFollowEarlierRejection(Fact row) {
    return row.getType() == Fact.Type.MEDICATION_DISPENSE
        && !row.getGroupPrefix().isEmpty()
        && row.getFiling().getTieTo() != 0
        && highestRevision >= row.getFiling().getTieTo()
        && listRevisions().stream()
            .anyMatch(stored ->
                !isActive(stored)
                    && stored.getRevision() == highestRevision
                    && releases.isFromEarlierRelease(stored));
  }

  /** Whether {@code row} was the source's current version after the record's retraction arrived. */
  private boolean isRecreation(Fact row) {
    return isActive(row)
        && listRevisions().stream()
            .filter(stored -> stored.getRevision() == highestRevision)
            .allMatch(stored ->
                !isActive(stored)
                    && stored.getSystemTime() < row.getFiling().getOrder().getCurrentAt());
  }

  private boolean isCorrectionOfUnorderedVersion(Fact row, LatestVersion current) {
    VersionOrder order = row.getFiling().getOrder();
    long statedAt = Math.max(order.getSentAt(), order.getCurrentAt());
    return !current.hasOrder()
        && (order.getDated()
            || row.getFiling().getInstance().getRoleValue() >= RecordInstance.Role.CORRECTION_VALUE)
        && releases.hasUpgraded()
        && listRevisions().stream()
            .anyMatch(stored ->
                stored.getRevision() == highestRevision
                    && releases.isFromEarlierRelease(stored)
                    && (stored.getSystemTime() < statedAt || isFinalDeletion(stored, row)));
  }

  /** Of one revision for two members, the one that was sent later corrects the patient. */
  private Relation comparePatients(Fact row, LatestVersion current) {
    List<String> patientIds =
        Stream.concat(
                entries.getStoredEntry(entryId).getHoldersList().stream()
                    .filter(holder -> holder.getHighestRevision() == current.getStoredRevision())
                    .map(RecordHolders.Holder::getPatientId),
                added.stream()
                    .filter(fact -> fact.getRevision() == current.getStoredRevision())
                    .map(Fact::getPatientId))
            .distinct()
            .toList();
    long sentAt = row.getFiling().getOrder().getSentAt();
    if (!isActive(row)
        || sentAt == 0
        || patientIds.stream()
            .allMatch(id -> snapshot.hasSameHolder(row.getSourceId(), id, row.getPatientId()))
        || (current.getOrder().getSentAt() == 0 && patientIds.contains(row.getPatientId()))) {
      return Relation.SAME;
    }
    // A version without an order is an earlier release's, which may have stored this row below it.
    boolean isSuperseded =
        current.getOrder().getSentAt() == 0
            && listRevisions().stream()
                .anyMatch(stored ->
                    isActive(stored)
                        && stored.getPatientId().equals(row.getPatientId())
                        && getSentRevision(stored, row) == row.getRevision());
    return isSuperseded ? Relation.OLDER : compareNumbers(sentAt, current.getOrder().getSentAt());
  }

  /**
   * The order of sending counts only for new content after an original, since a resend is late too.
   */
  private Relation compareSendings(Fact row, LatestVersion current, Relation revisionRelation) {
    long sentAt = row.getFiling().getOrder().getSentAt();
    long otherSentAt = current.getOrder().getSentAt();
    if (!current.hasOrder()) {
      // An earlier release stored no sending time, but the arrival is its upper bound.
      otherSentAt =
          listRevisions().stream()
              .filter(stored ->
                  stored.getRevision() == highestRevision && releases.isFromEarlierRelease(stored))
              .mapToLong(Fact::getSystemTime)
              .max()
              .stream()
              .filter(arrivedAt -> arrivedAt < sentAt)
              .findAny()
              .orElse(0);
    }
    Relation sending =
        sentAt == 0 || otherSentAt == 0 ? Relation.SAME : compareNumbers(sentAt, otherSentAt);
    if (sending == revisionRelation
        || (sentAt != 0 && sentAt == otherSentAt)
        || (sending == Relation.SAME && revisionRelation == Relation.NEWER)) {
      return revisionRelation;
    }
    Relation rankRelation =
        compareNumbers(
            row.getRevision() % SourceZones.REVISIONS_PER_SECOND,
            current.getSentRevision() % SourceZones.REVISIONS_PER_SECOND);
    if (sending != Relation.SAME && sending == rankRelation && !isRepeat(row)) {
      // One has only a date, and the change was also sent later.
      return sending;
    }
    List<Fact> actives = listRevisions().stream().filter(FactContents::isActive).toList();
    boolean hasOriginal =
        actives.stream().anyMatch(stored -> stored.getRevision() < highestRevision);
    if (revisionRelation == Relation.NEWER) {
      return hasOriginal || actives.stream().map(FactContents::getContent).distinct().count() > 1
          ? Relation.OLDER
          : Relation.NEWER;
    }
    if (hasContent(row, stored -> stored.getRevision() == highestRevision)) {
      return Relation.OLDER;
    }
    if (isRepeat(row)) {
      boolean isEffective =
          actives.stream().anyMatch(stored -> stored.getRevision() == highestRevision);
      boolean wasMisordered = sending == rankRelation && isHiddenByEarlierRelease(row);
      return sending == Relation.NEWER && (isEffective != isActive(row) || wasMisordered)
          ? Relation.UNKNOWN
          : Relation.OLDER;
    }
    if (sending == Relation.NEWER) {
      return hasOriginal ? Relation.NEWER : Relation.UNKNOWN;
    }
    // The first content of a withdrawn record is the version that was withdrawn.
    return actives.isEmpty() ? Relation.OLDER : Relation.UNKNOWN;
  }

  private void addSame(Fact row, LatestVersion current) {
    VersionOrder.Builder order = row.getFiling().getOrder().toBuilder();
    order.setCurrentAt(Math.max(order.getCurrentAt(), current.getOrder().getCurrentAt()));
    if (current.getOrder().getSentAt() != 0
        && current.getOrder().getSentAt() != order.getSentAt()) {
      // A resend does not make a version later, but a further variant does.
      boolean isResend = hasContent(row, stored -> stored.getRevision() == highestRevision);
      if (isResend == (current.getOrder().getSentAt() < order.getSentAt())) {
        order.setSentAt(current.getOrder().getSentAt());
      }
    }
    addLatest(
        row,
        current.getStoredRevision() == highestRevision ? highestRevision : highestRevision + 1,
        order.build());
  }

  private void addOlder(Fact row, LatestVersion current) {
    boolean mayComplete =
        current.getInherits() != Inheritance.INHERITANCE_UNSPECIFIED && !isRedelivery(row);
    boolean isTracked =
        row.getReissueRevision() != 0 || row.getFiling().getRestatementRevision() != 0;
    boolean mayDiffer =
        current.getRenumbered()
            || row.getFiling().getInherits() != Inheritance.INHERITANCE_UNSPECIFIED
            || row.getRevision() >= current.getStoredRevision();
    OptionalLong storedRevision =
        mayDiffer
            ? listRevisions().stream()
                .filter(stored -> getSentRevision(stored, row) == row.getRevision())
                .mapToLong(Fact::getRevision)
                .min()
            : OptionalLong.empty();
    if (current.getStoredRevision() > 0
        && (isTracked || !mayDiffer || (storedRevision.isEmpty() && !hasContent(row, _ -> true)))) {
      addFact(
          renumberRow(
              row,
              Math.min(storedRevision.orElse(row.getRevision()), current.getStoredRevision() - 1)));
    }
    if (mayComplete) {
      listRevisions().reversed().stream()
          .filter(stored ->
              stored.getRevision() == highestRevision
                  && stored.getStatus() != Fact.Status.REASSIGNED)
          .findFirst()
          .flatMap(stored -> PartialVersions.completeStored(stored, row))
          .ifPresent(completed -> {
            addFact(renumberRow(completed, highestRevision + 1));
            setLatest(
                current.toBuilder().setStoredRevision(highestRevision).setRenumbered(true).build());
          });
    }
  }

  private void addLatest(Fact row, long revision, VersionOrder order) {
    addFact(renumberRow(row, revision));
    // A withdrawal from one patient does not end the record.
    if (row.getStatus() != Fact.Status.REASSIGNED) {
      var version = LatestVersion.newBuilder();
      if (row.getFiling().hasClock()) {
        version.setClockZone(row.getFiling().getClock().getZone());
      }
      setLatest(
          version
              .setStoredRevision(revision)
              .setSentRevision(row.getRevision())
              .setOrder(order)
              .setInherits(
                  PartialVersions.isChange(row)
                      ? row.getFiling().getInherits()
                      : Inheritance.INHERITANCE_UNSPECIFIED)
              .setRenumbered(
                  revision != row.getRevision()
                      || getShift(row) != 0
                      || (latest != null && latest.getRenumbered()))
              .build());
    }
  }

  private void setLatest(LatestVersion version) {
    if (!version.equals(latest)) {
      latest = version;
      entries.putEntry(entryId, entries.getEntry(entryId).toBuilder().setLatest(version).build());
    }
  }

  private void addFact(Fact fact) {
    result.add(fact);
    added.add(fact);
    if (revisions != null) {
      revisions.add(fact);
    }
    if (fact.getStatus() != Fact.Status.REASSIGNED) {
      highestRevision = Math.max(highestRevision, fact.getRevision());
    }
  }

  /**
   * {@link Reissues} would take a report for new that an earlier release stored in another form.
   */
  private Fact removeKnownReissue(Fact row) {
    if (row.getReissueRevision() == 0 || !releases.hasUpgraded()) {
      return row;
    }
    for (Fact stored : listRevisions()) {
      if (isActive(stored)
          && releases.isFromFirstRelease(stored)
          && (getShift(row) != 0 || stored.getValidFrom() != row.getValidFrom())
          && (getSentRevision(stored, row) == row.getRevision()
              || Reissues.isSameReport(
                  stored.toBuilder().setValidFrom(row.getValidFrom()).build(), row))) {
        return row.toBuilder().clearReissueRevision().build();
      }
    }
    return row;
  }

  /** Returns the stored revisions, with the retractions of the record's group, and the batch's. */
  private List<Fact> listRevisions() {
    if (revisions == null) {
      revisions =
          new ArrayList<>(
              entries.readRevisions(
                  firstRow.getGroupPrefix().isEmpty()
                      ? List.of(firstRow.getRecordId())
                      : List.of(firstRow.getRecordId(), firstRow.getGroupPrefix())));
      revisions.addAll(added);
    }
    entries.countComparedRevisions(revisions.size());
    return revisions;
  }

  private boolean isRepeat(Fact row) {
    return hasContent(row, _ -> true)
        || listRevisions().stream().anyMatch(stored -> releases.isEarlierReading(stored, row));
  }

  private boolean hasContent(Fact row, Predicate<Fact> filter) {
    Fact content = getContent(row);
    return listRevisions().stream()
        .filter(stored ->
            stored.getStatus() != Fact.Status.REASSIGNED
                || row.getStatus() == Fact.Status.REASSIGNED)
        .filter(filter)
        .anyMatch(
            stored -> getContent(stored).equals(content) || EarlierRows.hasSameInput(stored, row));
  }

  /** Returns the revision of {@code stored} on the scale of {@code row}. */
  private long getSentRevision(Fact stored, Fact row) {
    if (latest != null && stored.getRevision() == latest.getStoredRevision()) {
      return latest.getSentRevision();
    }
    if (getShift(row) == 0 || !releases.isFromFirstRelease(stored)) {
      return stored.getRevision();
    }
    return stored.getRevision() - getShift(row);
  }

  /** Returns what release 0.1.0 added to the revisions of the row's source. */
  private static long getShift(Fact row) {
    return row.getFiling().getEarlierReading().hasRevision()
        ? row.getFiling().getEarlierReading().getRevision() - row.getRevision()
        : 0;
  }

  private static Fact renumberRow(Fact row, long revision) {
    return revision == row.getRevision() ? row : row.toBuilder().setRevision(revision).build();
  }

  /** Whether a version has neither a time nor a number, so that only its status ranks it. */
  private static boolean isUndated(VersionOrder order) {
    return order.getTo() != 0
        && order.getCounter() == 0
        && order.getSentAt() == 0
        && !order.getDated();
  }

  /** Whether the revision comes from a time in the version, and not from that of its message. */
  private static boolean hasOwnTime(VersionOrder order) {
    return order.getDated() || (order.getTo() == 0 && order.getSentAt() == 0);
  }

  private static boolean hasExportOrder(VersionOrder own, VersionOrder other) {
    return own.getCurrentAt() != 0
        && other.getCurrentAt() != 0
        && own.getCurrentAt() != other.getCurrentAt();
  }

  private static boolean covers(VersionOrder order, long revision) {
    return order.getFrom() <= revision && revision < order.getTo();
  }

  private static Relation compareNumbers(long own, long other) {
    return own == other ? Relation.SAME : own < other ? Relation.OLDER : Relation.NEWER;
  }
}
