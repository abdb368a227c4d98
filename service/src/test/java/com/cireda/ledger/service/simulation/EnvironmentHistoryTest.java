package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.CacheSizes;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.Environments;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourceProgress;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.rules.RuleService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EnvironmentHistoryTest {
  private static final int SOURCE_COUNT = 3;
  private static final int CHANGE_COUNT = 30;
  private static final long CHANGE_INTERVAL_MICROS = 10;

  @Test
  void restartedCatalogReadsEachEarlierPeriodOnce() {
    var store = new InMemoryStore();
    var original =
        new Catalog(store, new Position(0, 0), 1, RuleBundles::compile, new CacheSizes(1L << 30));
    for (int index = 1; index <= CHANGE_COUNT; index++) {
      var position = new Position(index, index * CHANGE_INTERVAL_MICROS);
      original.applyChange(position.systemTime(), createChange(index), store);
      store.commit();
      original.advancePosition(position);
    }
    Environments restarted =
        new Catalog(
                store, original.getPosition(), 1, RuleBundles::compile, new CacheSizes(1L << 30))
            .getEnvironments();
    var times =
        new ArrayList<>(LongStream.range(0, original.getPosition().systemTime()).boxed().toList());
    Collections.shuffle(times, new Random(1));
    long initialReadCount = store.getReadCount();

    for (long time : times) {
      assertThat(restarted.get(time).sources())
          .as("sources at %d", time)
          .isEqualTo(original.getEnvironments().get(time).sources());
    }

    long readsPerPeriod = 5 + 2 * SOURCE_COUNT;
    assertThat(store.getReadCount() - initialReadCount).isEqualTo(CHANGE_COUNT * readsPerPeriod);
  }

  @Test
  void compilesOnlyTheLastBundleOfEachRule() {
    var store = new InMemoryStore();
    var compiledTexts = new ArrayList<String>();
    var catalog =
        new Catalog(
            store,
            new Position(0, 0),
            1,
            text -> {
              compiledTexts.add(text);
              return RuleBundles.compile(text);
            },
            new CacheSizes(1L << 30));
    for (int version = 1; version <= 12; version++) {
      String text = formatBundle(version <= 2 ? "removed" : "active", version, "true");
      catalog.applyChange(version, CatalogChange.newBuilder().setRuleBundle(text).build(), store);
      store.commit();
      catalog.advancePosition(new Position(version, version));
    }
    compiledTexts.clear();

    catalog
        .getEnvironments()
        .getRuleHistory()
        .listLatestBundles(List.of("active", "removed", "new"), 12);

    assertThat(compiledTexts)
        .containsExactly(formatBundle("active", 12, "true"), formatBundle("removed", 2, "true"));
  }

  @Test
  void activatedBundleIsCompiledBeforeItsEntryIsApplied() {
    var store = new InMemoryStore();
    var bundles = new HashMap<String, RuleBundle>();
    var catalog =
        new Catalog(
            store,
            new Position(0, 0),
            1,
            text -> bundles.computeIfAbsent(text, RuleBundles::compile),
            new CacheSizes(1L << 30));
    var random = new Random(0);
    Cluster gateway =
        new SimulatedCluster(random, new Scheduler(random), new Coverage(), 1_000_000)
            .connectGateway(_ -> {});
    InvocationHandler forwardToCatalog =
        (_, method, arguments) -> {
          if (method.getName().equals("awaitPreparedRules")) {
            catalog.getEnvironments().getCodeTables().prepareStagedRules();
          } else if (arguments != null && arguments[0] instanceof Proposal proposal) {
            int compiledCount = bundles.size();
            long index = catalog.getPosition().index() + 1;
            catalog.applyChange(index, proposal.editCatalog().build(), store);
            store.commit();
            catalog.advancePosition(new Position(index, index));
            assertThat(bundles.size()).as("bundles compiled after apply").isEqualTo(compiledCount);
          }
          return method.invoke(gateway, arguments);
        };

    new Ledger(Reflection.newProxy(Cluster.class, forwardToCatalog))
        .getRules()
        .activateBundle(Principal.ROOT, formatBundle("active", 1, "true"));

    assertThat(catalog.getEnvironments().get(Long.MAX_VALUE).rules().getRules()).hasSize(1);
  }

  @Test
  void aRemovedRuleCannotReturnWithOtherLogicAtItsVersion() {
    var random = new Random(0);
    var cluster = new SimulatedCluster(random, new Scheduler(random), new Coverage(), 1_000_000);
    RuleService rules = new Ledger(cluster.connectGateway(_ -> {})).getRules();
    rules.activateBundle(Principal.ROOT, formatBundle("removed", 1, "true"));
    rules.activateBundle(
        Principal.ROOT,
        formatBundle("active", 1, "true"),
        OptionalLong.of(cluster.getLastPosition().systemTime()));

    assertThatThrownBy(
            () -> rules.validateBundle(Principal.ROOT, formatBundle("removed", 1, "false")))
        .hasMessageContaining("set its version to at least 2");
    assertThat(rules.validateBundle(Principal.ROOT, formatBundle("removed", 2, "false")))
        .hasSize(1);
  }

  private static String formatBundle(String ruleId, int version, String condition) {
    return """
    format: 1
    rules:
      - id: %s
        version: %d
        title: Title
        citations: [Citation]
        needs: [lab]
        when: %s
        findings: [{severity: info, summary: Summary}]
        supporting: [drugsAndAllergies.allergies()]
    """
        .formatted(ruleId, version, condition);
  }

  /** Registers the sources, then raises their watermarks in turn. */
  private static CatalogChange createChange(int index) {
    String sourceId = "source-" + index % SOURCE_COUNT;
    var change = CatalogChange.newBuilder();
    if (index <= SOURCE_COUNT) {
      change.setSource(Source.newBuilder().setSourceId(sourceId));
    } else {
      change.setProgress(SourceProgress.newBuilder().setSourceId(sourceId).setWatermark(index));
    }
    return change.build();
  }
}
