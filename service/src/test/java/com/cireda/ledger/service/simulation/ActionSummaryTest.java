package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.evaluation.InheritanceRead;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.reviews.ActionReviews;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.migration.IndexBuilder;
import com.cireda.ledger.service.reviews.ActionSummarizer;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Summaries change what a retraction or merge reads, and not what it finds. */
class ActionSummaryTest {
  private static final long START_TIME = TimeUnit.DAYS.toMicros(20_000);

  /** One member with a drug and an allergy to it, and two tablets. */
  private static final class History {
    private final SimulatedCluster cluster;
    private final Cluster gateway;
    private final Ledger ledger;
    private final Principal clinic;
    private final List<Principal> devices = new ArrayList<>();
    private final long[] sequences = new long[2];

    History(int engineVersion) {
      var random = new Random(0);
      cluster =
          new SimulatedCluster(
              random, new Scheduler(random), new Coverage(), START_TIME, engineVersion);
      gateway = cluster.connectGateway(_ -> {});
      ledger = new Ledger(gateway);
      ledger.getRules().bootstrapRules(RuleBundles.readBundledSource());
      var source = Source.newBuilder().setSourceId("clinic").setKind(Source.Kind.CLINIC);
      clinic = ledger.getAccess().putSource(ROOT, source.build()).principal();
      var identifier = Identifier.newBuilder().setSourceId("clinic").setPatientId("m");
      ledger
          .getSetup()
          .enrollMembers(
              ROOT,
              List.of(Member.newBuilder().setMemberId("m").addIdentifiers(identifier).build()));
      for (String id : List.of("first", "second")) {
        devices.add(ledger.getAccess().putDevice(ROOT, id, id).principal());
        ledger.getSetup().grantUnscheduledAccess(devices.getLast(), "m", "Visit");
      }
      ingestFact("allergy", Fact.Type.ALLERGY, 1, Fact.Status.ACTIVE);
    }

    void ingestFact(String recordId, Fact.Type type, int revision, Fact.Status status) {
      ingestFact(createFact(recordId, type, revision).setStatus(status));
    }

    static Fact.Builder createFact(String recordId, Fact.Type type, int revision) {
      return Fact.newBuilder()
          .setSourceId("clinic")
          .setPatientId("m")
          .setRecordId(recordId)
          .setRevision(revision)
          .setType(type)
          .setSystem("urn:drugs")
          .setCode("1")
          .setValidFrom(START_TIME - 2);
    }

    void ingestFact(Fact.Builder fact) {
      var batch =
          new IngestionService.Batch(
              "clinic", List.of(fact.build()), OptionalLong.empty(), List.of(), List.of());
      ledger.getIngestion().ingestBatch(clinic, "clinic", _ -> batch);
      syncDevice(0, List.of());
    }

    /** Every 50th action is invalid. */
    void syncActions(int deviceIndex, int syncCount, int actionsPerSync) {
      PackageView view = syncDevice(deviceIndex, List.of()).packages().getFirst();
      int version =
          Recommendations.findStanding(readSnapshot().readState("m"), "drug-allergy").getVersion();
      for (int sync = 0; sync < syncCount; sync++) {
        var actions = new ArrayList<Action>();
        for (int index = 0; index < actionsPerSync; index++) {
          long sequence = ++sequences[deviceIndex];
          actions.add(
              Action.newBuilder()
                  .setSequence(sequence)
                  .setKind(Action.Kind.ACCEPT)
                  .setMemberId("m")
                  .setPackageId(view.issued().getPackageId())
                  .setRecommendationId("m:drug-allergy")
                  .setRecommendationVersion(version)
                  .setNote("Discussed with the member and her daughter")
                  .setInvalidCause(sequence % 50 == 0 ? "invalid" : "")
                  .build());
        }
        syncDevice(deviceIndex, actions);
      }
    }

    SyncReply syncDevice(int deviceIndex, List<Action> actions) {
      return ledger
          .getSync()
          .syncDevice(devices.get(deviceIndex), new SyncService.Request(actions, List.of(), true));
    }

    Snapshot readSnapshot() {
      return new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
    }

    void summarizeRequestedMembers() {
      new ActionSummarizer(gateway).summarizeRequestedMembers();
    }

    List<Row> readTable(Table table, byte[] prefix) {
      return ImmutableList.copyOf(
          readSnapshot().scanRows(table, "m", prefix, Keys.getPrefixEnd(prefix)));
    }

    /** Returns the actions that a review names or counts, by version, and those that it names. */
    Findings readFindings() {
      var findings = new Findings(new TreeMap<>(), new TreeSet<>());
      for (ReviewItems row : ReviewRows.parseRows(readTable(Table.REVIEWS, Keys.FIRST))) {
        for (ReviewItem item : Iterables.concat(row.getItemsList(), row.getUpdatesList())) {
          if (ActionReviews.isUndermined(item)) {
            Action action = item.getAction().getAction();
            findings
                .countsByVersion()
                .merge(action.getRecommendationVersion(), 1 + item.getOmittedCount(), Long::sum);
            findings.actionIds().add(item.getDeviceId() + "/" + action.getSequence());
          }
        }
      }
      return findings;
    }

