package com.cireda.ledger.core.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.model.SourceProgress;
import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.rules.RuleBundles;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.terminology.Vocabulary;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Sets;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The history of sources, watermarks, rule bundles and code tables. */
public final class Environments {
  /** Enough for a lagging replica's replay; older times are read from the store. */
  private static final int RECENT_COUNT = 4096;

  private static final int MAX_PERIOD_COUNT = 1024;

  /** Each bundle retains its drug table and code maps, which can take over 100 MB. */
  private static final int MAX_OLDER_BUNDLE_COUNT = 8;

  /** An environment that holds for {@code startTime <= asOf < endTime}. */
  private record Period(Environment environment, long startTime, long endTime) {}

  private final KeyValueReader reader;
  private final Quarantine quarantine;
  private final DisputeIndex disputes;
  private final LostIntervals lostIntervals;
  private final Function<String, RuleBundle> compiler;
  private final CodeTables codeTables;
  private final LoadingCache<Long, RuleBundle> bundles;
  private final ConcurrentNavigableMap<Long, Environment> recent = new ConcurrentSkipListMap<>();

  /**
   * After a restart, every slice that is older than the catalog's last flush needs one of these.
   */
  private final ConcurrentNavigableMap<Long, SoftReference<Period>> olderPeriods =
      new ConcurrentSkipListMap<>();

  private final Map<String, List<String>> legacyTimeZones = new ConcurrentHashMap<>();
  private final Map<Integer, Long> engineStartTimes = new ConcurrentHashMap<>();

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
    this.lostIntervals = lostIntervals;
    this.compiler = compiler;
    codeTables = new CodeTables(reader, compiler);
    bundles =
        Caffeine.newBuilder()
            .maximumSize(MAX_OLDER_BUNDLE_COUNT)
            .softValues()
            .executor(Runnable::run)
            .build(this::loadRules);
    latest = new Period(loadPeriod(systemTime).environment(), systemTime, Long.MAX_VALUE);
    recent.put(systemTime, latest.environment());
    invalidatedAt = systemTime;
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

  /** Returns the text of the bundle activated at {@code activatedAt}, or empty text for zero. */
  public String getBundleText(long activatedAt) {
    byte[] text = reader.get(Table.RULE_BUNDLES, Keys.encode(activatedAt));
    return text == null ? "" : new String(text, UTF_8);
  }

  /**
   * Lists, newest first, the last bundle up to {@code asOf} that had each of {@code ruleIds}. It
   * compiles no other, because a compilation takes hundreds of milliseconds.
   */
  public List<RuleBundle> listLatestBundles(Collection<String> ruleIds, long asOf) {
    var latest = new ArrayList<RuleBundle>();
    var missingIds = new HashSet<>(ruleIds);
    long activatedAt = findActivationTime(asOf);
    String laterText = "";
    while (activatedAt != 0 && !missingIds.isEmpty()) {
      String text = getBundleText(activatedAt);
      // A change of code tables activates the same text again.
      if (!text.isEmpty()
          && !text.equals(laterText)
          && missingIds.removeAll(RuleBundles.parseRuleIds(text))) {
        latest.add(compiler.apply(text));
      }
      laterText = text;
      activatedAt = findActivationTime(activatedAt - 1);
    }
    return latest;
  }

  /**
   * Returns the time of the last activation up to {@code asOf} that added or removed each of {@code
   * ruleIds}. A rule that was never active has no entry.
   */
  public Map<String, Long> findMembershipChangeTimes(Set<String> ruleIds, long asOf) {
    var changeTimes = new TreeMap<String, Long>();
    long activatedAt = findActivationTime(asOf);
    while (activatedAt != 0 && changeTimes.size() < ruleIds.size()) {
      long previousTime = findActivationTime(activatedAt - 1);
      String text = getBundleText(activatedAt);
      String previousText = getBundleText(previousTime);
      if (!text.equals(previousText)) {
        for (String ruleId :
            Sets.symmetricDifference(parseRuleIds(text), parseRuleIds(previousText))) {
          if (ruleIds.contains(ruleId)) {
            changeTimes.putIfAbsent(ruleId, activatedAt);
          }
        }
      }
      activatedAt = previousTime;
    }
    return changeTimes;
  }

