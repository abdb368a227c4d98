package com.cireda.ledger.service.records.events;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Environments;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.LatestVersion;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.SentRow;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.SentRows;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.legacy.EncodedEvents;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Starts a row log from the effective revisions of the records that were stored without their rows.
 */
public final class RecordSeeds {
  private static final Pattern ID_SUFFIX = Pattern.compile("~[\\w-]{12}$");
  private static final String LOCAL_SYSTEM_PREFIX = "urn:cireda:local:";
  private static final long MAX_CLOCK_LEAD_SECONDS = TimeUnit.HOURS.toSeconds(26);

  /** Release 0.1.0 stored these as allergens, and later ones did outside ADT messages. */
  private static final Pattern ALLERGY_DENIAL =
      Pattern.compile("(?i)NKD?A|no known (drug )?allerg(y|ies)|716186003|160244002|409137002");

  /** The rows that stand for stored records, and the highest revision of each record. */
  public record Seeds(List<SentRow> rows, List<Fact> highestRevisions) {}

  private final Snapshot snapshot;
  private final String sourceId;
  private final RecordEntries entries;
  private final SourceZones zones;
  private final boolean isUpgraded;
  private final Map<String, List<String>> orderIdsByPatientId = new HashMap<>();

  public RecordSeeds(Snapshot snapshot, String sourceId, RecordEntries entries, SourceZones zones) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    this.entries = entries;
    this.zones = zones;
    Environments environments = snapshot.catalog().getEnvironments();
    isUpgraded =
        environments
            .get(Math.min(environments.findStartTime(EngineFeature.ROW_LOGS) - 1, snapshot.asOf()))
            .sources()
            .containsKey(sourceId);
  }

  /** Returns the content of {@code stored} as a row of the ledger's own. */
  public static Fact.Builder createSyntheticRow(
      RowLogId logId, Fact stored, RecordEvent.Action action) {
    Fact.Builder row = stored.toBuilder().clearSystemTime().clearDerivation();
    row.getFilingBuilder()
        .getInstanceBuilder()
        .setBaseId(removeSuffix(stored.getRecordId(), logId));
    row.getFilingBuilder()
        .getEventBuilder()
        .setKind(logId.kind())
        .setAction(action)
        .setListId(logId.isList() ? logId.baseId() : "")
        .setSynthetic(true);
    return row;
  }

  private static String removeSuffix(String recordId, RowLogId logId) {
    return logId.baseId()
        + ID_SUFFIX.matcher(recordId.substring(logId.baseId().length())).replaceFirst("");
  }

  /**
   * Reads the records of a log that has no rows yet.
   *
   * @param patientId the patient of the log, or empty text if it may have several
   * @param newRows show how the source states its times
   */
  public Seeds readSeeds(RowLogId logId, String patientId, List<Fact> newRows) {
    var recordIds = new LinkedHashSet<>(List.of(logId.baseId()));
    entries
        .getStoredEntry(logId.baseId())
        .getInstancesList()
        .forEach(instance -> recordIds.add(logId.baseId() + instance.getStoredSuffix()));
    newRows.stream()
        .map(Fact::getRecordId)
        .filter(id -> logId.isList() && id.startsWith(logId.baseId()))
        .forEach(recordIds::add);
    entries.loadEntries(List.copyOf(recordIds));
    List<Fact> revisions =
        logId.isList() && isUpgraded && !patientId.isEmpty()
            ? entries.readPrefix(new RecordKey(sourceId, patientId, logId.baseId()))
            : entries.readRevisions(recordIds);
    if (revisions.isEmpty()
        && isUpgraded
        && snapshot.getSource(sourceId).getKind() == Source.Kind.CLAIMS) {
      // Its directory lacks the records of earlier releases.
      revisions =
          entries.readRecords(
              newRows.stream()
                  .map(row -> new RecordKey(sourceId, row.getPatientId(), logId.baseId()))
                  .distinct()
                  .toList());
    }
    entries.loadEntries(
        revisions.stream()
            .map(Fact::getRecordId)
            .flatMap(id -> Stream.of(id, removeSuffix(id, logId)))
            .toList());
    Fact sample = newRows.isEmpty() ? Fact.getDefaultInstance() : newRows.getFirst();
    var rows = new ArrayList<SentRow>();
    findListRetraction(revisions)
        .ifPresent(retraction ->
            rows.add(createSeed(logId, retraction, RecordEvent.Action.CLEAR, 0, sample)));
    var highestById = new LinkedHashMap<String, Fact>();
    for (RecordHistory history : replayRevisions(revisions)) {
      List<Fact> variants = listVariants(history, revisions);
      variants.forEach(
          variant -> highestById.merge(variant.getRecordId(), variant, RecordSeeds::selectHighest));
      if (history.getRevisions().stream()
              .anyMatch(stored ->
                  stored.getStatus() == Fact.Status.REASSIGNED
                      && stored.getRevision() == variants.getFirst().getRevision())
          && history.isWithdrawn()) {
        continue; // The number may have been used again, so a repeat restores this record.
      }
      history.getRevisions().stream()
          .filter(stored ->
              !logId.isList()
                  && FactContents.isActive(stored)
                  && stored.getRevision() < EncodedEvents.TIER)
          .min(Comparator.comparingLong(Fact::getRevision))
          .ifPresent(original ->
              rows.add(createSeed(logId, original, RecordEvent.Action.START, rows.size(), sample)));
      int offset = rows.size();
      RecordEvent.Action action =
          logId.isList() && isRestoredByList(variants.getFirst(), history, revisions)
              ? RecordEvent.Action.MENTION
              : RecordEvent.Action.SEED;
      variants.stream()
          .filter(variant -> !variant.getPrefix() && !isAllergyDenial(variant))
          .forEach(variant -> rows.add(createSeed(logId, variant, action, offset, sample)));
    }
    return new Seeds(rows, List.copyOf(highestById.values()));
  }

  /**
   * Finds the orders of the patient of {@code row} that an earlier release stored with {@code
   * filler}, which it did not index.
   */
  public List<String> findOrdersByFiller(Fact row, String filler) {
    if (!isUpgraded) {
      return List.of();
    }
    return orderIdsByPatientId.computeIfAbsent(row.getPatientId(), this::loadOrderIds).stream()
        .filter(recordId -> hasFiller(recordId, filler))
        .toList();
  }

  /**
   * Lists the HL7 orders of the patient of {@code row} that had not ended at its time, and that an
   * earlier release stored without a filler's number.
   */
  public List<Fact> listUnlabelledOrders(Fact row) {
    if (!isUpgraded) {
      return List.of();
    }
    long time = TimeUnit.SECONDS.toMicros(row.getFiling().getClock().getSecond());
    return orderIdsByPatientId.computeIfAbsent(row.getPatientId(), this::loadOrderIds).stream()
        .filter(recordId -> recordId.contains("RXE/") && listLabels(recordId).isEmpty())
        .flatMap(recordId ->
            findEffective(RowLogId.of(row.toBuilder().setRecordId(recordId).build()), recordId)
                .stream())
        .filter(order ->
            FactContents.isActive(order)
                && order.getPatientId().equals(row.getPatientId())
                && (!order.hasValidTo() || order.getValidTo() > time))
        .limit(RecordLimits.MAX_REPORT_COUNT)
        .toList();
  }

  private List<String> listLabels(String recordId) {
    return entries.getStoredEntry(recordId).getInstancesList().stream()
        .map(RecordInstance::getLabel)
        .filter(label -> !label.isEmpty())
        .toList();
  }

  /** A filler's number was the label of an order with a placer's number, and otherwise its id. */
  private boolean hasFiller(String recordId, String filler) {
    List<String> labels = listLabels(recordId);
    return labels.isEmpty()
        ? recordId.endsWith('/' + filler)
        : labels.stream().anyMatch(filler::equalsIgnoreCase);
  }

  private List<String> loadOrderIds(String patientId) {
    long upgradeTime = snapshot.catalog().getEnvironments().findStartTime(EngineFeature.ROW_LOGS);
    List<String> recordIds =
        snapshot.readChart(
            snapshot.getHolder(sourceId, patientId),
            chart ->
                Streams.stream(chart.parseBlocks(snapshot.asOf()))
                    .flatMap(block ->
                        block.getFactsList().stream()
                            .filter(fact ->
                                (fact.getSystemTime() == 0
                                        ? block.getSystemTime()
                                        : fact.getSystemTime())
                                    < upgradeTime))
                    .filter(fact ->
                        fact.getType() == Fact.Type.MEDICATION_ORDER
                            && fact.getSourceId().equals(sourceId)
                            && fact.getPatientId().equals(patientId))
                    .map(fact -> ID_SUFFIX.matcher(fact.getRecordId()).replaceFirst(""))
                    .distinct()
                    .toList());
    entries.loadEntries(recordIds);
    return recordIds;
  }

  private static boolean isAllergyDenial(Fact stored) {
    return stored.getType() == Fact.Type.ALLERGY
        && Stream.of(stored.getCode(), stored.getDisplay())
            .anyMatch(ALLERGY_DENIAL.asMatchPredicate());
  }

  /** Returns an effective variant of a loaded record, or else the revision that withdraws it. */
  public Optional<Fact> findEffective(RowLogId logId, String recordId) {
    List<Fact> revisions =
        entries.readRevisions(new LinkedHashSet<>(List.of(logId.baseId(), recordId)));
    return replayRevisions(revisions).stream()
        .flatMap(history -> listVariants(history, revisions).stream())
        .filter(fact -> fact.getRecordId().equals(recordId))
        .max(Comparator.comparingLong(Fact::getRevision).thenComparing(FactContents::isActive));
  }

  /**
   * Several variants become one that equals no reading, so that each is stored as a record of its
   * own.
   */
  private static Fact selectHighest(Fact first, Fact second) {
    Fact.Builder highest = (FactContents.isActive(first) ? first : second).toBuilder();
    if (FactContents.isActive(first) && FactContents.isActive(second)) {
      highest.clearCode();
    }
    return highest.setRevision(Math.max(first.getRevision(), second.getRevision())).build();
  }

  private Collection<RecordHistory> replayRevisions(List<Fact> revisions) {
    List<ChartBlock> blocks =
        revisions.stream()
            .sorted(Comparator.comparingLong(Fact::getSystemTime))
            .map(fact ->
                ChartBlock.newBuilder().setSystemTime(fact.getSystemTime()).addFacts(fact).build())
            .toList();
    return Timeline.ofBlocks(blocks, _ -> true, snapshot.getEnvironment().engineVersion())
        .getRecords()
        .values();
  }

  private static List<Fact> listVariants(RecordHistory history, List<Fact> revisions) {
    List<Fact> effective = history.listEffective();
    if (!effective.isEmpty()) {
      return effective;
    }
    Fact own = history.getRevisions().getFirst();
    Fact withdrawal =
        Stream.concat(history.getRevisions().stream(), findListRetraction(revisions).stream())
            .max(Comparator.comparingLong(Fact::getRevision))
            .orElseThrow();
    return List.of(
        withdrawal.toBuilder()
            .setRecordId(own.getRecordId())
            .setPrefix(own.getPrefix())
            .setStatus(Fact.Status.RETRACTED)
            .build());
  }

  /**
   * Release 0.3.0 let a list restore a deleted entry beside the active one of its allergen. Such a
   * revision is the list's own row, so the reducer assigns it again.
   */
  private static boolean isRestoredByList(
      Fact stored, RecordHistory history, List<Fact> revisions) {
    return FactContents.isActive(stored)
        && stored.getType() == Fact.Type.ALLERGY
        && stored.getRevision() > EncodedEvents.TIER
        && stored.getRevision() % SourceZones.REVISIONS_PER_SECOND == 1
        && Stream.concat(history.getRevisions().stream(), findListRetraction(revisions).stream())
            .filter(earlier -> earlier.getRevision() < stored.getRevision())
            .max(Comparator.comparingLong(Fact::getRevision))
            .filter(previous -> !FactContents.isActive(previous))
            .isPresent();
  }

  private static Optional<Fact> findListRetraction(List<Fact> revisions) {
    return revisions.stream()
        .filter(Fact::getPrefix)
        .max(Comparator.comparingLong(Fact::getRevision));
  }

  private SentRow createSeed(
      RowLogId logId, Fact stored, RecordEvent.Action action, int offset, Fact sample) {
    Fact.Builder row = createSyntheticRow(logId, stored, action);
    Filing.Builder filing = row.getFilingBuilder();
    filing.getDeliveryBuilder().setOffset(offset);
    RecordHolders entry = entries.getStoredEntry(stored.getRecordId());
    LatestVersion latest = entry.getLatest();
    filing
        .getClockBuilder()
        .setSecond(findRecordedSecond(stored, latest, sample))
        .setZone(
            latest.hasClockZone()
                ? latest.getClockZone()
                : sample.getFiling().getClock().getZone());
    Fact restatement = entry.getRestatement();
    if (logId.isList()
        && FactContents.isActive(stored)
        && restatement.getRevision() >= stored.getRevision()) {
      filing.getClockBuilder().setSecond(EncodedEvents.decodeSecond(restatement.getRevision()));
      filing.getEventBuilder().setListed(findOmissionItem(restatement).isEmpty());
    }
    if (logId.kind() == RecordEvent.Kind.ORDER
        && stored.getRevision() >= EncodedEvents.TIER
        && stored.getSystemTime()
            < snapshot
                .catalog()
                .getEnvironments()
                .findStartTime(EngineFeature.RELEASE_0_3_WRITES)) {
      // Those releases gave a change its own time as the order's start.
      filing.setInherits(Inheritance.START);
    }
    RecordInstance.Builder instance = filing.getInstanceBuilder();
    if (logId.kind() == RecordEvent.Kind.ORDER
        && (stored.getRevision() < EncodedEvents.TIER || stored.getReissueRevision() != 0)) {
      instance.setRole(RecordInstance.Role.ORIGINAL);
    }
    if (stored.getType() == Fact.Type.ALLERGY
        && stored.getSystem().startsWith(LOCAL_SYSTEM_PREFIX)) {
      instance.setLabel(stored.getDisplay());
    }
    entries.getStoredEntry(instance.getBaseId()).getInstancesList().stream()
        .filter(known ->
            action != RecordEvent.Action.MENTION
                || known.getRole() == RecordInstance.Role.PROVISIONAL)
        .filter(
            known -> stored.getRecordId().equals(instance.getBaseId() + known.getStoredSuffix()))
        .forEach(known ->
            instance.mergeFrom(
                RecordInstance.newBuilder()
                    .setId(known.getId())
                    .setLabel(known.getLabel())
                    .build()));
    return SentRows.createRow(
        row.build(), zones.findZone(stored.getSystemTime()), List.of(), List.of());
  }

  private long findRecordedSecond(Fact stored, LatestVersion latest, Fact sample) {
    long second = EncodedEvents.decodeSecond(stored.getRevision());
    if (latest.getStoredRevision() == stored.getRevision()) {
      second =
          Math.max(
              EncodedEvents.decodeSecond(latest.getSentRevision()),
              TimeUnit.MICROSECONDS.toSeconds(latest.getOrder().getCurrentAt()));
    } else if (sample.getFiling().getEarlierReading().hasRevision()
        && stored.getSystemTime()
            < snapshot
                .catalog()
                .getEnvironments()
                .findStartTime(EngineFeature.RELEASE_0_2_WRITES)) {
      // Release 0.1.0 ignored the offset in a message's header.
      second -=
          EncodedEvents.decodeSecond(sample.getFiling().getEarlierReading().getRevision())
              - EncodedEvents.decodeSecond(sample.getRevision());
    }
    // Earlier releases accepted times in the future.
    long arrivalSecond = TimeUnit.MICROSECONDS.toSeconds(stored.getSystemTime());
    return second > arrivalSecond + MAX_CLOCK_LEAD_SECONDS ? arrivalSecond : second;
  }

  /**
   * Finds the open item with which release 0.3.0 disputed an omitted record that {@code row} states
   * again.
   */
  public Optional<String> findDecidedItemId(Fact row) {
    Fact restatement = entries.getStoredEntry(row.getRecordId()).getRestatement();
    return restatement.getRevision() != 0
            && EncodedEvents.decodeSecond(restatement.getRevision())
                < row.getFiling().getClock().getSecond()
        ? findOmissionItem(restatement)
            .filter(item -> item.getResolution().isEmpty())
            .map(QuarantineItem::getQuarantineId)
        : Optional.empty();
  }

  private Optional<QuarantineItem> findOmissionItem(Fact restatement) {
    String itemId =
        "omitted-"
            + Keys.computeDigest(restatement.getRecordId() + '\0' + restatement.getRevision());
    return Optional.ofNullable(
        snapshot.catalog().getQuarantine().get(sourceId, itemId, snapshot.asOf()));
  }
}