    List<Row> readInheritance(long systemTime) {
      var source = MemberUpdate.Import.newBuilder().setHolder("m").setMerge(true).build();
      return readSnapshot()
          .readRows(
              new InheritanceRead(
                  gateway.getCatalog().getPartition("m"),
                  source,
                  "survivor",
                  systemTime,
                  EngineFeature.LATEST_VERSION));
    }

    long countStoreReads(Runnable work) {
      SimulatedReplica replica =
          cluster.getNodes().getFirst().getReplica(gateway.getCatalog().getPartition("m"));
      replica.advanceTo(cluster.getLastPosition().index());
      long earlierCount = replica.getStore().getReadCount();
      work.run();
      replica.advanceTo(cluster.getLastPosition().index());
      return replica.getStore().getReadCount() - earlierCount;
    }
  }

  private record Findings(Map<Integer, Long> countsByVersion, Set<String> actionIds) {}

  @ParameterizedTest
  @ValueSource(ints = {3, EngineFeature.LATEST_VERSION})
  void retractionsFindTheSameActionsWithSummaries(int engineVersion) {
    Findings expected = runRetractions(new History(engineVersion), false);
    var history = new History(engineVersion);

    assertThat(runRetractions(history, true)).isEqualTo(expected);
    assertThat(expected.actionIds().size())
        .isLessThan(expected.countsByVersion().values().stream().mapToInt(Long::intValue).sum());
    assertThat(history.readTable(Table.ACTION_SUMMARIES, Keys.encode("sm"))).hasSizeGreaterThan(2);
  }

  private static Findings runRetractions(History history, boolean summarizes) {
    var random = new Random(1);
    for (int number = 0; number < 8; number++) {
      history.ingestFact("order" + number, Fact.Type.MEDICATION_ORDER, 1, Fact.Status.ACTIVE);
      for (int turn = 0; turn < 4; turn++) {
        history.syncActions(random.nextInt(2), 1 + random.nextInt(12), 1 + random.nextInt(1000));
      }
    }
    history.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    history.syncActions(0, 1, 1);
    for (int step = 0; step < 10; step++) {
      new IndexBuilder(history.gateway).advanceListIndexes();
    }
    if (summarizes) {
      history.summarizeRequestedMembers();
    }
    history.syncActions(1, 2, 10);
    history.ingestFact("order7", Fact.Type.MEDICATION_ORDER, 2, Fact.Status.RETRACTED);
    history.ingestFact("allergy", Fact.Type.ALLERGY, 2, Fact.Status.RETRACTED);
    return history.readFindings();
  }

  @Test
  void retractingOldEvidenceDoesNotReadTheLaterActions() {
    // Without summaries, the difference is one read per 64 events.
    assertThat(countReadsOfAnOldRetraction(4000)).isLessThan(countReadsOfAnOldRetraction(1) + 25);
  }

  private static long countReadsOfAnOldRetraction(int laterSyncCount) {
    var history = new History(EngineFeature.LATEST_VERSION);
    history.ingestFact("old", Fact.Type.MEDICATION_ORDER, 1, Fact.Status.ACTIVE);
    history.syncActions(0, 1, 10);
    history.ingestFact("new", Fact.Type.MEDICATION_ORDER, 1, Fact.Status.ACTIVE);
    history.ingestFact(
        History.createFact("old", Fact.Type.MEDICATION_ORDER, 2).setValidTo(START_TIME - 1));
    history.syncActions(0, laterSyncCount, 10);
    new ActionSummarizer(history.gateway).summarizeMember("m");

    long readCount =
        history.countStoreReads(
            () -> history.ingestFact("old", Fact.Type.MEDICATION_ORDER, 3, Fact.Status.RETRACTED));
    assertThat(history.readFindings().actionIds()).hasSize(10);
    return readCount;
  }

  @Test
  void aMergeReadsTheSameRowsAfterLaterSummaries() {
    var history = new History(EngineFeature.LATEST_VERSION);
    history.ingestFact("order", Fact.Type.MEDICATION_ORDER, 1, Fact.Status.ACTIVE);
    for (int turn = 0; turn < 10; turn++) {
      history.syncActions(turn % 2, 10, 1000);
    }
    long mergeTime = history.readSnapshot().asOf();
    byte[] expected = history.readInheritance(mergeTime).getFirst().value();
    byte[] requestPrefix = ListIndex.encodeSummaryRequest(Keys.FIRST);
    assertThat(history.readTable(Table.LIST_INDEXES, requestPrefix)).hasSize(1);
    history.syncActions(0, 10, 1000);

    history.summarizeRequestedMembers();

    assertThat(history.readTable(Table.LIST_INDEXES, requestPrefix)).isEmpty();
    assertThat(history.readInheritance(mergeTime).getFirst().value()).isEqualTo(expected);
  }
}