  private static Set<String> parseRuleIds(String text) {
    return text.isEmpty() ? Set.of() : Set.copyOf(RuleBundles.parseRuleIds(text));
  }

  /** Returns the time of the last activation up to {@code asOf}, or zero. */
  private long findActivationTime(long asOf) {
    List<Row> rows = reader.scan(Table.RULE_BUNDLES, Keys.FIRST, Keys.encode(asOf + 1), 1, true);
    return rows.isEmpty() ? 0 : decodeTime(rows.getFirst());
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
      after = registerSource(after, change.getSource(), systemTime, writer);
    }
    if (change.getRestoredBackupTime() != 0 && after.engineVersion() >= 3) {
      after = holdWatermarks(after, systemTime, writer);
    }
    for (SourceProgress progress :
        change.hasProgress() ? List.of(change.getProgress()) : change.getSplitProgressList()) {
      Source source =
          applyProgress(
              after,
              quarantine.getLatentItems().deferItems(progress, systemTime, writer),
              systemTime,
              writer);
      after = putSource(after, source, systemTime, writer);
      if (Freshness.isBehind(
              before.sources().getOrDefault(source.getSourceId(), source), systemTime)
          && !Freshness.isBehind(source, systemTime)) {
        invalidatedAt = systemTime;
      }
    }
    if (after.engineVersion() >= 4) {
      for (SourceProgress opening :
          quarantine.getLatentItems().listOpenings(change.getLinksList())) {
        after =
            putSource(after, applyProgress(after, opening, systemTime, writer), systemTime, writer);
      }
    }
    if (change.hasStagedRules()) {
      codeTables.applyStaging(change.getStagedRules(), writer);
    }
    // Caches, memos and evaluations are keyed by the activation time, so this invalidates them all.
    boolean changesEvaluation =
        after.engineVersion() > Math.max(2, before.engineVersion())
            && after.rulesActivatedAt() != 0;
    if (!change.getRuleBundle().isEmpty() || change.hasCodeTables() || changesEvaluation) {
      after = activateRules(after, change, systemTime, writer);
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

  private Environment registerSource(
      Environment environment, Source configuration, long systemTime, KeyValueWriter writer) {
    Source source = applyConfiguration(environment, configuration);
    if (!environment.sources().containsKey(source.getSourceId())) {
      Optional<QuarantineItem> item =
          lostIntervals
              .findLastInterval(systemTime)
              .filter(lost -> lost.restoreTime() >= findEngineStartTime(3))
              .map(RestoreItems::createForUnknownSource);
      if (item.isPresent()) {
        source = quarantine.openItem(source, item.get(), systemTime, writer);
      }
    }
    return putSource(environment, source, systemTime, writer);
  }

  /** Opens an item for each source, if the entry at {@code systemTime} ends a lost interval. */
  private Environment holdWatermarks(
      Environment environment, long systemTime, KeyValueWriter writer) {
    LostIntervals.Interval lost = lostIntervals.findLastInterval(systemTime).orElseThrow();
    if (lost.restoreTime() != systemTime) {
      return environment;
    }
    QuarantineItem item = RestoreItems.createForRestoredSource(lost);
    Environment held = environment;
    for (Source source : environment.sources().values()) {
      // The item covers what the backup's listeners lost, and a running one registers again.
      Source restored = source.toBuilder().clearListenerSessions().build();
      held =
          putSource(
              held, quarantine.openItem(restored, item, systemTime, writer), systemTime, writer);
    }
    return held;
  }

  private Environment activateRules(
      Environment environment, CatalogChange change, long systemTime, KeyValueWriter writer) {
    String text =
        change.getRuleBundle().isEmpty()
            ? getBundleText(environment.rulesActivatedAt())
            : change.getRuleBundle();
    writer.put(Table.RULE_BUNDLES, Keys.encode(systemTime), text.getBytes(UTF_8));
    RuleBundle rules = environment.rules();
    Vocabulary vocabulary = rules.getVocabulary();
    if (change.hasCodeTables()) {
      writer.put(
          Table.CODE_TABLE_SETS, Keys.encode(systemTime), change.getCodeTables().toByteArray());
      vocabulary = codeTables.loadVocabulary(change.getCodeTables());
    }
    if (!change.getRuleBundle().isEmpty()) {
      rules = compiler.apply(text);
    }
    return new Environment(
        environment.sources(),
        rules.withVocabulary(vocabulary).withEngineVersion(environment.engineVersion()),
        systemTime,
        environment.engineVersion());
  }

  /** Returns the time zone of a source at {@code asOf}, without loading the rules of that time. */
  public Optional<String> findTimeZone(String sourceId, long asOf) {
    var entry = recent.floorEntry(asOf);
    byte[] from = Keys.encode(sourceId);
    return Optional.ofNullable(
            entry != null
                ? entry.getValue().sources().get(sourceId)
                : Messages.parseFirst(
                    Source.parser(),
                    reader.scan(Table.SOURCES, from, Keys.append(from, asOf + 1), 1, true)))
        .map(Source::getTimeZone);
  }

  /**
   * Lists the other time zones that {@code source} has had. Earlier releases did not list them, so
   * of theirs it finds the first, and the last of each release.
   */
  public List<String> listEarlierTimeZones(Source source) {
    return Stream.concat(
            legacyTimeZones
                .computeIfAbsent(source.getSourceId(), this::loadLegacyTimeZones)
                .stream(),
            source.getEarlierTimeZonesList().stream())
        .filter(zone -> !zone.equals(source.getTimeZone()))
        .distinct()
        .toList();
  }

  private List<String> loadLegacyTimeZones(String sourceId) {
    byte[] from = Keys.encode(sourceId);
    return Stream.concat(
            Messages.parseAll(
                    Source.parser(),
                    reader.scan(Table.SOURCES, from, Keys.getPrefixEnd(from), 1, false))
                .stream()
                .map(Source::getTimeZone),
            listEngineVersions(Keys.LAST).stream()
                .flatMap(row -> findTimeZone(sourceId, decodeTime(row) - 1).stream()))
        .toList();
  }

  /** Returns the system time of the upgrade from 0.1.0, if that release registered the source. */
  public OptionalLong findUpgradeTime(String sourceId) {
    long time = findEngineStartTime(2);
    byte[] from = Keys.encode(sourceId);
    return reader.scan(Table.SOURCES, from, Keys.append(from, time), 1, false).isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(time);
  }

  /**
   * Returns the system time of the first entry that {@code engineVersion} or a later one decided,
   * or {@link Long#MAX_VALUE} if the store has none. Requires a version of at least 2.
   */
  public long findEngineStartTime(int engineVersion) {
    Long known = engineStartTimes.get(engineVersion);
    if (known != null) {
      return known;
    }
    OptionalLong time =
        listEngineVersions(Keys.LAST).stream()
            .filter(row -> Keys.decodeNumber(row.value()) >= engineVersion)
            .mapToLong(Environments::decodeTime)
            .findFirst();
    time.ifPresent(found -> engineStartTimes.put(engineVersion, found));
    return time.orElse(Long.MAX_VALUE);
  }

  /**
   * Returns whether 0.1.0 decided {@code asOf} and the cluster then skipped 0.2.0. Such answers
   * keep their form, without the fields that 0.2.0 added to them.
   */
  public boolean hasFirstReleaseForm(long asOf) {
    return get(asOf).engineVersion() == 1 && findEngineStartTime(2) == findEngineStartTime(3);
  }

  private List<Row> listEngineVersions(byte[] endKey) {
    return reader.scan(Table.ENGINE_VERSIONS, Keys.FIRST, endKey, Integer.MAX_VALUE, false);
  }

  private int findEngineVersion(long asOf) {
    List<Row> rows = listEngineVersions(Keys.encode(asOf + 1));
    return rows.isEmpty() ? 1 : (int) Keys.decodeNumber(rows.getLast().value());
  }

  private RuleBundle loadRules(long activatedAt) {
    String text = getBundleText(activatedAt);
    Vocabulary vocabulary = codeTables.loadVocabulary(codeTables.getTableSet(activatedAt));
    return text.isEmpty()
        ? new EmptyBundle(vocabulary)
        : compiler
            .apply(text)
            .withVocabulary(vocabulary)
            .withEngineVersion(findEngineVersion(activatedAt));
  }

  private static Source applyConfiguration(Environment environment, Source configuration) {
    Source.Builder source =
        environment
            .sources()
            .getOrDefault(configuration.getSourceId(), Source.getDefaultInstance())
            .toBuilder();
    String zone = source.getTimeZone();
    if (environment.engineVersion() >= 3
        && !zone.isEmpty()
        && !zone.equals(configuration.getTimeZone())
        && !source.getEarlierTimeZonesList().contains(zone)) {
      source.addEarlierTimeZones(zone);
    }
    return source
        .setSourceId(configuration.getSourceId())
        .setKind(configuration.getKind())
        .setMaxLagMicros(configuration.getMaxLagMicros())
        .setScope(configuration.getScope())
        .setTimeZone(configuration.getTimeZone())
        .setTimeZoneUnstated(configuration.getTimeZoneUnstated())
        .setMayEnroll(configuration.getMayEnroll())
        .setCompleteExports(configuration.getCompleteExports())
        .setUnterminatedFiles(configuration.getUnterminatedFiles())
        .setAcknowledgedMllp(configuration.getAcknowledgedMllp())
        .build();
  }

  private Source applyProgress(
      Environment environment, SourceProgress progress, long systemTime, KeyValueWriter writer) {
    var source =
        Objects.requireNonNull(environment.sources().get(progress.getSourceId())).toBuilder();
    disputes.applyProgress(progress, environment.engineVersion(), systemTime, writer);
    quarantine.applyProgress(
        Watermarks.applyStatements(progress, source, systemTime), source, systemTime, writer);
    Watermarks.raiseWatermark(source);
    return source.build();
  }

  private static Environment putSource(
      Environment environment, Source source, long systemTime, KeyValueWriter writer) {
    Source previous = environment.sources().get(source.getSourceId());
    if (source.equals(previous)) {
      return environment;
    }
    if (previous == null) {
      writer.put(Table.SOURCE_IDS, Keys.encode(source.getSourceId()), new byte[0]);
    }
    writer.put(Table.SOURCES, Keys.encode(source.getSourceId(), systemTime), source.toByteArray());
    return environment.withSource(source);
  }

  private Period loadPeriod(long asOf) {
    long activatedAt = findActivationTime(asOf);
    long startTime = activatedAt;
    long endTime = findFirstTime(Table.RULE_BUNDLES, Keys.encode(asOf + 1), Keys.LAST);
    endTime =
        Math.min(endTime, findFirstTime(Table.ENGINE_VERSIONS, Keys.encode(asOf + 1), Keys.LAST));
    int engineVersion = findEngineVersion(asOf);
    if (engineVersion > 1) {
      startTime = Math.max(startTime, findEngineStartTime(engineVersion));
    }
    var sources = new TreeMap<String, Source>();
    for (Row row : reader.scan(Table.SOURCE_IDS, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)) {
      byte[] boundary = Keys.append(row.key(), asOf + 1);
      List<Row> latest = reader.scan(Table.SOURCES, row.key(), boundary, 1, true);
      Source source = Messages.parseFirst(Source.parser(), latest);
      if (source != null) {
        sources.put(source.getSourceId(), source);
        startTime = Math.max(startTime, decodeTime(latest.getFirst()));
      }
      endTime =
          Math.min(endTime, findFirstTime(Table.SOURCES, boundary, Keys.getPrefixEnd(row.key())));
    }
    var environment =
        new Environment(
            Collections.unmodifiableSortedMap(sources),
            bundles.get(activatedAt),
            activatedAt,
            engineVersion);
    return new Period(environment, startTime, endTime);
  }

  private long findFirstTime(Table table, byte[] from, byte[] to) {
    List<Row> rows = reader.scan(table, from, to, 1, false);
    return rows.isEmpty() ? Long.MAX_VALUE : decodeTime(rows.getFirst());
  }

  private static long decodeTime(Row row) {
    byte[] key = row.key();
    return Keys.decodeNumber(Arrays.copyOfRange(key, key.length - Long.BYTES, key.length));
  }
}
