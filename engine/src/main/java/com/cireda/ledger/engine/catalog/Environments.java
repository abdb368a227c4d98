package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourceProgress;
import java.lang.ref.SoftReference;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** The {@link Environment} of each system time: its sources, rules and engine version. */
public final class Environments {
  /** Enough for a lagging replica's replay; older times are read from the store. */
  private static final int RECENT_COUNT = 4096;

  private static final int MAX_PERIOD_COUNT = 1024;

  /** An environment that holds for {@code startTime <= asOf < endTime}. */
  private record Period(Environment environment, long startTime, long endTime) {}

  private final KeyValueReader reader;
  private final Quarantine quarantine;
  private final DisputeIndex disputes;
  private final CodeTables codeTables;
  private final EngineVersions engineVersions;
  private final RuleHistory ruleHistory;
  private final TimeZoneHistory timeZones;
  private final SourceWriter sourceWriter;
  private final ConcurrentNavigableMap<Long, Environment> recent = new ConcurrentSkipListMap<>();

  /**
   * After a restart, every slice that is older than the catalog's last flush needs one of these.
   */
  private final ConcurrentNavigableMap<Long, SoftReference<Period>> olderPeriods =
      new ConcurrentSkipListMap<>();

  private volatile Period latest;
  private volatile long invalidatedAt;

  Environments(
      KeyValueReader reader,
      Quarantine quarantine,
      LostIntervals lostIntervals,
      Function<String, RuleBundle> compiler,
      long systemTime) {
    this.reader = reader;
    this.quarantine = quarantine;
    disputes = new DisputeIndex(reader, quarantine);
    codeTables = new CodeTables(reader, compiler);
    engineVersions = new EngineVersions(reader);
    ruleHistory = new RuleHistory(reader, compiler, codeTables, engineVersions);
    timeZones = new TimeZoneHistory(reader, engineVersions, recent);
    sourceWriter = new SourceWriter(quarantine, disputes, lostIntervals, engineVersions);
    latest = new Period(loadPeriod(systemTime).environment(), systemTime, Long.MAX_VALUE);
    recent.put(systemTime, latest.environment());
    invalidatedAt = systemTime;
  }

  /** Reads the latest engine version of a catalog's store, and compiles no rules. */
  public static int readEngineVersion(KeyValueReader reader, long asOf) {
    return new EngineVersions(reader).findVersion(asOf);
  }

  /**
   * Returns a time at or after the last rule activation and source recovery. It differs between
   * nodes, so apply may use it only to skip a check that would find nothing.
   */
  public long getInvalidatedAt() {
    return invalidatedAt;
  }

  public CodeTables getCodeTables() {
    return codeTables;
  }

  public RuleHistory getRuleHistory() {
    return ruleHistory;
  }

  public TimeZoneHistory getTimeZones() {
    return timeZones;
  }

  public Environment get(long asOf) {
    Period current = latest;
    if (asOf >= current.startTime()) {
      return current.environment();
    }
    var entry = recent.floorEntry(asOf);
    return entry == null ? getOlder(asOf) : entry.getValue();
  }

  private Environment getOlder(long asOf) {
    var entry = olderPeriods.floorEntry(asOf);
    Period cached = entry == null ? null : entry.getValue().get();
    if (cached != null && asOf < cached.endTime()) {
      return cached.environment();
    }
    // Read first: the store has every change before this time, and perhaps no later one yet.
    long recentStartTime = recent.firstKey();
    Period period = loadPeriod(asOf);
    if (olderPeriods.size() >= MAX_PERIOD_COUNT) {
      olderPeriods.clear();
    }
    olderPeriods.put(
        period.startTime(),
        new SoftReference<>(
            new Period(
                period.environment(),
                period.startTime(),
                Math.min(period.endTime(), recentStartTime))));
    return period.environment();
  }

