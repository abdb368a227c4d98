package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.patient.matching.MatchPolicy;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Slice;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the log's broadcast parts. One thread applies; any thread may read as of a
 * system time up to that of {@link #getPosition}.
 *
 * <p>For each admitted entry with a broadcast part, call {@link #applyChange}, commit the writes,
 * then call {@link #advancePosition}. For other entries call only {@link #advancePosition}, which
 * may skip positions.
 */
public final class Catalog {
  private static final byte[] ARCHIVE_PROGRESS_KEY = Keys.encode("archive");

  private final KeyValueReader reader;
  private final int partitionCount;
  private final Function<String, RuleBundle> compiler;
  private final Suspensions suspensions = new Suspensions();
  private final LostIntervals lostIntervals;
  private final Directory directory;
  private final MergedIdFilter mergedIdFilter;
  private final MatchIndexes matchIndexes;
  private final UnlinkedPatientIndex unlinkedPatients;
  private final IndexBuilds indexBuilds;
  private final Schedule schedule;
  private final Credentials credentials;
  private final ReviewIndex reviewIndex;
  private final Quarantine quarantine;
  private final DisputeIndex disputes;
  private final Environments environments;
  private final AppliedRequests appliedRequests;
  private final SplitLeases splitLeases = new SplitLeases();
  private volatile Position position;
  private @Nullable CatalogChange unpublished;

  /** Opens a catalog whose store holds the entries up to {@code position}. */
  public Catalog(
      KeyValueReader reader,
      Position position,
      int partitionCount,
      Function<String, RuleBundle> compiler,
      CacheSizes cacheSizes) {
    this.reader = reader;
    this.position = position;
    this.partitionCount = partitionCount;
    this.compiler = compiler;
    lostIntervals = new LostIntervals(reader);
    directory = new Directory(reader, cacheSizes);
    matchIndexes =
        new MatchIndexes(
            reader,
            directory,
            asOf -> MatchPolicy.getVersion(getEnvironments().get(asOf).engineVersion()),
            position.systemTime(),
            cacheSizes);
    unlinkedPatients = new UnlinkedPatientIndex(reader, directory);
    indexBuilds = new IndexBuilds(reader);
    schedule = new Schedule(reader, directory, position.systemTime(), cacheSizes);
    reviewIndex = new ReviewIndex(reader);
    credentials = new Credentials(reader, cacheSizes);
    quarantine = new Quarantine(reader, new LatentItems(reader, directory));
    disputes = new DisputeIndex(reader, quarantine);
    appliedRequests = new AppliedRequests(reader);
    environments =
        new Environments(reader, quarantine, lostIntervals, compiler, position.systemTime());
    mergedIdFilter =
        new MergedIdFilter(
            VersionedTable.of(reader, Table.MEMBERS, Member.parser()), this::hasUnindexedMerges);
  }

  /** Whether a source existed before engine version 3, which began to index its merges. */
  private boolean hasUnindexedMerges() {
    long time =
        Math.min(
            environments.findStartTime(EngineFeature.INDEXED_MERGES) - 1, position.systemTime());
    return !environments.get(time).sources().isEmpty();
  }

  public MergedIdFilter getMergedIdFilter() {
    return mergedIdFilter;
  }

  public void applyChange(long systemTime, CatalogChange change, KeyValueWriter writer) {
    lostIntervals.applyChange(change, systemTime, writer);
    KeyValueWriter historyWriter =
        !environments.get(position.systemTime()).isEnabled(EngineFeature.ARCHIVED_CATALOG_HISTORY)
            ? writer
            : new HistoryArchiver(
                reader, writer, systemTime, HistoryArchiver.DIRECTORY_AND_SCHEDULE_TABLES);
    int engineVersion = environments.get(systemTime).engineVersion();
    mergedIdFilter.addIds(change, engineVersion);
    directory.applyChange(change, systemTime, engineVersion, historyWriter);
    schedule.applyVisits(change.getVisitsList(), systemTime, historyWriter);
    schedule.applyIdentityChange(change);
    reviewIndex.applyChange(change, systemTime, engineVersion, writer);
    credentials.applyChange(change, systemTime, writer);
    environments.applyChange(change, systemTime, writer);
    appliedRequests.applyChange(change, systemTime, writer);
    splitLeases.applyChange(change, systemTime);
    if (change.hasArchiveProgress()) {
      writer.put(
          Table.ARCHIVE_PROGRESS,
          ARCHIVE_PROGRESS_KEY,
          ArchiveProgresses.selectCurrent(readArchiveProgress(), change.getArchiveProgress())
              .toByteArray());
    }
    UnclassifiedCodeHistory.applyChange(change, systemTime, writer);
    var slices = new TreeMap<Integer, Slice.Builder>();
    Environment environment = environments.get(systemTime);
    List<HolderFacts> routed =
        directory.routeFacts(change.getUnroutedFactsList(), systemTime, environment);
    if (environment.isEnabled(EngineFeature.PATIENT_MATCHING)) {
      matchIndexes.applyChange(
          change,
          Lists.transform(routed, HolderFacts::getHolder),
          systemTime,
          environment.engineVersion(),
          new HistoryArchiver(reader, writer, systemTime, HistoryArchiver.STRONG_ID_TABLES));
      unlinkedPatients.applyChange(change, routed, systemTime, writer);
      indexBuilds.applyChange(change, systemTime, writer);
      change.getRefusalCountsList().forEach(count -> RefusalCounts.put(count, writer));
    }
    for (HolderFacts facts : routed) {
      slices
          .computeIfAbsent(getPartition(facts.getHolder()), _ -> Slice.newBuilder())
          .addFacts(facts);
    }
    slices.forEach((partition, slice) ->
        writer.put(
            Table.ROUTED_FACTS,
            encodeRoutedKey(systemTime, partition),
            slice.build().toByteArray()));
    unpublished = change;
  }

  /** Publishes that the store holds every entry up to {@code applied}. */
  public void advancePosition(Position applied) {
    if (unpublished != null) {

      directory.invalidateCache(unpublished);
      credentials.invalidateCache(unpublished);
      unpublished = null;
    }
    position = applied;
  }

  public Position getPosition() {
    return position;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public int getPartition(String id) {
    return Keys.getPartition(id, partitionCount);
  }

  /** Compiles a bundle with the engine that apply uses. */
  public RuleBundle compileRules(String text) {
    return compiler.apply(text);
  }

  public Suspensions getSuspensions() {
    return suspensions;
  }

  /** Returns the latest value, which has no history. */
  public ArchiveProgress readArchiveProgress() {
    byte[] stored = reader.get(Table.ARCHIVE_PROGRESS, ARCHIVE_PROGRESS_KEY);
    return stored == null
        ? ArchiveProgress.getDefaultInstance()
        : Messages.parse(ArchiveProgress.parser(), stored);
  }

  public LostIntervals getLostIntervals() {
    return lostIntervals;
  }

  public Directory getDirectory() {
    return directory;
  }

  public UnclassifiedCodeHistory getUnclassifiedCodes() {
    return new UnclassifiedCodeHistory(reader);
  }

  public ProbableMatches getProbableMatches() {
    return matchIndexes.getProbableMatches();
  }

  public UnlinkedPatientIndex getUnlinkedPatients() {
    return unlinkedPatients;
  }

  public MatchIndexes getMatchIndexes() {
    return matchIndexes;
  }

  public RefusalCounts getRefusalCounts() {
    return new RefusalCounts(reader);
  }

  public IndexBuilds getIndexBuilds() {
    return indexBuilds;
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public ReviewIndex getReviewIndex() {
    return reviewIndex;
  }

  public Credentials getCredentials() {
    return credentials;
  }

  public DisputeIndex getDisputes() {
    return disputes;
  }

  public Quarantine getQuarantine() {
    return quarantine;
  }

  public AppliedRequests getAppliedRequests() {
    return appliedRequests;
  }

  public SplitLeases getSplitLeases() {
    return splitLeases;
  }

  public Environments getEnvironments() {
    return environments;
  }

  /** Returns the facts that the entry at {@code systemTime} routed to {@code partition}. */
  public List<HolderFacts> getRoutedFacts(long systemTime, int partition) {
    byte[] slice = reader.get(Table.ROUTED_FACTS, encodeRoutedKey(systemTime, partition));
    return slice == null ? List.of() : Messages.parse(Slice.parser(), slice).getFactsList();
  }

  private static byte[] encodeRoutedKey(long systemTime, int partition) {
    return Keys.append(Keys.encode(systemTime), partition);
  }
}
