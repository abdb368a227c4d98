package com.cireda.ledger.engine.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.CatalogChange;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** The activations of rule bundles and code tables. */
public final class RuleHistory {
  /** Each bundle retains its drug table and code maps, which can take over 100 MB. */
  private static final int MAX_OLDER_BUNDLE_COUNT = 8;

  private final KeyValueReader reader;
  private final Function<String, RuleBundle> compiler;
  private final CodeTables codeTables;
  private final EngineVersions engineVersions;
  private final LoadingCache<Long, RuleBundle> bundles;

  RuleHistory(
      KeyValueReader reader,
      Function<String, RuleBundle> compiler,
      CodeTables codeTables,
      EngineVersions engineVersions) {
    this.reader = reader;
    this.compiler = compiler;
    this.codeTables = codeTables;
    this.engineVersions = engineVersions;
    bundles =
        Caffeine.newBuilder()
            .maximumSize(MAX_OLDER_BUNDLE_COUNT)
            .softValues()
            .executor(Runnable::run)
            .build(this::loadRules);
  }

  RuleBundle getRules(long activatedAt) {
    return bundles.get(activatedAt);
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
  long findActivationTime(long asOf) {
    List<Row> rows = reader.scan(Table.RULE_BUNDLES, Keys.FIRST, Keys.encode(asOf + 1), 1, true);
    return rows.isEmpty() ? 0 : TimedRows.decodeTime(rows.getFirst());
  }

  Environment activateRules(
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

  private RuleBundle loadRules(long activatedAt) {
    String text = getBundleText(activatedAt);
    Vocabulary vocabulary = codeTables.loadVocabulary(codeTables.getTableSet(activatedAt));
    return text.isEmpty()
        ? new EmptyBundle(vocabulary)
        : compiler
            .apply(text)
            .withVocabulary(vocabulary)
            .withEngineVersion(engineVersions.findVersion(activatedAt));
  }
}