  void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    Environment before = get(systemTime);
    Environment after = before;
    if (change.getEngineVersion() > before.engineVersion()) {
      writer.put(
          Table.ENGINE_VERSIONS, Keys.encode(systemTime), Keys.encode(change.getEngineVersion()));
      after = after.withEngineVersion(change.getEngineVersion());
      disputes.applyUpgrade(before, after, systemTime, writer);
    }
    if (change.hasSource()) {
      after = sourceWriter.registerSource(after, change.getSource(), systemTime, writer);
    }
    if (change.getRestoredBackupTime() != 0 && after.isEnabled(EngineFeature.RESTORE_HOLDS)) {
      after = sourceWriter.holdWatermarks(after, systemTime, writer);
    }
    for (SourceProgress progress :
        change.hasProgress() ? List.of(change.getProgress()) : change.getSplitProgressList()) {
      Source source =
          sourceWriter.applyProgress(
              after,
              quarantine.getLatentItems().deferItems(progress, systemTime, writer),
              systemTime,
              writer);
      if (progress.getEndsPendingScope() && source.getScope() == Source.Scope.PENDING) {
        source = source.toBuilder().setScope(Source.Scope.ALL).build();
        invalidatedAt = systemTime;
      }
      after = sourceWriter.putSource(after, source, systemTime, writer);
      if (Freshness.isBehind(
              before.sources().getOrDefault(source.getSourceId(), source), systemTime)
          && !Freshness.isBehind(source, systemTime)) {
        invalidatedAt = systemTime;
      }
    }
    if (after.isEnabled(EngineFeature.LATENT_ITEMS)) {
      for (SourceProgress opening :
          quarantine.getLatentItems().listOpenings(change.getLinksList())) {
        after =
            sourceWriter.putSource(
                after,
                sourceWriter.applyProgress(after, opening, systemTime, writer),
                systemTime,
                writer);
      }
    }
    if (change.hasStagedRules()) {
      codeTables.applyStaging(change.getStagedRules(), writer);
    }
    // Caches, memos and evaluations are keyed by the activation time, so this invalidates them all.
    boolean changesEvaluation =
        after.engineVersion() > before.engineVersion()
            && after.isEnabled(EngineFeature.REACTIVATION_ON_UPGRADE)
            && after.rulesActivatedAt() != 0;
    if (!change.getRuleBundle().isEmpty() || change.hasCodeTables() || changesEvaluation) {
      after = ruleHistory.activateRules(after, change, systemTime, writer);
    }
    if (!after.equals(before)) {
      if (change.hasSource() || after.rulesActivatedAt() == systemTime) {
        invalidatedAt = systemTime;
      }
      recent.put(systemTime, after);
      latest = new Period(after, systemTime, Long.MAX_VALUE);
      // Only the last two activations keep their code tables in memory.
      while (recent.size() > RECENT_COUNT
          || (after.rulesActivatedAt() == systemTime
              && recent.firstKey() < before.rulesActivatedAt())) {
        recent.pollFirstEntry();
      }
    }
  }

  /** Returns the system time of the upgrade from 0.1.0, if that release registered the source. */
  public OptionalLong findUpgradeTime(String sourceId) {
    long time = findStartTime(EngineFeature.RELEASE_0_2_WRITES);
    byte[] from = Keys.encode(sourceId);
    return reader.scan(Table.SOURCES, from, Keys.append(from, time), 1, false).isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(time);
  }

  /**
   * Returns the system time of the first entry with {@code feature}, or {@link Long#MAX_VALUE} if
   * the store has none.
   */
  public long findStartTime(EngineFeature feature) {
    return engineVersions.findStartTime(feature.getVersion());
  }

  /** As {@link #findStartTime}, for the engine version of this build. */
  public long findLatestVersionStartTime() {
    return engineVersions.findStartTime(EngineFeature.LATEST_VERSION);
  }

  /**
   * Returns whether 0.1.0 decided {@code asOf} and the cluster then skipped 0.2.0. Such answers
   * keep their form, without the fields that 0.2.0 added to them.
   */
  public boolean hasFirstReleaseForm(long asOf) {
    return !get(asOf).isEnabled(EngineFeature.RECORDED_ENGINE_VERSIONS)
        && findStartTime(EngineFeature.RELEASE_0_2_WRITES)
            == findStartTime(EngineFeature.RELEASE_0_3_WRITES);
  }

  private Period loadPeriod(long asOf) {
    long activatedAt = ruleHistory.findActivationTime(asOf);
    long startTime = activatedAt;
    long endTime =
        TimedRows.findFirstTime(reader, Table.RULE_BUNDLES, Keys.encode(asOf + 1), Keys.LAST);
    endTime =
        Math.min(
            endTime,
            TimedRows.findFirstTime(
                reader, Table.ENGINE_VERSIONS, Keys.encode(asOf + 1), Keys.LAST));
    int engineVersion = engineVersions.findVersion(asOf);
    if (EngineFeature.RECORDED_ENGINE_VERSIONS.isEnabledIn(engineVersion)) {
      startTime = Math.max(startTime, engineVersions.findStartTime(engineVersion));
    }
    var sources = new TreeMap<String, Source>();
    for (Row row : reader.scan(Table.SOURCE_IDS, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)) {
      byte[] boundary = Keys.append(row.key(), asOf + 1);
      List<Row> latest = reader.scan(Table.SOURCES, row.key(), boundary, 1, true);
      Source source = Messages.parseFirst(Source.parser(), latest);
      if (source != null) {
        sources.put(source.getSourceId(), source);
        startTime = Math.max(startTime, TimedRows.decodeTime(latest.getFirst()));
      }
      endTime =
          Math.min(
              endTime,
              TimedRows.findFirstTime(
                  reader, Table.SOURCES, boundary, Keys.getPrefixEnd(row.key())));
    }
    var environment =
        new Environment(
            Collections.unmodifiableSortedMap(sources),
            ruleHistory.getRules(activatedAt),
            activatedAt,
            engineVersion);
    return new Period(environment, startTime, endTime);
  }
}
